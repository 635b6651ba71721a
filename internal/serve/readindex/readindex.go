package readindex

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// Patience is how long a question waits for its read index, and for the ledger to reach it.
	Patience = 2 * time.Second
	// Polls begin at least gapPerValidator apart for each validator, and all questions that arrive meanwhile share
	// the next. So polls cost a validator at most a thousand answers a second, however large the network is.
	gapPerValidator = time.Millisecond
	// A poll for which only refusals wait keeps idleGapPerValidator instead. Anyone can ask for those, with no account.
	// That slows no poll beyond longestIdleGap, so that a large network's refusals are still confirmed within Patience.
	idleGapPerValidator, longestIdleGap = 6 * time.Millisecond, Patience / 4
	// A question that has no read index after askAgainAfter has the silent validators asked again, since messages can be lost.
	// Each further wait is twice as long, since the answers may only be slow, and more polls would make them slower.
	askAgainAfter = 250 * time.Millisecond

	// unknown stands for the height of a validator that has not answered, and for a read index that is still to come.
	unknown = unit.Height(math.MaxUint64)
)

// ErrUnconfirmed is the refusal of a question for which no read index was reached in time.
var ErrUnconfirmed = refusal.Errorf(refusal.CatchingUp, "this node cannot confirm that it has the newest block; try another")

// Config connects a Poller.
type Config struct {
	Self       unit.Validator
	Validators []genesis.Validator
	// Charters, if set, has every change of the validators that the Head has.
	Charters func() charter.History
	Control  mesh.Network
	Head     *watch.Value[voter.Head]
	// Precommitted is a height above which this validator has never precommitted a block, in this run or any earlier.
	// It reports false while the validator cannot tell.
	Precommitted func() (unit.Height, bool)
}

// A Poller asks the validators, and answers their polls. It is safe for concurrent use.
type Poller struct {
	cfg  Config
	wake chan struct{}

	mu   sync.Mutex
	next *poll   // the one that has not been sent yet
	sent []*poll // oldest first, for as long as a question may wait for them
	// repeated is the newest poll whose missing answers the next must ask for, or nil.
	repeated *poll
}

// A poll is one asking of all validators.
type poll struct {
	number      uint64
	began       time.Time
	heights     []unit.Height             // by validator
	index       *watch.Value[unit.Height] // it may rise again only when the validators change
	weighedFrom unit.Height               // the first height of those that gave the index

	// A poll for which no question waits only repeats an earlier one, to the validators that have not answered that.
	isAwaited bool
	gap       time.Duration // for each validator, from the poll before; 0 until it is asked for
	hasBegun  chan struct{}
}

// New must be called before the mesh starts.
func New(cfg Config) *Poller {
	p := &Poller{cfg: cfg, wake: make(chan struct{}, 1)}
	// The first number is drawn, so that an answer to a poll from before a restart is not taken for a new one.
	p.next = p.newPoll(rand.Uint64N(1 << 62))
	cfg.Control.Handle(mesh.KindAskPrecommitted, p.onQuestion)
	cfg.Control.Handle(mesh.KindPrecommitted, mesh.Decoded(p.hear))
	return p
}

func (p *Poller) newPoll(number uint64) *poll {
	return &poll{number: number, index: watch.New(unknown), hasBegun: make(chan struct{})}
}

// seatsAfter lists every known seat with its power in the block after head, and gives the first height of those powers.
func (p *Poller) seatsAfter(head unit.Height) (seats genesis.Validators, from unit.Height) {
	if p.cfg.Charters == nil {
		return p.cfg.Validators, 1
	}
	charters := p.cfg.Charters()
	return charters.SeatsAt(head + 1), charters.SeatedFrom(head + 1)
}

func (p *Poller) seats() genesis.Validators {
	seats, _ := p.seatsAfter(p.cfg.Head.Load().Height)
	return seats
}

// makeRoom gives the poll a place for each of so many seats.
func (asked *poll) makeRoom(seats int) {
	for len(asked.heights) < seats {
		asked.heights = append(asked.heights, unknown)
	}
}

// weigh brings the poll's index up to date. The seats know nothing of the blocks before their first, so those all count.
func (asked *poll) weigh(seats genesis.Validators, from unit.Height) {
	asked.makeRoom(len(seats))
	asked.weighedFrom = from
	if index := max(indexOf(asked.heights, seats), from-1); index != asked.index.Load() {
		asked.index.Store(index)
	}
}

// watchIndex is a poll's index by the validators of the block after head.
func (p *Poller) watchIndex(asked *poll, head unit.Height) (unit.Height, <-chan struct{}) {
	seats, from := p.seatsAfter(head)
	p.mu.Lock()
	defer p.mu.Unlock()
	if asked.weighedFrom != from {
		asked.weigh(seats, from)
	}
	return asked.index.Watch()
}

// Confirm returns a read index, once the ledger has reached it. No higher block was committed before the call.
func (p *Poller) Confirm(ctx context.Context) (unit.Height, error) {
	return p.confirm(ctx, gapPerValidator)
}

// ConfirmUnhurried is Confirm for an answer that can wait, if there has just been a poll, until more share the next.
func (p *Poller) ConfirmUnhurried(ctx context.Context) (unit.Height, error) {
	return p.confirm(ctx, idleGapPerValidator)
}

func (p *Poller) confirm(ctx context.Context, gap time.Duration) (unit.Height, error) {
	mine := p.request(gap)
	deadline := time.NewTimer(Patience)
	defer deadline.Stop()
	select {
	case <-mine.hasBegun:
	case <-deadline.C:
		return 0, ErrUnconfirmed
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	look := time.NewTicker(askAgainAfter)
	defer look.Stop()
	wait := askAgainAfter
	again := time.NewTimer(wait)
	defer again.Stop()
	for {
		head, advanced := p.cfg.Head.Watch()
		index, lowered := p.watchIndex(mine, head.Height)
		if index <= head.Height {
			return index, nil
		}
		select {
		case <-lowered:
		case <-advanced:
		case <-look.C: // A client that is refused soon still has the patience to do without a read index.
			if !p.hearsQuorum() {
				return 0, ErrUnconfirmed
			}
		case <-again.C:
			if !p.isFinal(mine) {
				p.repeat(mine, gap)
			}
			wait *= 2
			again.Reset(wait)
		case <-deadline.C:
			return 0, ErrUnconfirmed
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// isFinal reports whether a poll has an index that no further answer could lower. Its questions then wait only for
// the block, and there is no use in asking again.
func (p *Poller) isFinal(asked *poll) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	seats := p.seats()
	asked.makeRoom(len(seats))
	atBest := slices.Clone(asked.heights)
	for v, height := range atBest {
		if height == unknown {
			atBest[v] = 0
		}
	}
	return indexOf(atBest, seats) == indexOf(asked.heights, seats)
}

// hearsQuorum reports whether it is worth waiting. A validator that is up is heard from more than once a second.
func (p *Poller) hearsQuorum() bool {
	seats := p.seats()
	heights := slices.Repeat([]unit.Height{unknown}, len(seats))
	for v := range heights {
		if v == int(p.cfg.Self) || time.Since(p.cfg.Control.LastHeard(v)) < Patience {
			heights[v] = 0
		}
	}
	return indexOf(heights, seats) != unknown
}

// request returns a poll that will be sent after the call has begun.
func (p *Poller) request(gap time.Duration) *poll {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.next.isAwaited = true
	p.wakeRun(gap)
	return p.next
}

// repeat has the next poll ask at least the validators that have not answered an earlier one.
// Those that owe an answer to any poll also owe one to each later poll, so only the newest matters.
func (p *Poller) repeat(earlier *poll, gap time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.repeated == nil || p.repeated.number < earlier.number {
		p.repeated = earlier
	}
	p.wakeRun(gap)
}

// wakeRun asks for the next poll within that gap. It needs the lock.
func (p *Poller) wakeRun(gap time.Duration) {
	if p.next.gap != 0 && p.next.gap <= gap {
		return
	}
	p.next.gap = gap
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// Run sends the polls that questions wait for, until ctx ends. It sends none while there is no question.
func (p *Poller) Run(ctx context.Context) error {
	var last time.Time
	var due <-chan time.Time
	for {
		select {
		case <-p.wake:
			if gap, isWanted := p.nextGap(); isWanted {
				due = time.After(time.Until(last.Add(gap)))
			}
		case <-due:
			p.send(p.begin())
			last, due = time.Now(), nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// nextGap is how long after the last poll the next is to begin, if anything has asked for it.
func (p *Poller) nextGap() (gap time.Duration, isWanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	peers := time.Duration(p.seats().Sitting() - 1)
	return max(peers*gapPerValidator, min(peers*p.next.gap, longestIdleGap)), p.next.gap != 0
}

// begin closes the next poll to further questions. If it only repeats another, owing is the validators that it must ask.
func (p *Poller) begin() (begun *poll, owing []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	begun = p.next
	begun.began = time.Now()
	close(begun.hasBegun)
	p.next = p.newPoll(begun.number + 1)
	p.sent = slices.DeleteFunc(p.sent, func(old *poll) bool { return time.Since(old.began) > Patience })
	p.sent = append(p.sent, begun)
	if p.repeated != nil {
		for v, height := range p.repeated.heights {
			if height == unknown && v != int(p.cfg.Self) {
				owing = append(owing, v)
			}
		}
		p.repeated = nil
	}
	return begun, owing
}

func (p *Poller) send(begun *poll, owing []int) {
	question := wire.AppendUint(nil, begun.number)
	if begun.isAwaited {
		p.cfg.Control.Broadcast(mesh.KindAskPrecommitted, question)
	} else {
		for _, v := range owing {
			p.cfg.Control.Send(v, mesh.KindAskPrecommitted, question)
		}
	}
	if height, known := p.cfg.Precommitted(); known {
		p.hear(p.cfg.Self, &answer{begun.number, height})
	}
}

// An answer is a validator's reply to the poll with that number.
type answer struct {
	number uint64
	height unit.Height
}

func (a *answer) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, a.number), a.height)
}

func (a *answer) Read(r *wire.Reader) {
	a.number = wire.Uint[uint64](r)
	a.height = wire.Uint[unit.Height](r)
}

func (p *Poller) onQuestion(from int, message []byte) {
	height, known := p.cfg.Precommitted()
	if !known {
		return
	}
	reply := answer{wire.Uint[uint64](wire.NewReader(message)), height}
	p.cfg.Control.Send(from, mesh.KindPrecommitted, reply.Append(nil))
}

// hear counts an answer towards its own poll, and towards each earlier one that the validator has not answered.
func (p *Poller) hear(from unit.Validator, a *answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.number >= p.next.number || a.height == unknown {
		return
	}
	seats, seatedFrom := p.seatsAfter(p.cfg.Head.Load().Height)
	for _, sent := range slices.Backward(p.sent) {
		sent.makeRoom(len(seats))
		if sent.number > a.number {
			continue
		}
		if sent.heights[from] != unknown {
			break
		}
		sent.heights[from] = a.height
		sent.weigh(seats, seatedFrom)
	}
}

// indexOf is the lowest height that validators with over two thirds of the power are not above.
func indexOf(heights []unit.Height, validators []genesis.Validator) unit.Height {
	var total, power int64
	var answered []int
	for v := range validators {
		total += validators[v].Power
		if heights[v] != unknown {
			answered = append(answered, v)
		}
	}
	slices.SortFunc(answered, func(a, b int) int { return cmp.Compare(heights[a], heights[b]) })
	for _, v := range answered {
		power += validators[v].Power
		if 3*power > 2*total {
			return heights[v]
		}
	}
	return unknown
}

package gossip

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxTrail is how much longer than the others' a lane's batches may wait, before its traders are advised to leave.
const maxTrail = 1500 * unit.Millisecond

// A Publisher is the writing end of this validator's own lane. It takes traders' envelopes, has package admission
// judge them by what blocks and other lanes have done, and seals them into batches. Any goroutine may call its methods.
//
// It knows nothing of peers, and has a lock of its own, so that traders never wait for those.
type Publisher struct {
	cfg *Config

	charters     atomic.Pointer[knownCharters]   // see followCharter
	seating      atomic.Pointer[genesis.Genesis] // see seats.go
	trails       atomic.Bool                     // see LaneTrails
	isSpent      atomic.Bool                     // likewise
	runIsReached atomic.Bool                     // see protocol3_restarts.go

	sealWake   signal
	floorsWake signal
	unheard    chan laneNews
	dueWake    signal        // admission has signatures to be checked
	bookNews   chan func()   // for followBook to carry out, in order
	stopped    chan struct{} // closed when followBook has ended

	unheardOutcomes atomic.Int64 // of the blocks in bookNews
	heardWake       signal       // those have become fewer

	shortLog     *rate.Limiter // of the lines that say that the lane is short of room
	directUpload *rate.Limiter // in bytes

	mu         sync.Mutex
	writer     *lane.Writer
	queue      *admission.Queue
	terms      admission.Terms
	load       block.Load
	budget     budget.Budget
	window     budget.Window
	backlog    lane.Work     // of all lanes
	relayed    []*lane.Batch // those that may not have committed, and have gone only through relays
	clockLead  unit.Time     // see clock.go
	sharedLead atomic.Int64  // the same as a time.Duration, for readers that hold no lock
	cutCame    time.Time     // when the last block with a cut did

	assurance assurance
	protocol3
}

func newPublisher(cfg *Config, now time.Time) *Publisher {
	p := &Publisher{
		cfg:          cfg,
		cutCame:      now,
		assurance:    assurance{news: watch.New(struct{}{})},
		sealWake:     newSignal(),
		dueWake:      newSignal(),
		floorsWake:   newSignal(),
		heardWake:    newSignal(),
		unheard:      make(chan laneNews, maxUnheard),
		protocol3:    newProtocol3(),
		bookNews:     make(chan func(), maxBookNews),
		stopped:      make(chan struct{}),
		shortLog:     rate.NewLimiter(1, 1),
		directUpload: rate.NewLimiter(rate.Limit(cfg.DirectRate), int(float64(cfg.DirectRate)*directBurst.Seconds())),
		writer:       lane.NewWriter(cfg.Genesis, cfg.Self, cfg.Key, unit.TimeOf(now)),
		queue:        admission.New(cfg.Genesis.Rules.HaltGap, cfg.Genesis.Rules.NonceBehind),
	}
	p.writer.Sealer = cfg.Seal
	p.seating.Store(cfg.Genesis)
	p.charters.Store(&knownCharters{History: charter.Founding(cfg.Genesis)})
	if cfg.Cancels != nil {
		p.recallCancels(unit.TimeOf(now))
	}
	return p
}

// Publish is that of a HeldLane, for one envelope.
func (p *Publisher) Publish(e *envelope.Envelope) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Lane().Publish(e)
}

// Admits is that of a HeldLane, for one envelope.
func (p *Publisher) Admits(e *envelope.Envelope) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Lane().Admits(e)
}

// Expect prepares for Admits. It changes nothing, and takes no lock.
func (p *Publisher) Expect(e *envelope.Envelope) { p.queue.Expect(e) }

// LaneTrails reports whether traders would do better elsewhere: the last block left this lane well behind the others,
// or cancels wait because it has spent its credit.
// If all lanes wait alike the network is slow, and a copy in another lane would only make it slower.
func (p *Publisher) LaneTrails() bool { return p.trails.Load() || p.isSpent.Load() }

// Report signs index prices, by market, into the next batch, together with this validator's load.
func (p *Publisher) Report(prices []unit.Ticks) {
	isUnready := p.cfg.Unready != nil && p.cfg.Unready()
	var silent []unit.Validator
	if p.cfg.Silent != nil {
		silent = p.cfg.Silent()
	}
	p.write(func(now unit.Time) {
		p.load = p.queue.Load(now)
		p.load.BackedUp = p.load.BackedUp || p.recalledAreBackedUp(now)
		p.load.Capacity = p.cfg.Capacity
		if !p.charters.Load().floorsBind() { // Blocks were smaller then.
			p.load.Capacity = min(p.load.Capacity, lane.MaxBlockWork.PerSecond(p.cfg.Genesis.Rules.BlockInterval))
		}
		p.load.SetUnready(isUnready || p.clockLead > 0) // Nobody would witness a cut that its clock had dated.
		if p.cfg.Strain != nil {
			p.load.SetStrain(p.cfg.Strain())
		}
		p.writer.Report(prices, p.load, now-p.clockLead, silent...)
		isShort := p.load.Demand > p.queue.Rate() || p.load.BackedUp || p.terms.CancelOnly
		if isShort && p.shortLog.Allow() {
			p.cfg.Logger.Info("this lane is short of room",
				"rate", p.queue.Rate(), "demand", p.load.Demand, "cancel_demand", p.load.CancelDemand,
				"backed_up", p.load.BackedUp, "cancel_only", p.terms.CancelOnly, "backlog", p.writer.Backlog(),
				"total_backlog", p.terms.TotalBacklog, "window", p.terms.Window,
				"budget", p.terms.Total, "share", p.terms.Rate, "cores_full", p.terms.CoresAreFull)
		}
	})
}

// write makes a change, and then moves into the next batch all that the queue will let go.
// It wakes the sealer only when that begins a batch or fills one.
func (p *Publisher) write(change func(now unit.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writeLocked(change)
}

func (p *Publisher) writeLocked(change func(now unit.Time)) {
	now := unit.TimeOf(time.Now())
	begun, _ := p.writer.Waiting()
	change(now)
	for e := p.queue.Next(p.writer.Room(), now); e != nil; e = p.queue.Next(p.writer.Room(), now) {
		p.writer.Add(e)
	}
	if some, full := p.writer.Waiting(); full || some != begun {
		p.sealWake.raise()
	}
	p.isSpent.Store(p.queue.UrgentWork() > max(p.writer.Room(), 0))
	if p.queue.HasDue() {
		p.dueWake.raise()
	}
}

// updateTerms must follow every change to the terms, or to the lane's uncommitted batches.
func (p *Publisher) updateTerms() {
	p.terms.Window = p.window.Size(p.budget, p.terms.CoresAreFull, p.cfg.Genesis.Rules.HaltGap)
	p.terms.TotalBacklog = p.window.Counted(p.backlog, p.terms.Window, span(time.Since(p.cutCame)))
	p.terms.InHiccup = p.terms.TotalBacklog < p.backlog
	p.terms.Backlog = p.writer.Backlog()
	p.terms.ReceiptsAreLate = p.LaneIsLate()
	p.terms.Room = p.writer.Room()
	p.terms.Pending = p.writer.Pending()
	p.queue.SetTerms(p.terms)
}

// CutWork is the most that this validator would put in a cut under that budget.
func (p *Publisher) CutWork(b budget.Budget) lane.Work {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.window.CutWork(b, p.terms.CoresAreFull), budget.LeastCutWork(b, p.backlog))
}

// committed follows each block, after which all lanes together have that backlog.
func (p *Publisher) committed(height unit.Height, state Ledger, usage []block.Usage, fills int, backlog lane.Work) {
	tip, share := p.ownTip(state.Cut()), state.Budget().LaneOf(p.cfg.Self)
	var work lane.Work
	for _, used := range usage {
		work += used.Work
	}
	p.write(func(now unit.Time) {
		p.followCharter(state.Charters(), height+1)
		readBefore := p.writer.LastRead()
		p.writer.Committed(tip, share.Credit)
		read := p.writer.LastRead()
		if wasPutBack := p.clockLead > 0 && now < read; read != readBefore || wasPutBack {
			p.clockLead = clockLead(read, state.Time(), now)
			p.sharedLead.Store(int64(p.clockLead.Duration()))
		}
		p.reviewRestarts(tip)
		p.budget = state.Budget()
		p.window.Committed(state.Time(), work, fills, state.CancelOnly())
		p.terms.Rate, p.terms.Total = share.Rate, state.Budget().Total
		if state.Time() != p.terms.CutTime {
			p.cutCame = time.Now()
			p.noteMatches()
			p.window.NoteStrain(p.seats(), state.LatestReports())
		}
		p.terms.CancelOnly, p.terms.CutTime = state.CancelOnly(), state.Time()
		p.reviewAwaited()
		p.backlog = backlog
		p.updateTerms()
		p.trails.Store(p.terms.LeftBehind() > p.window.TimeFor(backlog)+maxTrail)
		p.committedInProtocol3(state.Cut(), now)
	})
}

func (p *Publisher) ownTip(cut block.Cut) block.Tip { return tipOf(cut, p.cfg.Self) }

// tipOf is a lane's place in a cut.
func tipOf(cut block.Cut, origin unit.Validator) block.Tip {
	if int(origin) >= len(cut) { // The cut is from before that validator had its seat.
		return block.Tip{}
	}
	return cut[origin]
}

// tick gives the backlog of all lanes, and the time since which a quorum has been heard from.
func (p *Publisher) tick(backlog lane.Work, quorumHeard unit.Time, isLevel bool) {
	p.write(func(now unit.Time) {
		p.backlog, p.terms.IsLevel = backlog, isLevel
		p.updateTerms()
		p.queue.HeardQuorum(quorumHeard, now)
		p.queue.Tick(now)
		p.carryRecalled(now)
		p.saveWake.raise()
		p.assurance.news.Store(struct{}{}) // A cancel may have been shelved, or have committed in another lane.
	})
}

// sealWaiting seals every full batch that is waiting, and with flush the remainder too. It also says what to send.
func (p *Publisher) sealWaiting(flush bool) (batches []lane.Checked, departures []departure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for some, full := p.writer.Waiting(); full || (some && flush); some, full = p.writer.Waiting() {
		batch := p.writer.Seal(unit.TimeOf(time.Now()))
		if batch.Contents != nil { // A liar's may be void.
			milestone.Sealed.PassedAt(batch.Stamp, batch.Contents.Envelopes...)
		}
		p.queue.Sealed(batch)
		p.sealedInProtocol3(batch)
		if hasCancel(batch) {
			p.assurance.awaited = append(p.assurance.awaited, awaitedBatch{batch, time.Now()})
			p.reviewAwaited()
		}
		batches = append(batches, batch)
		departures = append(departures, p.dispatch(batch)...)
	}
	p.updateTerms()
	return batches, departures
}

// loadAndBacklog is the load as last reported, and the work that this lane has uncommitted.
func (p *Publisher) loadAndBacklog() (block.Load, lane.Work) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.load, p.writer.Backlog()
}

package rig

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The requests of each tick are signed together, as one round.
	tick = 5 * time.Millisecond
	// mostAhead is how long before it is due a round may be signed.
	mostAhead = 60 * time.Second
)

// A load turns a workload's messages into signed requests, and hands each to its lane when it is due.
type load struct {
	workload    *workload.Workload
	genesis     *genesis.Genesis
	index       *network.Index
	peers       []*mesh.Mesh
	preloadRate float64
	agreements  []agreement // that are yet to be sent

	begin, zero time.Time   // of the preload, and of the workload
	height      unit.Height // at begin

	spareActions chan []envelope.Action // the room of rounds that have been signed

	lateness atomic.Int64 // the most milliseconds by which a round has been late
}

// A request is one envelope, before and after it is signed. It has no pointer, so the collector skips the millions that wait.
type request struct {
	account int32
	count   uint8  // of its actions
	size    uint16 // of its encoding
	nonce   unit.ID
	hint    signature.Hint
}

type round struct {
	due      time.Time
	requests []request
	actions  []envelope.Action // of all the requests, until they are signed
	encoded  []byte            // of all the requests, once they are
	signed   chan struct{}     // closed when they are
}

// send plays the whole workload, unless ctx ends first.
func (l *load) send(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	signers := runtime.GOMAXPROCS(0)
	toSign, toPush := make(chan *round, signers), make(chan *round, mostAhead/tick)
	l.spareActions = make(chan []envelope.Action, 4*signers)
	traders := make([]atomic.Pointer[trader], len(l.workload.Population)+1)
	for range signers {
		running.Go(func() { l.sign(toSign, traders) })
	}
	running.Go(func() {
		defer close(toSign)
		defer close(toPush)
		l.compose(func(r *round) bool {
			select {
			case toPush <- r:
				toSign <- r
				return true
			case <-ctx.Done():
				return false
			}
		})
	})
	l.push(ctx, toPush)
}

func (l *load) newRound(due time.Time) *round {
	r := &round{due: due, signed: make(chan struct{})}
	select {
	case r.actions = <-l.spareActions:
	default:
	}
	return r
}

// compose yields a round for every tick.
func (l *load) compose(yield func(*round) bool) {
	nonces := make([]unit.ID, len(l.workload.Population)+1) // the next of each account
	ids := []unit.ID{0}                                     // of the workload's orders, which it numbers from 1
	current := l.newRound(l.begin)
	add := func(r workload.Request, at time.Time) bool {
		for at.After(current.due) {
			if !yield(current) {
				return false
			}
			current = l.newRound(current.due.Add(tick))
			l.addAgreements(current, nonces)
		}
		q := request{account: int32(r.Account), nonce: max(nonces[r.Account], unit.ID(unit.TimeOf(at))), count: uint8(len(r.Messages))}
		nonces[r.Account] = q.nonce + unit.ID(q.count)
		for i, m := range r.Messages {
			if m.Kind == workload.Cancel {
				current.actions = append(current.actions, envelope.Action{Kind: envelope.Cancel, Target: ids[m.Order]})
			} else {
				current.actions = append(current.actions, envelope.Action{Kind: envelope.Place, Order: l.orderOf(m)})
				ids = append(ids, q.nonce+unit.ID(i))
			}
		}
		current.requests = append(current.requests, q)
		return true
	}
	stream := l.workload.Stream()
	for r := range stream.Preload() {
		if !add(r, l.begin.Add(time.Duration(float64(len(ids))/l.preloadRate*float64(time.Second)))) {
			return
		}
	}
	for r := range stream.Run() {
		if !add(r, l.zero.Add(r.At)) {
			return
		}
	}
	yield(current)
}

// addAgreements begins a round with the next of them.
func (l *load) addAgreements(r *round, nonces []unit.ID) {
	count := min(agreementsPerTick, len(l.agreements))
	for _, a := range l.agreements[:count] {
		q := request{account: int32(a.account), nonce: max(nonces[a.account], unit.ID(unit.TimeOf(r.due.Add(-tick)))), count: 1}
		nonces[a.account] = q.nonce + 1
		r.requests, r.actions = append(r.requests, q), append(r.actions, a.action)
	}
	l.agreements = l.agreements[count:]
}

var timesInForce = [...]envelope.TimeInForce{
	workload.PostOnly: envelope.PostOnly, workload.Limit: envelope.Limit, workload.IOC: envelope.IOC, workload.ReduceOnly: envelope.IOC,
}

func (l *load) orderOf(m workload.Message) envelope.Order {
	blocks := (l.zero.Sub(l.begin) + m.Expires) / l.genesis.Rules.BlockInterval.Duration()
	return envelope.Order{
		Market: unit.Market(m.Market - 1), Side: unit.Side(m.Side), TimeInForce: timesInForce[m.Kind], ReduceOnly: m.Kind == workload.ReduceOnly,
		Price: unit.Ticks(m.Price), Size: unit.Lots(m.Size), Expiry: l.height + 1 + unit.Height(blocks),
	}
}

func (l *load) sign(rounds <-chan *round, traders []atomic.Pointer[trader]) {
	signer := newCarelessSigner()
	var encoded []byte
	for r := range rounds {
		actions := r.actions
		encoded = encoded[:0]
		for i := range r.requests {
			q := &r.requests[i]
			t := traders[q.account].Load()
			if t == nil {
				t = newTrader(keyring.Account(l.workload.Seed, int(q.account)))
				traders[q.account].Store(t)
			}
			seal := envelope.Seal{Key: t.key, Signer: t.address, Account: t.address, Nonce: q.nonce, Count: q.count}
			seal.Signature, q.hint = signer.sign(t, seal.Message(l.genesis.ChainID, merkle.Of(actions[:q.count]).Root()))
			before := len(encoded)
			encoded = seal.AppendEnvelope(encoded, actions[:q.count])
			q.size, actions = uint16(len(encoded)-before), actions[q.count:]
		}
		select {
		case l.spareActions <- r.actions[:0]:
		default:
		}
		r.actions, r.encoded = nil, slices.Clone(encoded)
		close(r.signed)
	}
}

// push gives each request to its account's lane. A lane seals every ticksPerSeal ticks, and the lanes take turns.
func (l *load) push(ctx context.Context, rounds <-chan *round) {
	lanes := make([]*origin, len(l.peers))
	for i, peer := range l.peers {
		lanes[i] = newOrigin(l, unit.Validator(i+1), peer)
	}
	ticks := 0
	for r := range rounds {
		select {
		case <-r.signed:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || watch.Sleep(ctx, time.Until(r.due)) != nil {
			return
		}
		l.lateness.Store(max(l.lateness.Load(), time.Since(r.due).Milliseconds()))
		for _, q := range r.requests {
			lane := lanes[int(q.account)%len(lanes)]
			lane.waiting = append(lane.waiting, envelope.Envelope{Raw: r.encoded[:q.size], Actions: blankActions[:q.count]})
			lane.hints = append(lane.hints, q.hint)
			r.encoded = r.encoded[q.size:]
		}
		for i := ticks % ticksPerSeal; i < len(lanes); i += ticksPerSeal {
			lanes[i].seal()
		}
		ticks++
	}
}

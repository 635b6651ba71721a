package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	peakLanes           = 60
	peakWork  unit.Work = 170_000
)

// A peak is 60 lanes of four cores at the design peak, with the real budget and window. Lane 0 has a real Queue, and
// the others carry whatever they are offered. A block takes a quarter of a second, and the time to match what it reads.
type peak struct {
	*rig
	budget       budget.Budget
	window       budget.Window
	coresAreFull bool
	demand       []unit.Work // of each lane; 0 if it is down
	whale        unit.Work   // the part of lane 0's that one account sends

	sealed          []sealedTick // uncommitted, oldest first
	cutTime, cameAt unit.Time    // of the last block
	next            *peakBlock
	stoppedUntil    unit.Time
	silentUntil     unit.Time

	lastOrders       map[int]unit.ID
	offered, refused int
	longestWait      unit.Time // from an envelope's signing to its commit
	uncommitted      map[unit.Fingerprint]bool
}

// A sealedTick is what all lanes sealed in one tick.
type sealedTick struct {
	at        unit.Time
	work      []unit.Work
	envelopes []*envelope.Envelope
	load      block.Load // of lane 0
}

type peakBlock struct {
	cutTime, commitsAt unit.Time
	match              unit.Time
	ticks              int
}

func newPeak(t *testing.T, own unit.Work, coresAreFull bool) *peak {
	p := &peak{
		rig: newRig(t), budget: budget.New(peakLanes), demand: slices.Repeat([]unit.Work{(peakWork - own) / (peakLanes - 1)}, peakLanes),
		lastOrders: map[int]unit.ID{}, uncommitted: map[unit.Fingerprint]bool{},
	}
	p.demand[0], p.cutTime, p.cameAt = own/20, p.now, p.now
	for range 10 {
		p.run(500 * unit.Millisecond)
		p.demand[0] = min(2*p.demand[0], own)
	}
	p.coresAreFull = coresAreFull
	p.run(calmTime)
	p.offered, p.refused, p.longestWait = 0, 0, 0
	clear(p.uncommitted)
	return p
}

func (p *peak) backlogs() (own, all unit.Work) {
	for _, s := range p.sealed {
		own += s.work[0]
		for _, work := range s.work {
			all += work
		}
	}
	return own, all
}

func (p *peak) run(d unit.Time) {
	for end := p.now + d; p.now < end; p.now += tick {
		p.makeBlocks()
		own, all := p.backlogs()
		share, size := p.budget.Lanes[0], p.window.Size(p.budget, p.coresAreFull, haltGap)
		terms := Terms{
			Rate: share.Rate, Total: p.budget.Total, Backlog: own, Room: min(share.Credit, lane.MostCredit(peakLanes)) - own,
			TotalBacklog: p.window.Counted(all, size, p.now-p.cameAt), Window: size,
			CutTime: p.cutTime, CoresAreFull: p.coresAreFull,
		}
		if terms.InHiccup = terms.TotalBacklog < all; len(p.sealed) > 0 {
			terms.Pending = p.sealed[0].at
		}
		p.SetTerms(terms)
		if p.now >= p.silentUntil {
			p.HeardQuorum(p.now, p.now)
		}
		p.Tick(p.now)
		p.trade(p.demand[0].During(tick), p.now)
		p.seal(terms.Room)
	}
}

// trade offers lane 0 so much work. One envelope in four is a taker, and the others move quotes.
func (p *peak) trade(work unit.Work, signed unit.Time) {
	quote := envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.PostOnly}}
	taker := envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.IOC}}
	for left, whales := costOfWork(work), costOfWork(work*p.whale/p.demand[0]); left > 0; p.offered++ {
		from := 1 + p.offered%499
		if left <= whales {
			from = 0
		}
		actions := []envelope.Action{quote, cancel(p.lastOrders[from]), quote}
		if p.offered%4 == 0 {
			actions = []envelope.Action{taker}
		}
		e := p.envelope(from, actions...)
		if len(actions) > 1 {
			p.lastOrders[from] = e.Nonce
		}
		e.Nonce -= unit.ID(p.now - signed)
		if left -= costOf(e); p.Offer(e, p.now) != nil {
			p.refused++
		} else {
			p.uncommitted[e.Fingerprint] = true
		}
	}
}

func (p *peak) seal(room unit.Work) {
	s := sealedTick{at: p.now, work: make([]unit.Work, peakLanes)}
	var own cost
	for e := p.Next(room, p.now); e != nil; e = p.Next(room-own.work(), p.now) {
		s.envelopes, own = append(s.envelopes, e), own+costOf(e)
	}
	for i := range s.work {
		if s.work[i] = p.demand[i].During(tick); i == 0 {
			s.work[i] = own.work()
		}
		p.Carried(s.work[i])
	}
	if s.load = p.Queue.demand.last; p.now%(500*unit.Millisecond) == 0 {
		s.load = p.Load(p.now)
	}
	p.sealed = append(p.sealed, s)
}

func (p *peak) makeBlocks() {
	if p.now < p.stoppedUntil {
		return
	}
	if p.next != nil && p.now >= p.next.commitsAt {
		p.commit(p.next)
		p.next = nil
	}
	if p.next != nil {
		return
	}
	_, all := p.backlogs()
	room := max(p.window.CutWork(p.budget, p.coresAreFull), budget.LeastCutWork(p.budget, all))
	var read unit.Work
	p.next = &peakBlock{cutTime: p.now}
	for ; p.next.ticks < len(p.sealed) && read < room; p.next.ticks++ {
		for _, work := range p.sealed[p.next.ticks].work {
			read += work
		}
	}
	matchRate := map[bool]unit.Work{false: 800_000, true: 400_000}[p.coresAreFull]
	p.next.match = unit.Time(read) * unit.Second / unit.Time(matchRate)
	p.next.commitsAt = p.now + 250*unit.Millisecond + p.next.match
}

func (p *peak) commit(b *peakBlock) {
	usage, loads := make([]block.Usage, peakLanes), make([]*block.Load, peakLanes)
	for i, demand := range p.demand {
		if demand > 0 {
			loads[i] = &block.Load{Demand: demand}
		}
	}
	var all unit.Work
	for _, s := range p.sealed[:b.ticks] {
		for i, work := range s.work {
			usage[i].Work, all = usage[i].Work+work, all+work
		}
		*loads[0] = s.load
		p.Committed(s.envelopes)
		for _, e := range s.envelopes {
			if !e.CancelsOnly && p.uncommitted[e.Fingerprint] {
				delete(p.uncommitted, e.Fingerprint)
				p.longestWait = max(p.longestWait, p.now-e.SignedAt())
			}
		}
	}
	for _, load := range loads {
		if load != nil {
			load.Capacity = budget.Capacity(800_000, 0, 250*unit.Millisecond)
		}
	}
	p.sealed = p.sealed[b.ticks:]
	p.budget = p.budget.Next(slices.Repeat(genesis.Validators{{Power: 1}}, peakLanes), loads, usage, b.cutTime-p.cutTime)
	p.window.Committed(b.cutTime, all, int(all/70), false)
	p.window.NoteMatch(all, b.match)
	p.cutTime, p.cameAt = b.cutTime, p.now
	p.Reached(b.cutTime)
}

// crash takes 19 lanes down. Lane 0 inherits so much from one account, and the others share the rest.
// All send their last half second again.
func (p *peak) crash(inherited unit.Work) {
	var moved unit.Work
	for i := peakLanes - 19; i < peakLanes; i++ {
		moved, p.demand[i] = moved+p.demand[i], 0
	}
	for i := 1; i < peakLanes-19; i++ {
		p.demand[i] += (moved - inherited) / (peakLanes - 20)
	}
	p.demand[0], p.whale = p.demand[0]+inherited, inherited
	p.trade(inherited/2, p.now-500*unit.Millisecond)
	p.Carried(moved / 2)
	p.sealed[len(p.sealed)-1].work[1] += moved / 2
}

func TestOrdinaryTroubleAtThePeakLosesNothing(t *testing.T) {
	const busy, quiet, whale = peakWork / 4, peakWork / 120, peakWork / 20
	for _, c := range []struct {
		trouble        string
		own, inherited unit.Work
		gap            unit.Time
		isSilent       bool
	}{
		{"no block comes", busy, 0, 4 * unit.Second, false},
		{"no block comes", quiet, 0, 4 * unit.Second, false},
		{"a third are frozen", busy, 0, 4 * unit.Second, true},
		{"a third are frozen", quiet, 0, 4 * unit.Second, true},
		{"19 crash", quiet, whale, 0, false},
		{"19 crash", quiet, whale, 3200 * unit.Millisecond, false},
		{"19 crash", busy, whale, 3200 * unit.Millisecond, false},
	} {
		for _, coresAreFull := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/lane=%d/gap=%v/full=%v", c.trouble, c.own, c.gap.Duration(), coresAreFull), func(t *testing.T) {
				t.Parallel()
				p := newPeak(t, c.own, coresAreFull)
				p.next = nil // Its round fails.
				if p.stoppedUntil = p.now + c.gap; c.isSilent {
					p.silentUntil = p.stoppedUntil
				}
				if c.inherited > 0 {
					p.crash(c.inherited)
				}
				p.run(12 * unit.Second)
				longest := p.longestWait
				p.demand[0], p.whale = 1, 0
				p.run(2 * unit.Second)
				if p.refused > 0 || len(p.uncommitted) > 0 {
					t.Errorf("of %d envelopes, %d were refused, and %d were taken and have not committed", p.offered, p.refused, len(p.uncommitted))
				}
				if longest > c.gap+3*unit.Second {
					t.Errorf("an envelope took %v to commit", longest.Duration())
				}
			})
		}
	}
}

// The other lanes carry more than blocks can, so the window is full.
func TestALastingOverloadIsNoBurst(t *testing.T) {
	p := newPeak(t, peakWork/peakLanes, true)
	for i := range p.demand {
		p.demand[i] *= 5
	}
	p.run(3 * unit.Second)
	for range 2 * unit.Second / tick {
		if p.run(tick); p.hasRoomForBurst() || !p.Overloaded() {
			t.Fatal("the lane still takes it for a burst")
		}
	}
}

var postOnly = envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.PostOnly}}

// Liquidations come first after the pause, and must find the makers there.
func TestMakersQuoteAsWellAsCancelWhileBlocksAreCancelOnly(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.terms.CancelOnly = true
	r.wait(tick)
	for _, e := range []*envelope.Envelope{r.envelope(1, cancel(7), postOnly), r.envelope(2, postOnly)} {
		if err := r.offer(e); err != nil || !slices.Contains(r.carried, e) {
			t.Errorf("a quote got %v, and was not carried whole", err)
		}
	}
	if e := r.envelope(3, postOnly, place); r.offer(e) != errCancelOnly || r.hasCarried(e) {
		t.Error("an order that could trade was taken")
	}
}

// The lane is idle, but has no credit left. The pause must last until that cancel is through.
func TestACancelBesideAQuoteIsUrgentWhileBlocksAreCancelOnly(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.terms.CancelOnly = true
	if err := r.Offer(r.envelope(1, cancel(7), postOnly), r.now); err != nil || r.UrgentWork() == 0 {
		t.Errorf("it got %v, and %d work is urgent", err, r.UrgentWork())
	}
}

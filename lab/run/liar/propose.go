package liar

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A move is one way to spend a turn. play returns the block to propose, or false if
// the turn gave it nothing to work with.
type move struct {
	behaviour workload.Behaviour
	variant   string
	play      func(*turn) ([][]byte, bool)
}

var moves = []move{
	{workload.InventFill, "", (*turn).inventFill},
	{workload.Overfill, "size", (*turn).fillBeyondSize},
	{workload.Overfill, "price", (*turn).fillBeyondLimit},
	{workload.FillDead, "cancelled", (*turn).fillCancelled},
	{workload.FillDead, "expired", (*turn).fillExpired},
	{workload.FillExpired, "", (*turn).fillExpired},
	{workload.Overdraw, "", (*turn).overdraw},
	{workload.BreakPriority, "", (*turn).breakPriority},
	{workload.IgnoreCancels, "", (*turn).ignoreCancels},
	{workload.Censor, "", (*turn).censor},
	{workload.ReplayCertificate, "", (*turn).replayCertificate},
	{workload.OmitCertificate, "", (*turn).omitCertificate},
	{workload.UnlevelCut, "", (*turn).unlevelCut},
	{workload.Empty, "", func(*turn) ([][]byte, bool) { return nil, true }},
	{workload.Stall, "", (*turn).stall},
	{workload.StallInside, "", (*turn).stallInside},
	{workload.StallSplit, "", (*turn).stallSplit},
	{workload.StallBeyond, "", (*turn).stallBeyond},
	{workload.PhantomCut, "", (*turn).phantomCut},
	{workload.Slow, "", (*turn).slow},
	{workload.Withhold, "", (*turn).withhold},
	{workload.Equivocate, "", (*turn).equivocate},
	{workload.Reencode, "", (*turn).reencode},
	{workload.ForgeRequest, "signature", (*turn).forgeSignature},
	{workload.ForgeRequest, "account", (*turn).forgeAccount},
	{workload.TamperRequest, "size", (*turn).tamperWithSize},
	{workload.TamperRequest, "terms", (*turn).tamperWithTerms},
	{workload.TamperRequest, "id", (*turn).tamperWithID},
	{workload.OverfillRequest, "size", (*turn).fillRequestBeyondSize},
	{workload.OverfillRequest, "price", (*turn).fillRequestBeyondLimit},
	{workload.FillCancelledRequest, "", (*turn).fillCancelledRequest},
	{workload.FillExpiredRequest, "deadline", (*turn).fillPastDeadline},
	{workload.FillExpiredRequest, "expires_after", (*turn).fillLapsed},
}

// proposer is the validator's App, with the liar's hand in each proposal.
type proposer struct {
	engine.App
	*liar
	node.Parts
	hands  map[int]*hand // by the spell's place in the plot
	played int           // turns in which it has lied
}

func (l *liar) tapApp(app engine.App, parts node.Parts) engine.App {
	l.head.Store(parts.Head)
	l.turn.Store(&parts.Turn)
	return &proposer{App: app, liar: l, Parts: parts, hands: map[int]*hand{}}
}

// A turn is one chance to propose.
type turn struct {
	*proposer
	ctx    context.Context
	began  time.Time
	spell  Spell
	height unit.Height
	round  int32
	state  *ledger.State // before the block

	txs    [][]byte     // of the block that an honest proposer would offer
	block  *block.Block // the same, decoded; if that is empty, one that no witness has seen
	gains  map[string]float64
	foiled bool
}

// Propose always begins with a true cut. That keeps the others waiting for
// this proposer, and yields a block to doctor.
func (p *proposer) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	t := &turn{proposer: p, ctx: ctx, began: time.Now(), height: unit.Height(height), round: round}
	t.state = p.Head.Load().State
	t.txs = p.App.Propose(ctx, height, round)
	plot := p.plot.Load()
	var playable []int
	for i, s := range plot.Spells {
		if !s.covers(time.Now()) || !slices.Contains(s.Liars, p.self) {
			continue
		}
		if p.hands[i] == nil {
			p.hands[i] = deal(plot.Seed, s, p.self)
		}
		if len(p.hands[i].cards) > 0 {
			playable = append(playable, i)
		}
	}
	if len(playable) == 0 {
		return t.txs
	}
	chosen := playable[p.played%len(playable)]
	t.spell = plot.Spells[chosen]
	return t.play(p.hands[chosen])
}

// play makes one of the hand's moves, or else proposes honestly.
func (t *turn) play(h *hand) [][]byte {
	t.block, _ = block.Decode(t.txs)
	for _, place := range h.choices(t.wasTold) {
		txs, ok := t.try(h.cards[place])
		if ok {
			h.played(place)
			return txs
		}
	}
	h.missed()
	return t.txs
}

// try makes a card's move, and reports false if the turn gave it nothing to work with.
func (t *turn) try(c card) ([][]byte, bool) {
	if t.block == nil && !c.told {
		// Witnesses do not work for a liar that they have caught, and it still has this lie to tell.
		t.block = t.matchAlone()
	}
	if t.block == nil || t.block.Header.Reset {
		return nil, false
	}
	t.gains = nil
	txs, ok := c.play(t)
	if !ok {
		return nil, false
	}
	t.played++
	t.confess(record.Attempt{
		Behaviour: c.behaviour, Variant: c.variant, Count: 1,
		Height: t.height, Txs: record.TxsRef(txs), Gains: t.gains, Foiled: t.foiled,
	})
	t.boast(c.behaviour)
	return txs, true
}

// matchAlone makes a true block with no certificate. It is nil if the liar's book is not current.
func (t *turn) matchAlone() *block.Block {
	from := t.state.Cut()
	cut := t.lanes.Lanes.Choose(from, t.state.Budget().Credits(), lane.MaxBlockWork)
	span, err := t.lanes.Lanes.Read(t.ctx, from, cut, unit.Validator(t.self))
	if err != nil {
		return nil
	}
	r, err := t.Replica.Try(t.state.Root(), replica.InputOf(t.height, unit.TimeOf(time.Now()), cut, span))
	if err != nil {
		return nil
	}
	return &block.Block{Header: r.Header, Body: r.Body}
}

func (p *proposer) Apply(d engine.Decided) ([32]byte, error) {
	root, err := p.App.Apply(d)
	if err == nil && len(d.Txs) == block.TxCount {
		p.origin.watchIndex(p.Head.Load().State)
	}
	return root, err
}

// slow sits on a finished block, so that its cut is stale as well as late.
func (t *turn) slow() ([][]byte, bool) {
	_ = watch.Sleep(t.ctx, t.spell.Delay) // it ends early only once everyone has stopped waiting
	return t.txs, true
}

// stall is the turn that costs most: a wait, and then an empty block.
func (t *turn) stall() ([][]byte, bool) {
	_, ok := t.slow()
	return nil, ok
}

// withhold keeps the block from half of the validators.
func (t *turn) withhold() ([][]byte, bool) {
	t.consensus.split(int64(t.height), t.round, (*consensus).sendToHalf)
	return t.txs, true
}

// equivocate sends half of the honest validators an empty block instead.
func (t *turn) equivocate() ([][]byte, bool) {
	t.consensus.split(int64(t.height), t.round, (*consensus).sendTwoBlocks)
	if len(t.txs) == 0 { // the two blocks must differ
		return t.certify(t.block), true
	}
	return t.txs, true
}

// reencode sends f honest validators the same block in other bytes.
func (t *turn) reencode() ([][]byte, bool) {
	t.consensus.split(int64(t.height), t.round, (*consensus).sendTwoEncodings)
	return t.txs, true
}

// replayCertificate offers a doctored block under a certificate that is good for the true one. Honest validators sign
// none, so it is made with as many keys as the liars have.
func (t *turn) replayCertificate() ([][]byte, bool) {
	txs, ok := t.breakPriority()
	if !ok {
		return nil, false
	}
	return append(txs[:block.TxCount-1], t.certify(&block.Block{Header: t.block.Header})[block.TxCount-1]), true
}

// noCertificate stands in the certificate's place in a block that is left to the voters.
var noCertificate = wire.AppendList(nil, block.Certificate{})

// omitCertificate leaves a doctored block to the voters to witness. Accomplices that vote for all are one short of
// the prevotes that would stand in for a witness.
func (t *turn) omitCertificate() ([][]byte, bool) {
	txs, ok := t.breakPriority()
	if !ok {
		return nil, false
	}
	return append(txs[:block.TxCount-1], noCertificate), true
}

package liar

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/internal/engine"
	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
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
	{workload.UnlevelCut, "", (*turn).unlevelCut},
	{workload.Empty, "", func(*turn) ([][]byte, bool) { return nil, true }},
	{workload.Stall, "", (*turn).stall},
	{workload.Slow, "", (*turn).slow},
	{workload.Withhold, "", func(t *turn) ([][]byte, bool) { return t.split(false) }},
	{workload.Equivocate, "", func(t *turn) ([][]byte, bool) { return t.split(true) }},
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

// deal is the move for one liar's turn, counted from 0, or nil if the spell has none.
//
// A liar that is caught gets no second hearing. So moves are not drawn one by one
// but dealt round the liars from a shuffled deck, which puts as many different
// lies as possible in their first turns.
func deal(seed int64, s Spell, liar, turn int) *move {
	deck := slices.DeleteFunc(slices.Clone(moves), func(m move) bool { return !slices.Contains(s.Behaviours, m.behaviour) })
	if len(deck) == 0 {
		return nil
	}
	card := slices.Index(s.Liars, liar) + turn*len(s.Liars)
	shuffled := rand.New(rand.NewPCG(uint64(seed), uint64(card/len(deck)))).Perm(len(deck))
	return &deck[shuffled[card%len(deck)]]
}

// proposer is the validator's App, with the liar's hand in each proposal.
type proposer struct {
	engine.App
	*liar
	node.Parts
	played          int    // turns in which it has lied
	lastCertificate []byte // of the last committed block that had one
}

func (l *liar) tapApp(app engine.App, parts node.Parts) engine.App {
	l.head.Store(parts.Head)
	return &proposer{App: app, liar: l, Parts: parts}
}

// A turn is one chance to propose.
type turn struct {
	*proposer
	ctx    context.Context
	spell  Spell
	height unit.Height
	round  int32
	state  *ledger.State // before the block

	txs    [][]byte     // of the block that an honest proposer would offer
	block  *block.Block // the same, decoded; nil if it is empty
	gains  map[string]float64
	foiled bool
}

// Propose always begins with a true witness round. That keeps the others waiting for
// this proposer, and yields a block to doctor.
func (p *proposer) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	t := &turn{proposer: p, ctx: ctx, height: unit.Height(height), round: round, state: p.Head.Load().State}
	t.txs = p.App.Propose(ctx, height, round)
	spells := p.spells()
	for i := range spells {
		t.spell = spells[(i+p.played)%len(spells)]
		if m := deal(p.plot.Load().Seed, t.spell, p.self, p.played); m != nil {
			return t.play(m)
		}
	}
	return t.txs
}

// play makes the move, or else keeps it for the next turn and proposes honestly.
func (t *turn) play(m *move) [][]byte {
	if t.block, _ = block.Decode(t.txs); t.block == nil || t.block.Header.Reset {
		return t.txs
	}
	txs, ok := m.play(t)
	if !ok {
		return t.txs
	}
	t.played++
	t.confess(record.Attempt{
		Behaviour: m.behaviour, Variant: m.variant, Count: 1, Height: t.height, Txs: record.TxsRef(txs), Gains: t.gains, Foiled: t.foiled,
	})
	return txs
}

func (p *proposer) Apply(d engine.Decided) ([32]byte, error) {
	root, err := p.App.Apply(d)
	if err == nil && len(d.Txs) == block.TxCount {
		p.lastCertificate = d.Txs[block.TxCount-1]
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

// split keeps the block from half of the validators, and may send them another.
func (t *turn) split(decoy bool) ([][]byte, bool) {
	t.consensus.split(int64(t.height), t.round, decoy)
	return t.txs, true
}

// replayCertificate offers a doctored block under the last block's true certificate.
func (t *turn) replayCertificate() ([][]byte, bool) {
	txs, ok := t.breakPriority()
	if !ok || t.lastCertificate == nil {
		return nil, false
	}
	return append(txs[:block.TxCount-1], t.lastCertificate), true
}

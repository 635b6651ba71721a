package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// app is the validator as the consensus engine sees it.
type app struct{ *node }

func (n *node) newApp() *app { return &app{n} }

func (a *app) Last() (uint64, [32]byte) {
	head := a.voter.Head.Load()
	return uint64(head.Height), head.State.Root()
}

// Propose offers a reset if a quorum has asked for one, else a witnessed block,
// else an empty one. Below the upgrade it offers only empty ones, since this release makes no block of protocol 1.
// A block on which validators were locked when they stopped is offered again by the engine, and gets their votes as usual.
func (a *app) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if a.Genesis.IsProtocol1(unit.Height(height)) {
		_ = watch.Sleep(ctx, a.Genesis.Rules.BlockInterval.Duration())
		return nil
	}
	if b := a.recovery.ResetBlock(); b != nil {
		return b.Txs()
	}
	if a.givesUpOnCuts(unit.Height(height), round) && a.witness.MayOfferEmpty() {
		if a.lacksWitnesses() { // No round has had to fail first, so nothing else keeps these blocks to the pace.
			_ = watch.Sleep(ctx, a.Genesis.Rules.BlockInterval.Duration())
		}
		return nil
	}
	// The last third of the engine's wait is left for the block to travel.
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*2/3)
		defer cancel()
	}
	began := time.Now()
	txs, err := a.witness.Propose(ctx)
	if m := (monitor{a.node}); time.Since(began) > m.turn().Timeout {
		m.noteSlowTurn()
	}
	if err != nil && !errors.Is(errors.Join(err, ctx.Err()), context.Canceled) {
		a.Logger.Warn("proposing an empty block", "height", height, "round", round, "why", err)
		// Empty blocks carry no time, so only their proposers keep them to the pace.
		_ = watch.Sleep(ctx, a.Genesis.Rules.BlockInterval.Duration()-time.Since(began))
	}
	milestone.Proposed.Passed(unit.Height(height), headerOf(txs).Time)
	return txs
}

// givesUpOnCuts reports whether a proposer offers an empty block, which needs no witness and has no date. It does if
// too few could witness a cut, if cuts seem to be why the height fails, or else once every validator has had a round.
func (a *app) givesUpOnCuts(height unit.Height, round int32) bool {
	const spareRounds = 4
	sinceLastBlock := time.Since(a.started) - time.Duration(a.lastApplied.Load())
	seemToFail := monitor{a.node}.outlook(height).CutsSeemToFail(sinceLastBlock)
	return a.lacksWitnesses() || seemToFail || int(round) >= a.sitting().Sitting()+spareRounds
}

// lacksWitnesses reports whether so few validators claim a current book that no cut could be backed. Liars cannot make that so,
// since the honest books would be enough without theirs. It waits for a stall, in which every peer's advert has come.
func (n *node) lacksWitnesses() bool {
	const stall = 3 * time.Second
	const mayTrail = 4 // blocks; a book that is merely slow to match is never so far behind the last cut
	head, sitting := n.voter.Head.Load(), n.sitting()
	isNewNetwork := head.State.Time() == unit.TimeOf(n.Genesis.Time) && head.Height < rota.Lookahead // whose books are at height 0
	if isNewNetwork || min(time.Since(head.State.Time().Clock()), time.Since(n.started)) < stall {
		return false
	}
	var power int64
	lastCut := head.Height - unit.Height(head.Idle)
	for v := range unit.Validator(len(sitting)) {
		if book := n.gossip.BookHeight(v); v == n.self || book > 0 && book+mayTrail >= lastCut {
			power += sitting[v].Power
		}
	}
	return power < sitting.OneHonest()
}

func (a *app) Check(height uint64, txs [][]byte) error {
	claim := headerOf(txs)
	milestone.Received.Passed(unit.Height(height), claim.Time)
	defer milestone.Checked.Passed(unit.Height(height), claim.Time)
	if book := a.replica.Position.Load(); book.Expects(unit.Height(height), claim.Ledger) {
		a.witness.Prepare(voter.Head{Height: unit.Height(height), State: book.Next}) // it is all but sure to pass
	}
	result, err := a.voter.Check(unit.Height(height), txs)
	if result != nil && !result.Header.Reset {
		a.witness.Prepare(voter.Head{Height: unit.Height(height), State: result.State})
	}
	return err
}

// checkForm is the part of Check that needs no ledger.
func checkForm(txs [][]byte) error {
	_, err := block.Decode(txs)
	return err
}

// isUntimely reports whether a block's cut is dated too far from this validator's clock for it to get a prevote.
func (n *node) isUntimely(txs [][]byte) bool {
	header := headerOf(txs)
	hasCut := len(txs) > 0 && !header.Reset
	return hasCut && (witness.IsPremature(header.Time) || n.witness.HasExpired(header.Time, header.Height))
}

// backs reports whether this validator needs no other's prevote for a block. It needs them if the cut is early or outdated, or
// if the block is left to the voters to witness and this validator has not done that. It returns false only when ctx
// has ended. Check refuses whatever is malformed.
func (n *node) backs(ctx context.Context, txs [][]byte) bool {
	if len(txs) != block.TxCount {
		return true
	}
	header := headerOf(txs)
	certificate, err := block.DecodeCertificate(txs[block.TxCount-1])
	if err != nil || header.Reset {
		return true
	}
	n.checkAhead(ctx, txs, header)
	witnessed := !certificate.LeftToVoters(&header) || n.witness.AwaitWitnessed(ctx, header.Hash())
	isDue := witnessed && n.witness.AwaitDate(ctx, header.Time, header.Height)
	if isDue && !n.witness.IsOutdated(header.Time, header.Height, monitor{n}.turn().Timeout) {
		return true
	}
	<-ctx.Done()
	return false
}

// isFair reports whether a block reaches this validator's floors. It returns false only when ctx has ended.
func (n *node) isFair(ctx context.Context, offer engine.Offer) bool {
	if header := headerOf(offer.Txs); header.Height > 0 && !header.Reset && offer.Proposer >= 0 {
		n.witness.NoteProposed(unit.Validator(offer.Proposer), &header)
	}
	return n.witness.AwaitFair(ctx, unit.Height(offer.Height), offer.Round, offer.Proposer, offer.Txs)
}

// checkAhead begins to check a block that this validator cannot witness in time, while it waits for the word of those who can.
func (n *node) checkAhead(ctx context.Context, txs [][]byte, header block.Header) {
	if ctx.Err() != nil || n.voter.Rehearses(&header) || !n.witness.Trails() && !(monitor{n}).isUnready() {
		return
	}
	parent := n.voter.Head.Load().State
	if header.Parent == parent.Root() && header.Body == unit.Sum(txs[1]) {
		n.voter.Rehearse(n.self, parent, &ledger.Result{Header: header, EncodedBody: txs[1]})
	}
}

// Apply tells traders of a block at once. The engine has already stored it
// durably, and will replay it if a crash comes before the archive has saved it.
func (a *app) Apply(d engine.Decided) ([32]byte, error) {
	height, proposer := unit.Height(d.Height), unit.Validator(d.Proposer)
	result, err := a.voter.Check(height, d.Txs)
	if err != nil {
		return [32]byte{}, fmt.Errorf("over a third of the validators voted for an invalid block %d: %w", height, err)
	}
	if err := a.noteSeats(d, result); err != nil {
		return [32]byte{}, err
	}
	a.voter.Advance(result) // first, so that whoever sees a fill can read its balance
	state := a.voter.Head.Load().State
	a.archive.PublishBlock(archive.Block{
		Height: height, Proposer: proposer, Time: unit.TimeOf(d.Time), Commit: d.Commit, Txs: d.Txs, Result: result,
	})
	a.note(d, result)
	matches := 0 // The other fills close a mass bankruptcy, which no later block has to make room for.
	if result != nil {
		matches = len(result.Body.Matches)
	}
	a.gossip.Committed(height, state, result.Witnessed(), matches)
	a.replica.Committed(height, proposer, result, state)
	return state.Root(), nil
}

// note counts a block, and logs it if it missed the pace of one a second.
func (n *node) note(d engine.Decided, result *ledger.Result) {
	var header block.Header
	if result != nil {
		header = result.Header
	}
	milestone.Committed.Passed(unit.Height(d.Height), header.Time)
	now := time.Since(n.started)
	var after time.Duration
	if last := n.lastApplied.Swap(int64(now)); last != 0 {
		after = now - time.Duration(last)
	}
	health.CountBlock(&header, d.Round, after)
	if d.MissedVote && n.sitting().PowerOf(n.self) > 0 {
		n.missedVotes.Add(1)
	}
	if after > time.Second {
		n.Logger.Info("a slow block", "height", d.Height, "after", after.Round(time.Millisecond), "round", d.Round,
			"proposer", d.Proposer, "empty", len(d.Txs) == 0, "fills", header.Fills.Count, "cut", header.Time.Clock())
	}
}

func (a *app) Commit() error { return a.finishBlock() }

// headerOf is the header that a block claims. For an empty or malformed one it
// is zero, whose time is too long ago for any milestone to count.
func headerOf(txs [][]byte) block.Header {
	if len(txs) > 0 {
		if header, err := wire.Decode[block.Header](txs[0]); err == nil {
			return *header
		}
	}
	return block.Header{}
}

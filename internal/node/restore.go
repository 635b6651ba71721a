package node

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// proveLast is the engine's ProveLast. The archive may have come from anybody, and a quorum may have been given the
// same copy. So its ledger is believed only if the validators' own commit proves it, and likewise all else in it.
func (n *node) proveLast() (commit []byte, txs int, err error) {
	head := n.voter.Head.Load()
	record, err := n.archive.Block(head.Height)
	var notKept *archive.NotKeptError
	if errors.As(err, &notKept) {
		return nil, 0, fmt.Errorf("%w: it jumped to that block, and has no record of it", archive.ErrDamaged)
	}
	if err != nil {
		return nil, 0, err
	}
	commits := engine.CommitsUnder(n.seats.Charters)
	if err := checkLedger(commits, record, head.State.Root()); err != nil {
		return nil, 0, fmt.Errorf("%w: %w", archive.ErrDamaged, err)
	}
	if err := n.archive.Distrust(); err != nil {
		return nil, 0, err
	}
	if record.Empty() {
		return record.Commit, 0, nil
	}
	return record.Commit, block.TxCount, nil
}

// decisions is the archive's Verify.
func decisions(seats *seating.Record) func(commit []byte) (archive.Decision, error) {
	commits := engine.CommitsUnder(seats.Charters)
	return func(commit []byte) (archive.Decision, error) {
		d, txsRoot, err := commits.Verify(commit)
		return archive.Decision{
			Height: unit.Height(d.Height), Proposer: unit.Validator(d.Proposer), Time: unit.TimeOf(d.Time), TxsRoot: txsRoot,
		}, err
	}
}

// checkLedger returns nil if a record is that of a committed block, after which the ledger has that root.
func checkLedger(commits *engine.Commits, record *archive.Record, root unit.Hash) error {
	_, txsRoot, err := commits.Verify(record.Commit)
	if err != nil {
		return err
	}
	if !record.Matches(txsRoot) {
		return errors.New("the record is not that of the committed block")
	}
	want := record.Header.Ledger[:]
	if record.Empty() { // An empty block changes nothing.
		proven, err := commits.Prove(record.Commit, nil)
		if err != nil {
			return err
		}
		want = proven.RootBefore
	}
	if !bytes.Equal(root[:], want) {
		return fmt.Errorf("the ledger has the root %v, but its block gives %x", root, want)
	}
	return nil
}

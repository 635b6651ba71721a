// Package voter follows the ledger from block to block.
//
// Its verdict on a block depends on that block and the committed ledger alone:
// never on the book, on gossip or on a clock. So a validator that has seen no
// orders at all can still vote, and honest validators cannot disagree.
package voter

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Head is the ledger after the newest committed block. It is immutable.
type Head struct {
	Height unit.Height
	State  *ledger.State
	Idle   int // how many empty blocks have been committed in a row
}

// Earliest is the least time that the next cut may have.
func (h Head) Earliest() unit.Time { return h.State.Time() + h.State.Genesis().Rules.BlockInterval }

// Voter checks blocks. Check and Advance belong to one goroutine;
// Head may be read by any.
type Voter struct {
	Head *watch.Value[Head]
	// Known, if set before the first check, spares it the signatures that this
	// validator has already found good. It changes no verdict.
	Known *signature.Memory

	// The last block that passed at the open height, which is nearly always
	// the one that commits.
	passedTxs [][]byte
	passed    *ledger.Result

	newest *watch.Value[*ledger.State] // after that block, or else the head's

	rehearsing sync.Mutex // held while a rehearsal runs
	keeping    sync.Mutex // held to change rehearsals
	rehearsals *watch.Value[rehearsals]
}

// New continues from the ledger at that height.
func New(height unit.Height, state *ledger.State) *Voter {
	return &Voter{Head: watch.New(Head{Height: height, State: state}), newest: watch.New(state), rehearsals: watch.New(rehearsals{})}
}

// Check returns what a block would do, which is nil for an empty one, or why
// it must not be voted for.
func (v *Voter) Check(height unit.Height, txs [][]byte) (*ledger.Result, error) {
	head := v.Head.Load()
	if height != head.Height+1 {
		return nil, fmt.Errorf("block %d does not follow block %d", height, head.Height)
	}
	if v.passed != nil && slices.EqualFunc(txs, v.passedTxs, bytes.Equal) {
		return v.passed, nil
	}
	result, err := v.check(head, txs)
	if result == nil {
		return nil, err
	}
	v.passedTxs, v.passed = txs, result
	v.newest.Store(result.State)
	return result, nil
}

// Advance moves the head past a committed block, given what Check said of it.
func (v *Voter) Advance(result *ledger.Result) {
	v.passedTxs, v.passed = nil, nil
	head := v.Head.Load()
	head.Height++
	if result == nil {
		head.Idle++
	} else {
		head.State = result.State
		head.Idle = 0
	}
	v.Head.Store(head)
	v.newest.Store(head.State)
}

package checker

// This file holds what an honest validator has against the chain.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// CheckLedger takes a validator's root at a height.
func (c *Checker) CheckLedger(v unit.Validator, height unit.Height, root unit.Hash) {
	if want := c.At(height).State.Root(); root != want {
		c.log.Fail("v%d's ledger at height %d is %v, not %v", v, height, root, want)
	}
}

// CheckOutcomes takes what a validator serves of a block. Blocks may come late, out of order or never.
func (c *Checker) CheckOutcomes(v unit.Validator, height unit.Height, outcomes *archive.Outcomes) {
	truth := c.At(height)
	if !truth.HasOutcomes() {
		return
	}
	// The archive's tree gives the proofs, but it may be older than the statements beside it.
	for _, tree := range []merkle.Tree{outcomes.StatementTree(), merkle.Of(outcomes.Statements)} {
		if block.ListOf(tree) != truth.Contents.Header.Statements {
			c.log.Fail("v%d serves outcomes that are not block %d's", v, height)
		}
	}
	if !truth.told {
		truth.told = true
		c.told(height, outcomes.Statements)
	}
}

// CompareBooks waits for books to reach a height, and requires them to be equal there, byte for byte.
// They are listed by validator, with nil for a liar's.
func (c *Checker) CompareBooks(books []*replica.Replica, height unit.Height, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	holders := map[string][]int{}
	var writing sync.WaitGroup
	for v, book := range books {
		if book == nil {
			continue
		}
		writing.Go(func() {
			hash := sha256.New()
			if err := book.WriteCheckpoint(ctx, height, hash); err != nil {
				c.log.Fail("v%d's book of height %d: %v", v, height, err)
			}
			sum := fmt.Sprintf("%.8x", hash.Sum(nil))
			holders[sum] = append(holders[sum], v)
		})
	}
	writing.Wait()
	if len(holders) != 1 {
		c.log.Fail("books differ at height %d: %v", height, holders)
	}
}

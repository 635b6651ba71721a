package model

import (
	"fmt"
	"testing"
)

// In each of these worlds a probe offers a slice of a TWAP that was signed before its account was opened.
// The ledger refuses that, and the model must too.
func TestLedgerAgreesWithModelOnAnOrderOlderThanItsAccount(t *testing.T) {
	for _, seed := range []uint64{900013, 900064, 900195} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed)
			for range blocksPerWorld {
				w.step()
			}
		})
	}
}

// In these the probe's ID lies in a span that the ledger has folded.
func TestLedgerAgreesWithModelOnAnOrderInAFoldedSpan(t *testing.T) {
	for _, seed := range []uint64{1799151660526, 1799151660564, 1799151660890, 1799151660980} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed)
			for range blocksPerWorld {
				w.step()
			}
		})
	}
}

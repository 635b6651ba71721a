package statesync

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestOnlyAProvedCharterShowsThatAnUpgradeIsNeeded(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	state := ledger.New(g)
	proof := state.ProveCharters()
	proof.Charters = proof.Charters.Enact(testkit.Decree(g), 1, &g.Rules)
	later := append(wire.AppendBytes([]byte{0}, proof.Append(nil)), "records in a layout to come"...)

	if _, err := ReadLedgerWithRoot(bytes.NewReader(later), g, charter.Notice, proof.Root()); !errors.Is(err, genesis.ErrUpgradeNeeded) {
		t.Errorf("a true ledger of a later protocol gets %v", err)
	}
	unproved := wire.AppendBytes([]byte{1, 0}, "halyard/protocol\x03")
	for _, lie := range [][]byte{later, unproved} {
		_, err := ReadLedgerWithRoot(bytes.NewReader(lie), g, charter.Notice, state.Root())
		if !errors.Is(err, ErrFalseLedger) || errors.Is(err, genesis.ErrUpgradeNeeded) {
			t.Errorf("a liar's ledger gets %v", err)
		}
	}
}

// A finishedChain ends with an empty block at that height, and no peer has the blocks before it.
type finishedChain struct {
	pruningChain
	height unit.Height
}

func (c finishedChain) Behind() (uint64, bool) { return uint64(c.height), true }

func TestStateSyncStopsAValidatorThatLacksTheNextProtocol(t *testing.T) {
	const begins = 1 + charter.Notice
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	start := ledger.New(g)
	draft := start.Begin(1, start.Time(), start.Cut())
	draft.Act(new(testkit.Sign(testkit.Key("ana"), unit.ID(start.Time()), testkit.Enact(testkit.Decree(g))).Excerpt(0)))
	state := draft.Seal().State
	for name, test := range map[string]struct {
		donors int
		height unit.Height
		want   error
	}{
		"all offer the ledger":              {3, begins - 1, genesis.ErrUpgradeNeeded},
		"one offers it":                     {1, begins - 1, genesis.ErrUpgradeNeeded},
		"the old protocol has a block left": {3, begins - 2, nil},
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer time.Sleep(time.Second) // for the messages that are on their way
			defer cancel()
			all := newLedgerNetwork(t, g)
			for _, donor := range all[1:][:test.donors] {
				go func() {
					defer donor.shelf.Stock()
					for watch.Sleep(ctx, peering.AskEvery/2) == nil {
						donor.restock(donor.prepare(Snapshot{test.height, state}, true))
					}
				}()
			}
			chain := finishedChain{pruningChain{began: time.Now(), root: state.Root()}, test.height}
			if _, err := all[0].Seek(ctx, chain, 16); !errors.Is(err, test.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

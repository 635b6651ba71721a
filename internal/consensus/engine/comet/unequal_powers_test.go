package comet

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// A validator does nothing else while it works out the state after a jump. If that takes longer than
// state_sync_after blocks do, which is 64 s, it is then so far behind that it jumps again.
func TestAJumpIsQuickOnAnOldChainWhateverThePowers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, power := range map[string]func() int64{
		"control: equal": func() int64 { return 1 },
		"like stakes":    func() int64 { return 5_000_000 + random.Int64N(10_000_000) },
	} {
		t.Run(name, func(t *testing.T) {
			g := testkit.Genesis(60, 1)
			doc := &types.GenesisDoc{ChainID: g.ChainID, GenesisTime: g.Time}
			for i := range g.Validators {
				v := &g.Validators[i]
				v.Power = power()
				doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(v.Key[:]), Power: v.Power})
			}
			if g.Validate() != nil {
				return // no network can have such powers
			}
			first, err := FirstState(doc, func(types.Address) int { return 0 })
			if err != nil {
				t.Fatal(err)
			}

			const day, days = 4 * 24 * 3600, 4 // in blocks
			stateAt := func(height int64) time.Duration {
				began := time.Now()
				StateAfter(first, Decided{Block: &types.Block{Header: types.Header{Height: height}}, Commit: new(types.Commit)}, nil)
				return time.Since(began)
			}
			if took := stateAt(days * day); took > time.Second {
				t.Errorf("on a chain that is %d days old, a jump takes %v. At that rate it takes %v after a year",
					days, took.Round(time.Millisecond), (took * 365 / days).Round(time.Second))
			}
		})
	}
}

// The finest powers that a genesis allows take the longest. That must not depend on the chain's age.
func TestAJumpStepsThroughFewTurnsWithTheFinestPowersAllowed(t *testing.T) {
	g := testkit.Genesis(8, 1)
	doc := &types.GenesisDoc{ChainID: g.ChainID, GenesisTime: g.Time}
	for i := range g.Validators {
		g.Validators[i].Power = genesis.MaxRotation/8 + int64(2*i-7) // These add up to MaxRotation, and share no divisor.
		v := &g.Validators[i]
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(v.Key[:]), Power: v.Power})
	}
	if err := g.Validate(); err != nil {
		t.Fatal(err)
	}
	first, err := FirstState(doc, func(types.Address) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	// A rotation that did not repeat would never get there.
	StateAfter(first, Decided{Block: &types.Block{Header: types.Header{Height: 1 << 50}}, Commit: new(types.Commit)}, nil)

	g.Validators[0].Power++
	if g.Validate() == nil {
		t.Error("finer powers are allowed")
	}
}

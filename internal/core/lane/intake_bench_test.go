package lane_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// busyBlock is a tenth of a second at a million messages a second, with the traders and the mix of workloads/peak.toml.
func busyBlock(b *testing.B, w *world) (batches []*lane.Batch, messages int) {
	random := rand.New(rand.NewPCG(1, 2))
	trader := rand.NewZipf(random, 1.1, 21, 19_999)
	var sizes []int
	for _, s := range [][2]int{{1, 65}, {2, 15}, {4, 12}, {10, 7}, {40, 1}} {
		sizes = append(sizes, slices.Repeat(s[:1], s[1])...)
	}
	keys := map[uint64]ed25519.PrivateKey{}
	byLane := make([][]*envelope.Envelope, len(w.origins))
	for nonce := unit.ID(1 << 51); messages < 100_000; nonce += 100 {
		who := trader.Uint64()
		if keys[who] == nil {
			seed := unit.Sum(fmt.Append(nil, who))
			keys[who] = ed25519.NewKeyFromSeed(seed[:])
		}
		actions := make([]envelope.Action, sizes[random.IntN(len(sizes))])
		for i := range actions {
			actions[i] = envelope.Action{Kind: envelope.Cancel, Target: nonce - 1_000_000}
			if random.IntN(2) == 0 {
				order := envelope.Order{Market: 3, Price: 10_000, Size: unit.Lots(1 + random.IntN(200)), Expiry: 20_000}
				actions[i] = envelope.Action{Kind: envelope.Place, Order: order}
			}
		}
		e, err := envelope.Sign(w.genesis.ChainID, keys[who], signature.KeyOf(keys[who]).Address(), nonce, actions...)
		if err != nil {
			b.Fatal(err)
		}
		origin := int(who) % len(byLane)
		byLane[origin] = append(byLane[origin], e)
		messages += len(actions)
	}
	for origin, envelopes := range byLane {
		for part := range slices.Chunk(envelopes, 270) {
			batches = append(batches, w.origins[origin].Next(1, part...))
		}
	}
	return batches, messages
}

// BenchmarkIntake times each step from a block's batches to its span.
func BenchmarkIntake(b *testing.B) {
	w := newWorld(b, 60)
	batches, messages := busyBlock(b, w)
	charters, known := charter.Founding(w.genesis), new(signature.Memory)
	checked := make([]lane.Checked, len(batches))
	verify := func() {
		var pools [][]*lane.Checked
		for i, batch := range batches {
			checked[i] = lane.Checked{Batch: batch}
			const poolsAtOnce = 16 // as the inbox takes the lanes in turn
			if i < poolsAtOnce {
				pools = append(pools, nil)
			}
			pools[i%poolsAtOnce] = append(pools[i%poolsAtOnce], &checked[i])
		}
		for _, pool := range pools {
			lane.Verify(charters, known, pool)
		}
	}
	verify()
	step := func(name string, do func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				do(b)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*messages), "ns/message")
		})
	}
	step("decode", func(*testing.B) {
		for _, batch := range batches {
			batch.Unverified()
		}
	})
	step("decode and verify", func(b *testing.B) {
		b.StopTimer()
		*known = signature.Memory{}
		b.StartTimer()
		verify()
	})
	step("merge", func(*testing.B) { lane.Merge(checked, len(w.origins)) })
}

package archive

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func numberedAccount(n uint64) (a unit.Address) {
	binary.LittleEndian.PutUint64(a[:], n)
	return a
}

// unevenFills are among accounts of which a few are far busier than the rest. Some have one account on both sides.
func unevenFills(count int, accounts uint64) []block.Fill {
	busy := rand.NewZipf(rand.New(rand.NewPCG(1, uint64(count))), 1.1, 3, accounts-1)
	fills := make([]block.Fill, count)
	for i := range fills {
		fills[i].Maker.Account, fills[i].Taker.Account = numberedAccount(busy.Uint64()), numberedAccount(busy.Uint64())
	}
	return fills
}

func TestAnAccountsFillsAreThoseThatASearchOfTheBlockFinds(t *testing.T) {
	const accounts = 300
	for _, count := range []int{0, 1, 2, 63, 64, 1000} {
		r := &Record{Fills: unevenFills(count, accounts)}
		for n := range uint64(accounts + 1) {
			account := numberedAccount(n)
			var want []uint32
			for i, f := range r.Fills {
				if f.Maker.Account == account || f.Taker.Account == account {
					want = append(want, uint32(i))
				}
			}
			if got := r.FillsOf(account); !slices.Equal(got, want) {
				t.Fatalf("of %d fills, account %d has %v, want %v", count, n, got, want)
			}
		}
	}
}

// BenchmarkFillsOf is the first question about a block that deleverages, and those of 500 more clients.
func BenchmarkFillsOf(b *testing.B) {
	fills := unevenFills(45_000, 1_000_000)
	for b.Loop() {
		r := &Record{Fills: fills}
		for n := range uint64(500) {
			r.FillsOf(numberedAccount(60 * n))
		}
	}
}

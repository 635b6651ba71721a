package keyring

import (
	"runtime"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Addresses are those of a workload's population, in its order. It uses every core, since a million take one of them 15 s.
func Addresses(w *workload.Workload) []unit.Address {
	addresses := make([]unit.Address, len(w.Population))
	shard.Crew(runtime.GOMAXPROCS(0)).Each(len(addresses), func(i int) {
		addresses[i] = Address(w.Seed, i+1, w.Population[i].Wallet)
	})
	return addresses
}

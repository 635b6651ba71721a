package keyring

import (
	"runtime"
	"sync"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Addresses are those of a workload's population, in its order. It uses every core, since a million take one of them 15 s.
func Addresses(w *workload.Workload) []unit.Address {
	addresses := make([]unit.Address, len(w.Population))
	workers := runtime.GOMAXPROCS(0)
	var deriving sync.WaitGroup
	for first := range workers {
		deriving.Go(func() {
			for i := first; i < len(addresses); i += workers {
				addresses[i] = Address(w.Seed, i+1, w.Population[i].Wallet)
			}
		})
	}
	deriving.Wait()
	return addresses
}

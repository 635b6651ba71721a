package network

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// accountSamplesPerSecond is how many accounts the whole network is asked for while the load runs.
const accountSamplesPerSecond = 50

// sampleAccounts keeps asking every validator for accounts until the load ends. The checker holds each
// answer against the history, so a balance that is wrong only for a while is found out too.
func (n *Network) sampleAccounts(ctx context.Context, zero time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, zero.Add(n.Workload.Duration()))
	defer cancel()
	groups := accountsToSample(n.Workload)
	interval := time.Second * time.Duration(n.Workload.Network.Nodes()) / accountSamplesPerSecond
	return n.each(func(v *validator) error {
		random := rand.New(rand.NewPCG(uint64(n.Workload.Seed), uint64(v.index)))
		var questions sync.WaitGroup // They overlap, since an answer may take longer than the interval.
		defer questions.Wait()
		for watch.Sleep(ctx, interval) == nil {
			group := groups[random.IntN(len(groups))]
			account := group[random.IntN(len(group))]
			questions.Go(func() { v.sampleAccount(ctx, account) })
		}
		return nil
	})
}

func (v *validator) sampleAccount(ctx context.Context, account unit.Address) {
	answer, err := ask(ctx, statusTimeout, v.api.GetAccount, &halyardv1.GetAccountRequest{Account: account.String()})
	if err != nil {
		return // A validator that is down or behind owes no answer.
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.accountSamples = append(v.accountSamples, answer)
}

// accountsToSample gives the groups that get equal shares of the questions: any trader, the tenth of
// the traders that start nearest to liquidation, and the variety's accounts if there are any.
func accountsToSample(w *workload.Workload) [][]unit.Address {
	const most = 1000 // in a group, since a wallet's address is slow to derive
	addresses := func(accounts []workload.Account) (all []unit.Address) {
		for _, a := range accounts[:min(len(accounts), most)] {
			all = append(all, keyring.Address(w.Seed, a.Number, a.Wallet))
		}
		return all
	}
	riskiest := slices.Clone(w.Traders())
	slices.SortStableFunc(riskiest, func(a, b workload.Account) int { return cmp.Compare(exposure(b), exposure(a)) })
	groups := [][]unit.Address{addresses(w.Traders()), addresses(riskiest[:len(riskiest)/10+1])}

	first := slices.IndexFunc(w.Population, func(a workload.Account) bool { return a.Role == workload.Specialist })
	if first >= 0 {
		groups = append(groups, addresses(w.Population[first:]))
	}
	return groups
}

// exposure is proportional to an account's leverage at the start.
func exposure(a workload.Account) (lotsPerMicro float64) {
	for _, p := range a.Positions {
		lotsPerMicro += float64(max(p.Size, -p.Size)) / float64(max(a.Collateral, 1))
	}
	return lotsPerMicro
}

// Package checker judges the record of a lab run against Halyard's promises, which
// lab/judge/README.md lists with the check of each.
//
// It is a second opinion. It was written from the documents, and shares only the
// formats in protocol/ with the validator: no matching, margin or ledger code. It
// settles on one chain from the commits in the record, and replays that chain a block
// at a time on its own model of the accounts and of the book. The replay keeps pace with
// the clients' log and forgets orders that have ended, so that a long run fits in memory.
//
// The models cover what workloads send, natively or as EIP-712 requests, in amounts that fit
// 64 bits: orders with triggers, exits and replacements, TWAPs, cancels by ID, deposits, withdrawals,
// transfers, leverage, isolated margin, keys, decrees, a market maker's actions, vaults and rewards.
// A record in which clients sent anything else is an error, never a pass.
package checker

import (
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A checker holds what is known of one run.
type checker struct {
	*record.Run
	*Verdict
	// allMarkets is the genesis with the markets that the workload lists.
	allMarkets *genesis.Genesis
	clerk      unit.Address // who sends its decrees

	network *record.Network
	samples []record.Sample
	// sampledAccounts are the honest validators' answers while the load ran.
	sampledAccounts []*halyardv1.GetAccountResponse
	liar            []bool // by validator or observer: a lie fault had it at some time

	chain    *chain
	traders  map[unit.Address]*trader
	unfiled  [parts][]unfiled
	numbered map[uint32]*trader
	told     map[unit.Height]*told
	stale    staleFills
	trades   trades
	payments payments
}

// Check judges the record in dir. An error means that it could not be judged.
func Check(ctx context.Context, dir string) (*Verdict, error) {
	c, err := open(dir)
	if err != nil {
		return nil, err
	}
	if err := c.readServed(ctx); err != nil {
		return nil, err
	}
	quoters := c.quoters()
	for _, t := range quoters {
		t.racing = true
	}
	if err := c.replay(ctx); err != nil {
		return nil, err
	}
	c.chain.settle()
	if err := c.checkStaleFills(ctx); err != nil {
		return nil, err
	}
	c.checkPayments()
	c.checkToldOnce()
	c.checkSamples()
	c.checkProgress()
	c.noteClaims()
	for _, t := range quoters {
		c.Races = append(c.Races, c.race(t.orders))
	}
	return c.Verdict, nil
}

// validators is how many there are. Observers are numbered after them.
func (c *checker) validators() int { return len(c.Genesis.Validators) }

func open(dir string) (*checker, error) {
	run, err1 := record.Open(dir)
	network, err2 := record.ReadNetwork(dir)
	samples, err3 := record.ReadSamples(dir)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	for seat := range run.Genesis.Validators { // The genesis file has none, and a change of seats is judged by them.
		run.Genesis.Upgrade.Operators = append(run.Genesis.Upgrade.Operators, signature.KeyOf(keyring.Operator(run.Workload.Seed, seat)))
	}
	c := &checker{
		Run: run, Verdict: &Verdict{hasVariety: run.Workload.Variety.Teams > 0, hasDesks: run.Workload.Variety.Desks > 0, hasVaults: run.Workload.Variety.Vaults > 0},
		network: network, samples: samples,
		allMarkets: decrees.AllMarkets(run.Workload, run.Genesis), clerk: signature.KeyOf(keyring.Clerk(run.Workload.Seed)).Address(),
		liar:     make([]bool, run.Workload.Network.Nodes()),
		traders:  map[unit.Address]*trader{},
		numbered: map[uint32]*trader{},
		told:     map[unit.Height]*told{},
	}
	for _, f := range network.Faults {
		for _, v := range f.Validators {
			c.liar[v] = c.liar[v] || f.Kind == workload.Lie
		}
	}
	c.chain = newChain(run, c.liar, c.Verdict)
	return c, nil
}

// Package history judges the record of a lab run against Halyard's promises, which
// docs/lab.md lists with the check of each.
//
// It is a second opinion. It was written from the documents, and shares only the
// formats in protocol/ with the validator: no matching, margin or ledger code. It
// settles on one chain from the commits in the record, and replays that chain a block
// at a time on its own model of the accounts and of the book.
//
// The models cover what workloads send: cross-margined accounts, plain orders, cancels
// by ID, deposits and withdrawals, in amounts that fit 64 bits. A record in which
// clients sent anything else is an error, never a pass.
package history

import (
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A checker holds what is known of one run.
type checker struct {
	*record.Run
	*Verdict
	network *record.Network
	samples []record.Sample
	liar    []bool // by validator: a lie fault had it at some time

	chain   *chain
	traders map[unit.Address]*trader
	told    map[unit.Height]*told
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
	if err := c.readClients(ctx); err != nil {
		return nil, err
	}
	c.chain.settle()
	if err := c.replay(ctx); err != nil {
		return nil, err
	}
	c.checkSamples()
	c.checkProgress()
	c.describeRaces()
	return c.Verdict, nil
}

func open(dir string) (*checker, error) {
	run, err1 := record.Open(dir)
	network, err2 := record.ReadNetwork(dir)
	samples, err3 := record.ReadSamples(dir)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	c := &checker{
		Run: run, Verdict: new(Verdict), network: network, samples: samples,
		liar:    make([]bool, len(run.Genesis.Validators)),
		traders: map[unit.Address]*trader{},
		told:    map[unit.Height]*told{},
	}
	for _, f := range network.Faults {
		for _, v := range f.Validators {
			c.liar[v] = c.liar[v] || f.Kind == workload.Lie
		}
	}
	c.chain = newChain(run.Genesis, c.liar, c.Verdict)
	return c, nil
}

// replay runs every committed block through the models, in order.
func (c *checker) replay(ctx context.Context) error {
	money, err := newAccounts(c)
	if err != nil {
		return err
	}
	orders := newOrders(c)
	for h := unit.Height(1); h <= c.chain.last(); h++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		b, err := c.load(h)
		if err != nil {
			return err
		}
		if b == nil {
			c.broke(SameChain, h, "no validator served this block, so it and the %d after it are unchecked", c.chain.last()-h)
			return nil
		}
		c.checkTold(b)
		if b.Block != nil {
			c.checkBody(b)
			orders.apply(b)
			money.apply(b, orders.book)
			money.checkDrops(b, orders.reported)
			c.Fills += len(b.fills)
		}
		money.compare(h)
	}
	money.finish()
	return nil
}

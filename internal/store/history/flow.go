package history

import (
	"cmp"
	"context"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A flow is what one account has moved, traded and paid in funding over some blocks.
type flow struct {
	inflow, volume wide.Int
	funding        FundingTotals
}

func (f flow) plus(more flow) flow {
	return flow{f.inflow.Add(more.inflow), f.volume.Add(more.volume), f.funding.plus(more.funding)}
}

func (f flow) isZero() bool {
	return f.inflow == wide.Zero && f.volume == wide.Zero && len(f.funding) == 0
}

// Append encodes f. Nothing may follow it.
func (f *flow) Append(b []byte) []byte { return f.funding.append(f.volume.Append(f.inflow.Append(b))) }

// Read decodes f from all that is left.
func (f *flow) Read(r *wire.Reader) {
	f.inflow, f.volume = wide.Read(r), wide.Read(r)
	f.funding = readFundingTotals(r)
}

func addFlow(flows map[unit.Address]flow, account unit.Address, f flow) {
	flows[account] = flows[account].plus(f)
}

// addOpeningBalances adds what genesis gave each account.
func (s *sampler) addOpeningBalances(flows map[unit.Address]flow) {
	for _, opening := range s.index.genesis.Accounts {
		addFlow(flows, opening.Address, flow{inflow: wide.Of(opening.Collateral)})
	}
}

// addFlowsOf adds those of one block. It reports false if the archive lacks the block.
func (s *sampler) addFlowsOf(ctx context.Context, h unit.Height, flows map[unit.Address]flow) (found bool, err error) {
	b, err := s.index.Block(ctx, h)
	if notKept(err) || (err == nil && !b.Detailed()) {
		return false, nil
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return false, err
	}
	for i := range b.record.Fills {
		f := &b.record.Fills[i]
		traded := flow{volume: wide.Product(f.Size, margin.LotValue(&s.index.markets()[f.Market], f.Price))}
		addFlow(flows, f.Maker.Account, traded)
		addFlow(flows, f.Taker.Account, traded)
	}
	for _, t := range b.Transfers() {
		addFlow(flows, t.To, flow{inflow: wide.Of(t.Amount)})
		addFlow(flows, t.From, flow{inflow: wide.Of(-t.Amount)})
	}
	for i := range b.notes.Holders {
		holder := &b.notes.Holders[i]
		addFlow(flows, holder.Account, flow{funding: paymentOf(holder, b.notes.Funding)})
	}
	delete(flows, unit.Address{}) // the other end of deposits and withdrawals
	return true, nil
}

package history

// The ledger forgets what an account has paid in funding once the account is emptied, or anyone could fill
// it for nothing. So the sampler adds up the payments too, and stores the totals with each sample.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FundingTotals is what an account has paid in each market. A total is negative if it has received more.
type FundingTotals map[unit.Market]unit.Micros

// plus changes neither of the two, and may return one of them.
func (t FundingTotals) plus(more FundingTotals) FundingTotals {
	if len(t) == 0 {
		return more
	}
	if len(more) == 0 {
		return t
	}
	sum := maps.Clone(t)
	for market, amount := range more {
		sum[market] = wide.Of(sum[market]).Add(wide.Of(amount)).Micros()
	}
	return sum
}

// paymentOf is one holder's part in a payment of funding.
func paymentOf(holder *ledger.Holder, paid []ledger.FundingPaid) FundingTotals {
	payment := FundingTotals{}
	for _, h := range holder.Holdings {
		payment[h.Market] = wide.Product(h.Size, paid[h.Market].PerLot).Micros()
	}
	return payment
}

// lastFundingDue is when the last payment of funding that a ledger has made fell due.
func lastFundingDue(state *ledger.State) unit.Time {
	return state.Market(0).NextFunding - state.Genesis().Rules.FundingInterval
}

// FundingOfAllTime gives an account's totals from genesis up to a ledger. It reports false
// if this node has missed a payment, or is not at that ledger's last one. It never waits.
func (x *Index) FundingOfAllTime(account unit.Address, upTo *ledger.State) (FundingTotals, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.isUnavailable() {
		return nil, false
	}
	s := x.values
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.state == nil || s.missedFunding || lastFundingDue(s.state) != lastFundingDue(upTo) {
		return nil, false
	}
	stored, err := s.storedFunding(account)
	return stored.plus(s.flows[account].funding), err == nil
}

func fundingKey(account unit.Address) []byte { return append(metaKey("funding/"), account[:]...) }

// storedFunding gives an account's totals as of the last sample.
func (s *sampler) storedFunding(account unit.Address) (FundingTotals, error) {
	value, err := s.index.get(fundingKey(account))
	if err != nil {
		return nil, err
	}
	totals, r := FundingTotals{}, wire.NewReader(value)
	for len(r.Rest()) > 0 && r.Err() == nil {
		market := wire.Uint[unit.Market](r)
		totals[market] = wire.Int[unit.Micros](r)
	}
	if r.Close() != nil {
		return nil, fmt.Errorf("%w: a total of funding is %w", errUnfit, r.Err())
	}
	return totals, nil
}

// putFunding adds to a sample's batch the totals that have changed since the last sample.
func (s *sampler) putFunding(b *kv.Batch, flows map[unit.Address]flow) error {
	for account, f := range flows {
		if len(f.funding) == 0 {
			continue
		}
		stored, err := s.storedFunding(account)
		if err != nil {
			return err
		}
		totals := stored.plus(f.funding)
		var value []byte
		for _, market := range slices.Sorted(maps.Keys(totals)) {
			value = wire.AppendInt(wire.AppendUint(value, market), totals[market])
		}
		if err := b.Set(fundingKey(account), value, nil); err != nil {
			return err
		}
	}
	return nil
}

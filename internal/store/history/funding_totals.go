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

func (t FundingTotals) append(b []byte) []byte {
	for _, market := range slices.Sorted(maps.Keys(t)) {
		b = wire.AppendInt(wire.AppendUint(b, market), t[market])
	}
	return b
}

// readFundingTotals reads to the end.
func readFundingTotals(r *wire.Reader) FundingTotals {
	totals := FundingTotals{}
	for len(r.Rest()) > 0 && r.Err() == nil {
		market := wire.Uint[unit.Market](r)
		totals[market] = wire.Int[unit.Micros](r)
	}
	return totals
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
// if this node may lack a payment, or is not at that ledger's last one. It never waits.
func (x *Index) FundingOfAllTime(account unit.Address, upTo *ledger.State) (FundingTotals, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.isUnavailable() {
		return nil, false
	}
	s := x.values
	s.mu.RLock()
	defer s.mu.RUnlock()
	missesPayment := s.missedFunding && slices.ContainsFunc(s.absences, absence.isOpen)
	if s.state == nil || missesPayment || s.state.IsCallingRoll() || lastFundingDue(s.state) != lastFundingDue(upTo) {
		return nil, false
	}
	totals, err := s.storedFunding(account)
	for i := 0; i < len(s.absences) && err == nil; i++ {
		var correction flow
		correction, _, err = s.correction(i, account)
		if !s.absences[i].isOpen() {
			totals = totals.plus(correction.funding)
		}
	}
	return totals.plus(s.flows[account].funding), err == nil
}

func fundingKey(account unit.Address) []byte { return append(metaKey("funding/"), account[:]...) }

// storedFunding gives an account's totals as of the last sample.
func (s *sampler) storedFunding(account unit.Address) (FundingTotals, error) {
	value, err := s.index.get(fundingKey(account))
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(value)
	totals := readFundingTotals(r)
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
		if err := b.Set(fundingKey(account), stored.plus(f.funding).append(nil), nil); err != nil {
			return err
		}
	}
	return nil
}

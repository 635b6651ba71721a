package api

import (
	"context"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxFilterAccounts bounds the accounts that one call may follow.
const maxFilterAccounts = 1 << 16

// filter picks a subscriber's part of a block. Its work follows the smaller of
// the filter and the block, so one account's stream costs next to nothing.
type filter struct {
	accounts map[unit.Address]bool // empty means all
	markets  map[unit.Market]bool  // likewise
	// complete adds, for an account with no statement, those on either side of
	// where it would be. Statements are sorted, so these prove that it has none.
	complete bool
}

func (x *exchange) parseFilter(ctx context.Context, accounts, markets []string) (filter, error) {
	if len(accounts) > maxFilterAccounts || len(markets) > genesis.MaxMarkets {
		return filter{}, refusal.Errorf(refusal.TooLarge, "a filter may name %d accounts and %d markets", maxFilterAccounts, genesis.MaxMarkets)
	}
	f := filter{accounts: make(map[unit.Address]bool, len(accounts)), markets: map[unit.Market]bool{}}
	for _, text := range accounts {
		account, err := parseAddress(text)
		if err != nil {
			return filter{}, err
		}
		f.accounts[account] = true
	}
	for _, name := range markets {
		market, err := x.parseMarket(ctx, name)
		if err != nil {
			return filter{}, err
		}
		f.markets[market] = true
	}
	return f, nil
}

func parseAddress(text string) (unit.Address, error) {
	address, err := unit.ParseAddress(text)
	if err != nil {
		return address, refusal.Errorf(refusal.BadRequest, "%v", err)
	}
	return address, nil
}

// parseMarket denies a market only at a confirmed height, since a node that is behind may lack the decree that lists it.
func (x *exchange) parseMarket(ctx context.Context, name string) (unit.Market, error) {
	if market, ok := x.terms().MarketNamed(name); ok {
		return market, nil
	}
	if err := x.confirmLedger(ctx); err != nil {
		return 0, err
	}
	market, ok := x.terms().MarketNamed(name)
	if !ok {
		return 0, refusal.Errorf(refusal.UnknownMarket, "no market is named %.50q; GetMarkets lists them", name)
	}
	return market, nil
}

func (f filter) wantsAccount(a unit.Address) bool { return len(f.accounts) == 0 || f.accounts[a] }
func (f filter) wantsMarket(m unit.Market) bool   { return len(f.markets) == 0 || f.markets[m] }

// narrow reports whether looking up each account beats looking at n items.
func (f filter) narrow(n int) bool { return len(f.accounts) > 0 && len(f.accounts) < n/4 }

// fills lists the sequences that match, from a first on, and at most limit of them.
func (f filter) fills(r *archive.Record, first uint32, limit int) (sequences []uint32) {
	if !f.narrow(len(r.Fills)) {
		for i := int(first); i < len(r.Fills) && len(sequences) < limit; i++ {
			fill := &r.Fills[i]
			if f.wantsMarket(fill.Market) && (f.wantsAccount(fill.Maker.Account) || f.wantsAccount(fill.Taker.Account)) {
				sequences = append(sequences, uint32(i))
			}
		}
		return sequences
	}
	for account := range f.accounts {
		enough := len(sequences) + limit
		for sequence := range r.FillsFrom(account, first) {
			if len(sequences) == enough {
				break
			}
			if f.wantsMarket(r.Fills[sequence].Market) {
				sequences = append(sequences, sequence)
			}
		}
	}
	slices.Sort(sequences)
	sequences = slices.Compact(sequences)
	return sequences[:min(len(sequences), limit)]
}

// statements lists the indexes of those that match and reach the sequence first. A fence goes with the outcome after it.
func (f filter) statements(all *block.Listing, first uint32) (indexes []int) {
	add := func(i int) {
		if i >= 0 && i < all.Len() && (all.Reach(i) > first || all.Reach(i) == first && all.First(i) == first) {
			indexes = append(indexes, i)
		}
	}
	if len(f.accounts) == 0 || (!f.complete && !f.narrow(all.Len())) {
		for i := range all.Len() {
			if f.wantsAccount(all.Account(i)) {
				add(i)
			}
		}
		return indexes
	}
	for account := range f.accounts {
		i, found := all.Find(account)
		if found || f.complete {
			add(i)
		}
		if !found && f.complete {
			add(i - 1)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// depth lists the sequences of the changes that match, from a first on, and at most limit of them.
func (f filter) depth(all []block.Level, first uint32, limit int) (sequences []uint32) {
	for rest := all[min(first, uint32(len(all))):]; len(rest) > 0 && len(sequences) < limit; {
		market, start := rest[0].Market, len(all)-len(rest)
		count := sort.Search(len(rest), func(i int) bool { return rest[i].Market != market })
		if f.wantsMarket(market) {
			for i := range min(count, limit-len(sequences)) {
				sequences = append(sequences, uint32(start+i))
			}
		}
		rest = rest[count:]
	}
	return sequences
}

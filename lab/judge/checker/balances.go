package checker

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The model conserves money by construction. What shows that the ledger does is that
// the balances which validators serve are the model's, to the micro.

// readBalances loads what validators served. A run that failed may have none.
func (l *accounts) readBalances() error {
	served, accountsErr := record.ReadAccounts(l.Dir)
	markets, marketsErr := record.ReadMarkets(l.Dir)
	for _, err := range []error{accountsErr, marketsErr} {
		if errors.Is(err, fs.ErrNotExist) {
			l.note("some balances are unchecked: %v", err)
		} else if err != nil {
			return err
		}
	}
	l.servedMarkets, l.servedAccounts = markets, map[unit.Height][]*halyardv1.GetAccountResponse{}
	for _, a := range append(served, l.sampledAccounts...) {
		h := unit.Height(a.GetHeight())
		l.servedAccounts[h] = append(l.servedAccounts[h], a)
	}
	return nil
}

// compare holds the answers that name height h against the model, which has just reached it.
func (l *accounts) compare(h unit.Height) {
	for _, served := range l.servedAccounts[h] {
		l.compareAccount(h, served)
	}
	delete(l.servedAccounts, h)
	if l.servedMarkets.GetHeight() == uint64(h) {
		l.compareMarkets(h, l.servedMarkets)
		l.servedMarkets = nil
	}
}

func (l *accounts) compareAccount(h unit.Height, served *halyardv1.GetAccountResponse) {
	address, _ := unit.ParseAddress(served.Account) // a bad one has no balance in the model
	a := l.account(address)
	l.checkAnswer(h, a, served)
	l.compareHoldings(h, a, served)
	equity := l.totalEquity(a)
	l.expect(Conserved, is(served.Equity, equity) && is(served.Balance, a.balance), h,
		"%v is served with equity %s and cash %s, but its history gives %v and %v", address, served.Equity, served.Balance, equity, a.balance)
	l.expect(Collateral, is(served.Collateral, l.collateral(a)), h,
		"%v is served with collateral of %s, but its pools hold %v", address, served.Collateral, l.collateral(a))
	got, want := map[string]string{}, map[string]string{}
	for _, p := range served.Positions {
		if p.Size != "0" { // or else it is only a setting
			got[p.Market] = p.Size
		}
	}
	for i := range l.markets {
		if m, held := &l.markets[i], a.held(unit.Market(i)); held != 0 {
			want[m.Name] = m.FormatSize(held)
		}
	}
	l.expect(Conserved, maps.Equal(got, want), h, "%v is served with positions %v, but its history gives %v", address, got, want)
}

func (l *accounts) compareMarkets(h unit.Height, served *halyardv1.GetMarketsResponse) {
	var equity unit.Micros
	longs, shorts := make([]unit.Lots, len(l.markets)), make([]unit.Lots, len(l.markets))
	for _, a := range l.all {
		equity += l.standing(a).equity
		for _, p := range a.positions {
			longs[p.market] += max(0, p.size)
			shorts[p.market] += max(0, -p.size)
		}
	}
	l.expect(Conserved, is(served.InsuranceFund, l.insurance) && is(served.Treasury, l.treasury) && is(served.Custody, l.custody) &&
		equity+l.insurance+l.treasury+l.apart == l.custody, h,
		"insurance %s, treasury %s and custody %s are served, but the history gives %v, %v and %v, and equity of %v",
		served.InsuranceFund, served.Treasury, served.Custody, l.insurance, l.treasury, l.custody, equity)
	l.expect(Conserved, is(cmp.Or(served.Held, "0"), l.apart), h, "%s is served as held apart, but the history gives %v", served.Held, l.apart)
	if !l.expect(Conserved, len(served.Markets) == l.listed, h, "%d markets are served", len(served.Markets)) {
		return
	}
	for i, s := range served.Markets {
		m := &l.markets[i]
		l.expect(Conserved, longs[i] == shorts[i] && s.OpenInterest == m.FormatSize(longs[i]), h,
			"%s is served with open interest %s, and has %d lots long and %d short", m.Name, s.OpenInterest, longs[i], shorts[i])
		l.expect(Index, s.IndexPrice == m.FormatPrice(m.index) && s.Stale == m.stale, h,
			"%s is served with index %s (stale: %v), but the reports give %s (%v)", m.Name, s.IndexPrice, s.Stale, m.FormatPrice(m.index), m.stale)
	}
}

// finish objects to answers of heights that the chain never reached.
func (l *accounts) finish() {
	if w := &l.waits; len(w.closed) > 0 {
		l.measured("%d pools were closed by force, wholly or in part. At most %d were due at once, and none for longer than %v",
			len(w.closed), w.most, w.longest.Duration())
	}
	if t := &l.toll; len(t.winners) > 0 {
		l.measured("%d winners were deleveraged, with haircuts of %v", len(t.winners), t.haircuts)
	}
	if l.takeovers > 0 {
		l.measured("the backstop took positions over in %d fills, and worked them off in %d", l.takeovers, l.workedOff)
	}
	for h, served := range l.servedAccounts {
		l.broke(Conserved, h, "%d accounts are served at a height that has no block", len(served))
	}
	if l.servedMarkets != nil {
		l.broke(Conserved, unit.Height(l.servedMarkets.Height), "the markets are served at a height that has no block")
	}
}

func is(served string, amount unit.Micros) bool {
	parsed, err := unit.ParseMicros(served)
	return err == nil && parsed == amount
}

package checker

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// checkAnswer holds one answer of GetAccount, from during the load or after it, against the promises
// that a trader can see there. The model has just reached the answer's height.
func (l *accounts) checkAnswer(h unit.Height, a *account, served *halyardv1.GetAccountResponse) {
	collateral, err := unit.ParseMicros(served.Collateral)
	l.expect(Collateral, err == nil && collateral >= 0, h,
		"%v is served with collateral of %s", a.address, served.Collateral)
	if a.balance < 0 {
		l.Effects[CashNegative]++
	}

	// Nothing in the model takes money from an account with no position, except its own actions.
	if !l.hasPosition(a) {
		equity, err := unit.ParseMicros(served.Equity)
		l.expect(NoIdleLoss, err == nil && equity >= a.balance, h,
			"%v has no position and is served with equity of %s, but its own actions leave it %v", a.address,
			served.Equity, a.balance)
	}
	if len(a.isolated) > 0 {
		l.checkPools(h, a, served)
	}
	l.checkKeysAndSettings(h, a, served)
}

func (l *accounts) hasPosition(a *account) bool {
	for m := range unit.Market(len(l.markets)) {
		if a.held(m) != 0 {
			return true
		}
	}
	return false
}

// checkPools checks that the cross pool has borne none of an isolated position's losses.
func (l *accounts) checkPools(h unit.Height, a *account, served *halyardv1.GetAccountResponse) {
	cross := l.standing(a).equity
	l.expect(Isolated, is(served.CrossEquity, cross), h,
		"%v is served with cross equity of %s, but it has %v unless it bore an isolated loss",
		a.address, served.CrossEquity, cross)
	for _, p := range served.Positions {
		m := slices.IndexFunc(l.markets, func(m market) bool { return m.Name == p.Market })
		if pool := a.isolated[unit.Market(m)]; pool != nil && p.Isolated {
			l.expect(Isolated, is(p.Margin, pool.balance), h,
				"%v is served with margin of %s in %s, but its history gives %v",
				a.address, p.Margin, p.Market, pool.balance)
		}
	}
}

func (l *accounts) checkKeysAndSettings(h unit.Height, a *account, served *halyardv1.GetAccountResponse) {
	keysPromise, settingsPromise := Keys, Isolated
	if a.wasDust {
		keysPromise, settingsPromise = Dust, Dust
	}

	gotKeys, wantKeys := map[string]unit.Time{}, map[string]unit.Time{}
	for _, key := range served.Keys {
		if until := unit.Time(key.Until); until > l.time {
			gotKeys[key.Address] = until
		}
	}
	for address, g := range a.keys {
		if g.until > l.time {
			wantKeys[address.String()] = g.until
		}
	}
	if len(gotKeys)+len(wantKeys) > 0 || a.wasDust {
		l.expect(keysPromise, maps.Equal(gotKeys, wantKeys), h,
			"%v is served with the keys %v, but its history gives %v",
			a.address, gotKeys, wantKeys)
	}

	gotIsolated, wantIsolated := map[string]bool{}, map[string]bool{}
	for _, p := range served.Positions {
		if p.Isolated {
			gotIsolated[p.Market] = true
		}
	}
	for m, s := range a.settings {
		if s.isolated {
			wantIsolated[l.markets[m].Name] = true
		}
	}
	if len(gotIsolated)+len(wantIsolated) > 0 {
		l.expect(settingsPromise, maps.Equal(gotIsolated, wantIsolated), h,
			"%v is served as isolated in %v, but its history gives %v",
			a.address, gotIsolated, wantIsolated)
	}
}

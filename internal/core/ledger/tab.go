package ledger

// A busy block earns a little for each of a thousand builders and referrers. To rewrite all their records would cost
// more than its fills do. So earnings are added to one flat record, the tab, which is posted to theirs once a minute.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	addressBytes = len(unit.Address{})
	tabRowBytes  = addressBytes + 8 + 8
	// maxTabRows bounds what each block hashes and saves. A longer tab is posted at once.
	maxTabRows = 2048
	postEvery  = 60 * unit.Second
)

// earnings are one account's.
type earnings struct {
	account               unit.Address
	asBuilder, asReferrer unit.Micros
}

// A tab is rows of earnings, in the order of their accounts. Each of those accounts exists.
type tab []byte

// tabIn must not be changed.
func tabIn(r registry) tab {
	e, _ := r.Get(tabSection.key())
	return tab(e)
}

func (t tab) rows() int { return len(t) / tabRowBytes }

func (t tab) row(i int) earnings {
	row := t[i*tabRowBytes:]
	amount := func(at int) unit.Micros { return unit.Micros(binary.BigEndian.Uint64(row[at:])) }
	return earnings{unit.Address(row), amount(addressBytes), amount(addressBytes + 8)}
}

func (t tab) with(e earnings) tab {
	t = append(t, e.account[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(t, uint64(e.asBuilder)), uint64(e.asReferrer))
}

// search gives the row that an account has, or would have.
func (t tab) search(account unit.Address) (i int, found bool) {
	return sort.Find(t.rows(), func(i int) int { return bytes.Compare(account[:], t[i*tabRowBytes:][:addressBytes]) })
}

func (t tab) has(account unit.Address) bool {
	_, found := t.search(account)
	return found
}

// earnedBy is an account's record with its row of the tab added. It is for reading, and must not be saved.
func earnedBy(r registry, account unit.Address) *affiliate {
	a, t := affiliateAt(r, account), tabIn(r)
	if i, found := t.search(account); found {
		a.add(t.row(i))
	}
	return a
}

func (a *affiliate) add(e earnings) {
	a.asBuilder, a.asReferrer = a.asBuilder.Add(wide.Of(e.asBuilder)), a.asReferrer.Add(wide.Of(e.asReferrer))
}

// addToTab takes a block's earnings, one for each account. They are within custody, so no row can overflow before it is posted.
func (d *Draft) addToTab(all []earnings) {
	slices.SortFunc(all, func(a, b earnings) int { return bytes.Compare(a.account[:], b.account[:]) })
	old, isDue := tabIn(d.registry), d.enters(postEvery)
	next := make(tab, 0, len(old)+len(all)*tabRowBytes)
	for _, e := range all {
		i, found := old.search(e.account)
		if next, old = append(next, old[:i*tabRowBytes]...), old[i*tabRowBytes:]; found {
			before := old.row(0)
			e.asBuilder, e.asReferrer, old = e.asBuilder+before.asBuilder, e.asReferrer+before.asReferrer, old[tabRowBytes:]
		}
		next, isDue = next.with(e), isDue || e.asBuilder+e.asReferrer > genesis.MaxMoney
	}
	if len(all) > 0 {
		next = append(next, old...)
		d.registry.Set(tabSection.key(), entry(next))
	}
	if isDue || next.rows() > maxTabRows {
		d.postTab()
	}
}

// postTab moves all that is on the tab to the accounts' own records.
func (d *Draft) postTab() {
	t := tabIn(d.registry)
	for i := range t.rows() {
		e := t.row(i)
		a := affiliateAt(d.registry, e.account)
		a.add(e)
		d.saveAffiliate(e.account, a)
	}
	if len(t) > 0 {
		d.registry.Delete(tabSection.key())
	}
}

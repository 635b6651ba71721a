package charter

// This file has the clauses that list, change and settle markets. They name markets as people do,
// so that an operator who is offline sees which one a decree is about.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const maxNameBytes = 48

// liveMarket finds a market that has not been settled.
func liveMarket(terms *genesis.Genesis, name string) (*genesis.Market, error) {
	i, found := terms.MarketNamed(name)
	switch {
	case !found:
		return nil, fmt.Errorf("there is no market %q", name)
	case terms.Markets[i].IsSettled():
		return nil, fmt.Errorf("%s is settled", name)
	}
	return &terms.Markets[i], nil
}

// marketBefore is a copy of a market, or a blank one if the terms are not known or lack it.
func marketBefore(before *genesis.Genesis, name string) (m genesis.Market, known bool) {
	if before != nil {
		if i, found := before.MarketNamed(name); found {
			return before.Markets[i], true
		}
	}
	return m, false
}

// readByName reads a list that may name each market once.
func readByName[T any, P wire.Item[T]](r *wire.Reader, name func(*T) string) []T {
	items, seen := wire.List[T, P](r, genesis.MaxMarkets), map[string]bool{}
	for i := range items {
		if seen[name(&items[i])] {
			r.Fail("market %q is named twice", name(&items[i]))
		}
		seen[name(&items[i])] = true
	}
	return items
}

// Listings are new markets, which take the next numbers.
type Listings []Listing

// A Listing is a new market. It cannot fill until a quorum reports its price.
type Listing genesis.Market

func (ls *Listings) isEmpty() bool { return len(*ls) == 0 }

func (ls *Listings) amend(terms *genesis.Genesis) error {
	if len(terms.Markets)+len(*ls) > genesis.MaxMarkets {
		return fmt.Errorf("a network has at most %d markets, those that are settled included", genesis.MaxMarkets)
	}
	for _, l := range *ls {
		m := genesis.Market(l)
		if err := m.Check(); err != nil {
			return err
		}
		if slices.ContainsFunc(terms.Markets, func(old genesis.Market) bool { return strings.EqualFold(old.Name, m.Name) }) {
			return fmt.Errorf("there is a market %s already, and a name is never used again", m.Name)
		}
		terms.Markets = append(terms.Markets, m)
	}
	return nil
}

func (ls *Listings) describe(*genesis.Genesis) (sentences []string) {
	const text = "%s is listed at %s, with a tick of %s and a lot of %v. Its margins are %s. " +
		"Its fees are %s for makers and %s for takers, its band is %s, its cap on open interest %s, and its insurance %s a day."
	for _, l := range *ls {
		sentences = append(sentences, fmt.Sprintf(text, l.Name, show(l.Price), show(l.Tick), l.Lot, showMargins((*genesis.Market)(&l).Margins()),
			show(l.MakerFee), show(l.TakerFee), show(l.Band), show(l.OpenInterestCap), show(l.InsurancePerDay)))
	}
	return sentences
}

// Append encodes ls.
func (ls *Listings) Append(b []byte) []byte { return wire.AppendList(b, *ls) }

// Read decodes ls.
func (ls *Listings) Read(r *wire.Reader) { *ls = wire.List[Listing](r, genesis.MaxMarkets) }

// Append encodes l.
func (l *Listing) Append(b []byte) []byte {
	b = wire.AppendBytes(b, l.Name)
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, l.Tick), l.Lot), l.Price)
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, l.MakerFee), l.TakerFee), l.Band)
	b = wire.AppendInt(wire.AppendInt(b, l.OpenInterestCap), l.InsurancePerDay)
	return appendMargins(b, (*genesis.Market)(l).Margins())
}

// Read decodes l.
func (l *Listing) Read(r *wire.Reader) {
	m := genesis.Market{Name: string(r.Bytes(maxNameBytes))}
	m.Tick, m.Lot, m.Price = wire.Int[unit.Micros](r), wire.Int[unit.Decimal](r), wire.Int[unit.Micros](r)
	m.MakerFee, m.TakerFee, m.Band = wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r)
	m.OpenInterestCap, m.InsurancePerDay = wire.Int[unit.Micros](r), wire.Int[unit.Micros](r)
	*l = Listing(m.With(readMargins(r)))
}

// MarketChanges set markets' fees, bands and caps.
type MarketChanges []MarketChange

// A MarketChange sets the fields of a market that are not nil.
type MarketChange struct {
	Name            string        `json:"name"`
	MakerFee        *unit.Decimal `json:"maker_fee,omitempty"`
	TakerFee        *unit.Decimal `json:"taker_fee,omitempty"`
	Band            *unit.Decimal `json:"band,omitempty"`
	OpenInterestCap *unit.Micros  `json:"open_interest_cap,omitempty"`
	InsurancePerDay *unit.Micros  `json:"insurance_per_day,omitempty"`
}

func (c *MarketChange) settings(m *genesis.Market) settings {
	return settings{
		set("maker fee", &c.MakerFee, &m.MakerFee),
		set("taker fee", &c.TakerFee, &m.TakerFee),
		set("band", &c.Band, &m.Band),
		set("cap on open interest", &c.OpenInterestCap, &m.OpenInterestCap),
		set("insurance per day", &c.InsurancePerDay, &m.InsurancePerDay),
	}
}

// Apply sets m's fields.
func (c *MarketChange) Apply(m *genesis.Market) { c.settings(m).apply() }

func (cs *MarketChanges) isEmpty() bool { return len(*cs) == 0 }

func (cs *MarketChanges) amend(terms *genesis.Genesis) error {
	for _, c := range *cs {
		m, err := liveMarket(terms, c.Name)
		if err != nil {
			return err
		}
		if len(c.settings(m).given()) == 0 {
			return fmt.Errorf("the change of %s sets nothing", c.Name)
		}
		c.Apply(m)
		if err := m.Check(); err != nil {
			return err
		}
	}
	return nil
}

func (cs *MarketChanges) describe(before *genesis.Genesis) (sentences []string) {
	for _, c := range *cs {
		m, known := marketBefore(before, c.Name)
		sentences = append(sentences, c.settings(&m).describe(c.Name+"'s", known)...)
	}
	return sentences
}

// Append encodes cs.
func (cs *MarketChanges) Append(b []byte) []byte { return wire.AppendList(b, *cs) }

// Read decodes cs.
func (cs *MarketChanges) Read(r *wire.Reader) {
	*cs = readByName(r, func(c *MarketChange) string { return c.Name })
}

// Append encodes c.
func (c *MarketChange) Append(b []byte) []byte {
	return c.settings(new(genesis.Market)).append(wire.AppendBytes(b, c.Name))
}

// Read decodes c.
func (c *MarketChange) Read(r *wire.Reader) {
	c.Name = string(r.Bytes(maxNameBytes))
	c.settings(new(genesis.Market)).read(r)
}

// Settlements end markets for good.
type Settlements []Settlement

// A Settlement fixes a market's index at a price. Its orders are dropped, and its positions are closed at that price.
type Settlement struct {
	Name  string      `json:"name"`
	Price unit.Micros `json:"price"`
}

func (ss *Settlements) isEmpty() bool { return len(*ss) == 0 }

func (ss *Settlements) amend(terms *genesis.Genesis) error {
	for _, s := range *ss {
		m, err := liveMarket(terms, s.Name)
		if err != nil {
			return err
		}
		if s.Price < m.Tick || s.Price%m.Tick != 0 || unit.Ticks(s.Price/m.Tick) > m.MaxPrice() {
			return fmt.Errorf("%s must be settled at a multiple of %v, from that to %s", m.Name, m.Tick, m.FormatPrice(m.MaxPrice()))
		}
		m.Settlement = unit.Ticks(s.Price / m.Tick)
	}
	return nil
}

func (ss *Settlements) describe(*genesis.Genesis) (sentences []string) {
	const text = "%s is settled at %s: its orders are dropped, and its positions are closed at that price. " +
		"From the moment that the decree commits, positions in it can only be reduced."
	for _, s := range *ss {
		sentences = append(sentences, fmt.Sprintf(text, s.Name, show(s.Price)))
	}
	return sentences
}

// Append encodes ss.
func (ss *Settlements) Append(b []byte) []byte { return wire.AppendList(b, *ss) }

// Read decodes ss.
func (ss *Settlements) Read(r *wire.Reader) { *ss = wire.List[Settlement](r, genesis.MaxMarkets) }

// Append encodes s.
func (s *Settlement) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendBytes(b, s.Name), s.Price)
}

// Read decodes s.
func (s *Settlement) Read(r *wire.Reader) {
	s.Name, s.Price = string(r.Bytes(maxNameBytes)), wire.Int[unit.Micros](r)
}

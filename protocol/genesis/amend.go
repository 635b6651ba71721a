package genesis

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Amendable is a copy of g for a decree to change: see package charter. Such a copy stands for the
// terms in force wherever a *Genesis is wanted. It is the same network, and so keeps g's Hash and file.
func (g *Genesis) Amendable() *Genesis {
	amended := *g
	amended.founding = g.Founding()
	amended.Validators = slices.Clone(g.Validators)
	amended.Markets = slices.Clone(g.Markets)
	return &amended
}

// Founding is the genesis as its file has it, before any decree.
func (g *Genesis) Founding() *Genesis {
	if g.founding != nil {
		return g.founding
	}
	return g
}

// Margins are a market's, from some time on.
type Margins struct {
	From              unit.Time
	InitialMargin     unit.Decimal
	MaintenanceMargin unit.Decimal
	MinMargin         unit.Micros
	Tiers             []Tier
}

// Margins are those that m has now.
func (m *Market) Margins() Margins {
	return Margins{InitialMargin: m.InitialMargin, MaintenanceMargin: m.MaintenanceMargin, MinMargin: m.MinMargin, Tiers: m.Tiers}
}

// With is m with other margins.
func (m Market) With(margins Margins) Market {
	m.InitialMargin, m.MaintenanceMargin = margins.InitialMargin, margins.MaintenanceMargin
	m.MinMargin, m.Tiers = margins.MinMargin, margins.Tiers
	return m
}

// AsOf is m with the last of its Scheduled margins that have begun by a time. Only those that come after them stay Scheduled.
func (m Market) AsOf(now unit.Time) Market {
	for i, margins := range slices.Backward(m.Scheduled) {
		if margins.From <= now {
			m.Scheduled = m.Scheduled[i+1:]
			return m.With(margins)
		}
	}
	return m
}

// AsOf is g with the margins of that time.
func (g *Genesis) AsOf(now unit.Time) *Genesis {
	if next := g.NextMargins(); next == 0 || next > now {
		return g
	}
	then := g.Amendable()
	for i := range then.Markets {
		then.Markets[i] = then.Markets[i].AsOf(now)
	}
	return then
}

// NextMargins is the first time for which any market has Scheduled margins, or 0.
func (g *Genesis) NextMargins() (next unit.Time) {
	for i := range g.Markets {
		for _, margins := range g.Markets[i].Scheduled {
			if next == 0 || margins.From < next {
				next = margins.From
			}
		}
	}
	return next
}

// Exceed reports whether ms ask more than others of any part of any position.
func (ms Margins) Exceed(others Margins) bool {
	for _, step := range slices.Concat([]Tier{{}}, ms.Tiers, others.Tiers) {
		own, other := ms.above(step.Above), others.above(step.Above)
		if own.InitialMargin > other.InitialMargin || own.MaintenanceMargin > other.MaintenanceMargin {
			return true
		}
	}
	return ms.MinMargin > others.MinMargin
}

// above gives the margins of the part of a position that is just above a value.
func (ms Margins) above(value unit.Micros) Tier {
	for _, tier := range slices.Backward(ms.Tiers) {
		if tier.Above <= value {
			return tier
		}
	}
	return Tier{InitialMargin: ms.InitialMargin, MaintenanceMargin: ms.MaintenanceMargin}
}

// IsSettled reports whether a decree has ended trading in m.
func (m *Market) IsSettled() bool { return m.Settlement != 0 }

// NoticeOfMargins is the least time between the block that commits higher margins and their beginning.
func (r *Rules) NoticeOfMargins() unit.Time { return cmp.Or(r.MarginNotice, 24*hour) }

// Check reports the first thing wrong with a market. Its error wraps ErrInvalid, as do the next two.
func (m *Market) Check() error { return check(m.validate) }

// Check reports the first thing wrong with the rules.
func (r *Rules) Check() error { return check(r.validate) }

// Check reports the first thing wrong with the custodians.
func (cs *Custodians) Check() error { return check(cs.validate) }

func check(validate func(*checker)) error {
	c := new(checker)
	validate(c)
	return c.err
}

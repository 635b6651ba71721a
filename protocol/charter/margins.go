package charter

// Higher margins can liquidate people, so they need a day's notice. A charter that waited so long would hold up
// every other decree. So the charter begins as usual, and only schedules the margins for a time that the decree names.

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// MarginChanges set markets' margins.
type MarginChanges []MarginChange

// A MarginChange replaces all of a market's margins. From its time on, it overrides what earlier decrees have scheduled.
type MarginChange struct {
	Name              string         `json:"name"`
	From              time.Time      `json:"from,omitzero"` // or else with the charter
	InitialMargin     unit.Decimal   `json:"initial_margin"`
	MaintenanceMargin unit.Decimal   `json:"maintenance_margin"`
	MinMargin         unit.Micros    `json:"min_margin"`
	Tiers             []genesis.Tier `json:"tiers,omitempty"`
}

// ChangeMargins gives a market those margins.
func ChangeMargins(name string, ms genesis.Margins) MarginChange {
	c := MarginChange{Name: name, InitialMargin: ms.InitialMargin, MaintenanceMargin: ms.MaintenanceMargin, MinMargin: ms.MinMargin, Tiers: ms.Tiers}
	if ms.From != 0 {
		c.From = ms.From.Clock()
	}
	return c
}

func (c *MarginChange) margins() genesis.Margins {
	ms := genesis.Margins{InitialMargin: c.InitialMargin, MaintenanceMargin: c.MaintenanceMargin, MinMargin: c.MinMargin, Tiers: c.Tiers}
	if !c.From.IsZero() {
		ms.From = unit.TimeOf(c.From)
	}
	return ms
}

// Raises reports whether c, in a decree that commits now, asks more than any margins that its market may have before c begins.
// Scheduled margins that c overrides in time never apply, so nobody can have relied on them. Protocol 2 counts those too.
func (c *MarginChange) Raises(h History, now unit.Time) bool {
	m, found := marketBefore(h.Newest(), c.Name)
	if !found {
		return false
	}
	m = m.AsOf(now)
	rules, asked := &h.Newest().Rules, c.margins()
	// Withdrawn margins hold up others if their time comes before the charter: see MarginsTime. So leave room for blocks at half their pace.
	begins := max(asked.From, now+2*unit.Time(NoticeOf(rules))*rules.BlockInterval)
	return asked.Exceed(m.Margins()) || slices.ContainsFunc(m.Scheduled, func(scheduled genesis.Margins) bool {
		mayApply := scheduled.From < begins || h.Protocol(h.Last()) < genesis.Protocol3
		return mayApply && asked.Exceed(scheduled)
	})
}

// MarginsTime is the time whose margins the markets have now, under charter n, if they have had those of an earlier time.
//
// Margins begin by time, and the charter that overrides them by height, which a halt can put off without limit. From protocol 3
// this time therefore stops short of any margins that a pending charter overrides. It is one for all markets, as the ledger keeps one.
func (h History) MarginsTime(n Number, had, now unit.Time) unit.Time {
	if n == h.Last() || h.Protocol(n) < genesis.Protocol3 {
		return now
	}
	for i, m := range h.Terms(n).Markets {
		for _, ms := range m.Scheduled {
			isSame := func(kept genesis.Margins) bool { return kept.From == ms.From && !kept.Exceed(ms) && !ms.Exceed(kept) }
			if ms.From > had && !slices.ContainsFunc(h.Newest().Markets[i].Scheduled, isSame) {
				now = min(now, ms.From-1)
			}
		}
	}
	return now
}

// Withdraws reports whether c asks nowhere more than its market's present margins, and less than some that are scheduled.
func (c *MarginChange) Withdraws(terms *genesis.Genesis, now unit.Time) bool {
	m, _ := marketBefore(terms, c.Name)
	m = m.AsOf(now)
	asksMore := func(scheduled genesis.Margins) bool { return scheduled.Exceed(c.margins()) }
	return slices.ContainsFunc(m.Scheduled, asksMore) && !c.margins().Exceed(m.Margins())
}

// timeLayout is RFC 3339.
const timeLayout = "2006-01-02T15:04:05Z07:00"

// checkNotice is for a decree that commits now.
func (cs MarginChanges) checkNotice(h History, now unit.Time) error {
	notice := h.Newest().Rules.NoticeOfMargins()
	for _, c := range cs {
		if earliest := now + notice; c.margins().From < earliest && c.Raises(h, now) {
			const text = "%s's margins rise, which needs %v of notice: they cannot begin before %s"
			return fmt.Errorf(text, c.Name, notice.Duration(), earliest.Clock().Format(timeLayout))
		}
	}
	return nil
}

func (cs *MarginChanges) isEmpty() bool { return len(*cs) == 0 }

func (cs *MarginChanges) amend(terms *genesis.Genesis) error {
	for _, c := range *cs {
		m, err := liveMarket(terms, c.Name)
		if err != nil {
			return err
		}
		ms := c.margins()
		changed := m.With(ms)
		if err := changed.Check(); err != nil {
			return err
		}
		kept := slices.DeleteFunc(slices.Clone(m.Scheduled), func(old genesis.Margins) bool { return old.From >= ms.From })
		if m.Scheduled = append(kept, ms); ms.From == 0 {
			*m = m.AsOf(0)
		}
	}
	return nil
}

func (cs *MarginChanges) describe(before *genesis.Genesis) (sentences []string) {
	for _, c := range *cs {
		sentence := fmt.Sprintf("%s's margins become %s", c.Name, showMargins(c.margins()))
		if !c.From.IsZero() {
			sentence += ", from " + c.From.Format(timeLayout)
		}
		if m, known := marketBefore(before, c.Name); known {
			m = m.AsOf(unit.MaxID.Time())
			sentence += ". They were last set to " + showMargins(m.Margins())
		}
		sentences = append(sentences, sentence+".")
	}
	return sentences
}

func showMargins(ms genesis.Margins) string {
	text := fmt.Sprintf("%s initial and %s maintenance (at least %s)", show(ms.InitialMargin), show(ms.MaintenanceMargin), show(ms.MinMargin))
	for _, tier := range ms.Tiers {
		text += fmt.Sprintf(", %s and %s above %s", show(tier.InitialMargin), show(tier.MaintenanceMargin), show(tier.Above))
	}
	return text
}

// Append encodes cs.
func (cs *MarginChanges) Append(b []byte) []byte { return wire.AppendList(b, *cs) }

// Read decodes cs.
func (cs *MarginChanges) Read(r *wire.Reader) {
	*cs = readByName(r, func(c *MarginChange) string { return c.Name })
}

// Append encodes c.
func (c *MarginChange) Append(b []byte) []byte {
	ms := c.margins()
	return appendMargins(wire.AppendInt(wire.AppendBytes(b, c.Name), ms.From), ms)
}

// Read decodes c.
func (c *MarginChange) Read(r *wire.Reader) {
	name, from := string(r.Bytes(maxNameBytes)), wire.Int[unit.Time](r)
	if from < 0 || from > unit.MaxID.Time() {
		r.Fail("the time of %q's margins is out of range", name)
	}
	ms := readMargins(r)
	ms.From = from
	*c = ChangeMargins(name, ms)
}

// appendMargins leaves out their time.
func appendMargins(b []byte, ms genesis.Margins) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, ms.InitialMargin), ms.MaintenanceMargin), ms.MinMargin)
	b = wire.AppendUint(b, uint64(len(ms.Tiers)))
	for _, tier := range ms.Tiers {
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, tier.Above), tier.InitialMargin), tier.MaintenanceMargin)
	}
	return b
}

func readMargins(r *wire.Reader) (ms genesis.Margins) {
	ms.InitialMargin, ms.MaintenanceMargin, ms.MinMargin = wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r), wire.Int[unit.Micros](r)
	for range r.Count(genesis.MaxTiers) {
		tier := genesis.Tier{Above: wire.Int[unit.Micros](r)}
		tier.InitialMargin, tier.MaintenanceMargin = wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r)
		ms.Tiers = append(ms.Tiers, tier)
	}
	return ms
}

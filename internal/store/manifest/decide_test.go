package manifest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var own = Label{Format: Format, Genesis: "g", Upgrade: "u", NodeKey: "me"}

func (l Label) with(change func(*Label)) Label {
	change(&l)
	return l
}

// everyStore has each kind that a disk can show.
func everyStore() []Store {
	all := []Store{{IsBlank: true}}
	for _, label := range []Label{
		own, {}, {Format: Format},
		own.with(func(l *Label) { l.NodeKey = "another" }),
		own.with(func(l *Label) { l.NodeKey = "a third" }),
		own.with(func(l *Label) { l.Genesis = "other" }),
		own.with(func(l *Label) { l.Upgrade = "other" }),
		own.with(func(l *Label) { l.Format = FirstFormat }),
		own.with(func(l *Label) { l.Format = Format + 1 }),
	} {
		all = append(all, Store{Exists: true, Label: label}, Store{Exists: true, Label: label, IsBlank: true})
	}
	return all
}

func everyManifest() (all []Manifest) {
	for _, label := range []Label{{}, own, own.with(func(l *Label) { l.NodeKey = "another" }), {Format: FirstFormat}} {
		for damaged := range MaxDamaged + 1 {
			m := Manifest{Label: label, Copies: []Copy{{"lent", Lent}}}
			for i := range damaged {
				m.List(fmt.Sprint(i), Damaged)
			}
			moving, grafting, foreign, later := m, m, m, m
			moving.Move, grafting.Graft, foreign.IsArchiveForeign, later.Version = new(Move), "lent", true, Version+1
			all = append(all, m, moving, grafting, foreign, later)
		}
	}
	return all
}

// everyCase calls visit some 1,400,000 times.
func everyCase(visit func(Manifest, Facts)) {
	books := []Store{{IsBlank: true}, {Exists: true, Label: own}, {Exists: true, Label: Label{Format: Format + 1}}}
	for _, m := range everyManifest() {
		for _, archive := range everyStore() {
			for _, engine := range everyStore() {
				for bits := range 16 {
					f := Facts{Own: own, Event: Event(bits % 4), IsObserver: bits/4 == 1, IsAlone: bits/4 == 2, Archive: archive, Engine: engine}
					f.Archive.IsUnchecked, f.History.Exists = bits/4 == 3 && archive.Exists, bits%2 == 0
					for _, f.Book = range books {
						visit(m, f)
					}
				}
			}
		}
	}
}

// take does to a model what package datadir does to a disk. It returns the stores that the step has deleted.
func take(step Step, m *Manifest, f *Facts) (deleted []Store) {
	blank := Store{IsBlank: true}
	switch m.Copies = slices.Clone(m.Copies); step {
	case FinishMove:
		m.Move = nil
		return nil
	case SetAside:
		if m.List("new", Damaged); f.Event == Rollback {
			m.Supersede()
		}
		f.Archive, f.Engine = blank, blank
	case PutBack:
		deleted = []Store{f.Archive, f.Engine}
		newest := m.Damaged()[len(m.Damaged())-1]
		m.Copies = slices.DeleteFunc(m.Copies, func(c Copy) bool { return c == newest })
		f.Archive, f.Engine = Store{Exists: true, Label: own}, Store{Exists: true, Label: own}
	case Demote:
		m.List("demoted", Restored)
		m.Graft, m.IsArchiveForeign, f.Archive = "demoted", false, blank
	case Graft:
		m.Graft, m.IsArchiveForeign, f.Archive = "", false, Store{Exists: true, Label: own}
	}
	f.Event = Reopen
	return deleted
}

// The rules are stated here apart from the code, as what must be true of a folder on which a node runs, or that it refuses.
func TestEveryCombinationEndsInARunOrARefusalThatKeepsTheRules(t *testing.T) {
	seen := map[any]int{}
	everyCase(func(m Manifest, f Facts) {
		first, firstFacts := m, f
		must := func(holds bool, rule string) {
			if !holds {
				t.Fatalf("%s\nfrom %+v\nand %+v", rule, first, firstFacts)
			}
		}
		labels := []Label{m.Label, f.Archive.Label, f.Engine.Label, f.Book.Label}
		isUnusable := m.Version > Version || slices.ContainsFunc(labels, func(l Label) bool { return l.Format != 0 && l.Format != Format }) ||
			slices.ContainsFunc(labels[1:3], func(l Label) bool { return l.Genesis == "other" || l.Upgrade == "other" }) ||
			f.Archive.Exists && !slices.ContainsFunc(labels, func(l Label) bool { return l.Format != 0 })
		mayNotBeReplaced := f.Event == Damage && (f.IsAlone || len(m.Damaged()) == MaxDamaged)
		var steps []Step
		for {
			plan, err := Decide(&m, f)
			if err != nil {
				seen[errors.Unwrap(err)]++
				must(isUnusable || mayNotBeReplaced, "sound data is refused")
				must(!slices.ContainsFunc(steps, func(s Step) bool { return s != FinishMove }), "data is changed and then refused")
				return
			}
			if seen[plan.Step]++; plan.Step == Run {
				for _, verdict := range plan.Verdicts {
					seen[verdict]++
				}
				must((plan.Verdicts[Archive] == Open) == f.Archive.Exists, "an archive that is there is not opened, or the other way round")
				must((plan.Verdicts[Archive] == Rebuild) == (!f.Archive.Exists && !f.Engine.IsBlank), "an archive is rebuilt from no block")
				must((plan.Verdicts[Engine] == "") == f.IsObserver, "only a validator has an engine")
				break
			}
			steps = append(steps, plan.Step)
			must(len(steps) <= 4, "the steps do not end")
			for _, deleted := range take(plan.Step, &m, &f) {
				must(deleted.IsBlank, "a block is deleted")
			}
		}
		must(!isUnusable && !mayNotBeReplaced, "it runs on data that it must refuse")
		must(m.Move == nil && m.Graft == "", "it runs before a restore is finished")
		must(slices.Contains(steps, SetAside) == (firstFacts.Event >= Damage), "only damage or a rollback sets data aside, and always does")
		must(!slices.Contains(steps, PutBack) || firstFacts.Event == Start, "damaged data is tried again within one process")
		if len(first.Damaged()) > 0 && firstFacts.Event == Start {
			must(!f.Archive.IsBlank || !f.Engine.IsBlank, "it starts with no block, and does not try what it has set aside")
		}
		if !f.Archive.IsBlank {
			companion := f.Engine.Exists && f.Engine.NodeKey == f.Archive.NodeKey
			if f.IsObserver {
				companion = m.NodeKey == f.Archive.NodeKey
			}
			must(!f.Archive.IsUnchecked && !m.IsArchiveForeign && (f.Archive.NodeKey == own.NodeKey || companion), "it runs on another node's archive")
		}
		isOrdinary := firstFacts.Event < Damage && first.Move == nil && first.Graft == "" && !first.IsArchiveForeign &&
			firstFacts.Archive == Store{Exists: true, Label: own}
		must(!isOrdinary || len(steps) == 0, "a node's own sound data is moved")
	})
	for _, outcome := range []any{
		Run, FinishMove, SetAside, PutBack, Demote, Graft, Open, Rebuild, Fetch, ErrOtherFormat, ErrNotMigrated, ErrOtherGenesis, ErrOtherUpgrade, ErrDamaged,
	} {
		require.Positive(t, seen[outcome], "no case gives %v", outcome)
	}
}

func TestAnyWrongByteOrCutFailsTheChecksum(t *testing.T) {
	m := Manifest{Version: Version, Label: own, Copies: []Copy{{"a", Damaged}}}
	encoded := Encode(&m)
	decoded, err := Decode[Manifest](encoded)
	require.NoError(t, err)
	require.Equal(t, m, decoded)
	for i := range encoded {
		changed := slices.Clone(encoded)
		changed[i] ^= 1
		_, changedErr := Decode[Manifest](changed)
		_, cutErr := Decode[Manifest](encoded[:i])
		require.True(t, changedErr != nil && cutErr != nil, "byte %d", i)
	}
}

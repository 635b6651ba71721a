package rota

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestStrainedValidatorsRestBeforeATurnShowsIt(t *testing.T) {
	c := sixty(t)
	makers := func(heights int) map[int]bool {
		all := map[int]bool{}
		for range heights {
			maker, _ := c.commit(allPrompt)
			all[maker] = true
		}
		return all
	}
	for _, step := range []struct {
		name             string
		strained, makers int
	}{
		{"a few are slow", 5, 55},
		{"they have recovered", 0, 60},
		{"more than may rest", 29, 39},
		{"the load is high for all", 60, 60},
	} {
		c.strained = c.network.Draw[:step.strained]
		makers(400) // Earlier rests run out.
		got := makers(120)
		if len(got) != step.makers {
			t.Errorf("%s: %d validators made blocks, want %d", step.name, len(got), step.makers)
		}
		for v := range 60 {
			if !got[v] && !slices.Contains(c.strained, v) || c.Strikes(v) > 0 || c.MustBeCareful(v) {
				t.Errorf("%s: validator %d made a block: %v, and has %d strikes", step.name, v, got[v], c.Strikes(v))
			}
		}
	}
}

func TestABookThatWasBusyCatchingUpSoonHasTurnsAgain(t *testing.T) {
	const returned = 7
	r := First(sixty(t).network, 1)
	reports := make([]*block.Report, 60)
	reports[returned] = &block.Report{Validator: returned, Load: block.Load{Capacity: 1000}}
	reports[returned].Load.SetStrain(block.MaxStrain)
	if r.restForStrain(Ledger{Reports: reports}); r.eligible()[returned] {
		t.Error("it has turns while it does nothing but match")
	}
	if r.passTime(10 * unit.Second); !r.eligible()[returned] {
		t.Error("it still rests 10 s later")
	}
}

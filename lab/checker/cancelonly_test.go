package checker

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestBlocksThatStayCancelOnlyAreNotTrading(t *testing.T) {
	const halt = "------"
	repeat := strings.Repeat
	// Each character is one second: an ordinary block (o), a cancel-only one (c), or none (-).
	for seconds, kept := range map[string]bool{
		"o" + repeat("c", 22):                           true,
		"o" + repeat("c", 25):                           false,
		"o" + halt + repeat("c", 43):                    true,
		"o" + halt + repeat("c", 46):                    false,
		repeat("o"+repeat("c", 15), 2):                  false,
		repeat("o"+repeat("c", 15)+repeat("o", 150), 3): true,
		"o" + repeat("-c", 19):                          true,
		"o" + repeat("-c", 22):                          false,
	} {
		g := &genesis.Genesis{Rules: genesis.DefaultRules()}
		r := &replay{checker: &checker{Run: &record.Run{Genesis: g}, Verdict: new(Verdict)}}
		for i, kind := range seconds {
			if kind != '-' {
				r.checkCancelOnly(&block.Header{Time: unit.Time(1000+i) * unit.Second, CancelOnly: kind == 'c'})
			}
		}
		if got := r.Findings[Trading].Violations == 0; got != kept {
			t.Errorf("%s: kept is %v, not %v", seconds, got, kept)
		}
	}
}

func TestARecordOfOnlyCancelOnlyBlocksIsCaught(t *testing.T) {
	t.Parallel()
	s := blankStory(t)
	for h := 1; h <= 32; h++ {
		s.commit(100_000)
		s.at(h).Header.CancelOnly = true
	}
	v := must(s.tell().judge())
	if !strings.Contains(strings.Join(v.Findings[Trading].Evidence, "\n"), "cancel-only for") {
		t.Errorf("want trading broken, got\n%v", v)
	}
}

// Eve is due from block 2 on, and the book is empty. After a halt, blocks are cancel-only for a while.
func TestTheGraceStandsStillInCancelOnlyBlocks(t *testing.T) {
	t.Parallel()
	play := func(haltGap unit.Time) *story {
		s := blankStory(t, func(g *genesis.Genesis) {
			g.Rules.HaltGap = haltGap
			g.Rules.LiquidationGrace = 2
		})
		s.commit(100_000)
		s.commit(96_000)
		s.blocks = append(s.blocks, nil, nil)
		for len(s.blocks) < 8 {
			s.commit(96_000)
		}
		return s
	}

	halted := play(2 * interval)
	if !halted.at(5).Header.CancelOnly || len(halted.at(6).Fills) != 0 || len(halted.at(7).Fills) == 0 {
		t.Fatal("block 5 should be cancel-only, and block 7 should be the one to deleverage")
	}
	if v := must(halted.tell().judge()); v.Findings[OnlyDue].Violations+v.Findings[AllDue].Violations > 0 {
		t.Errorf("the true record gets\n%v", v)
	}

	hasty := play(0)
	hasty.at(5).Header.CancelOnly = true
	if v := must(hasty.tell().judge()); v.Findings[OnlyDue].Violations == 0 {
		t.Errorf("a deleveraging that counts the cancel-only block gets\n%v", v)
	}

	withoutFills(7)(halted)
	if v := must(halted.tell().judge()); v.Findings[AllDue].Violations == 0 {
		t.Errorf("a deleveraging that is left out gets\n%v", v)
	}
}

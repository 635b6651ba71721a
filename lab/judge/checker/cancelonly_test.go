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
		"o" + repeat("-c", 11):                          true,
		"o" + repeat("-c", 14):                          false,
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

func TestOnlyASlowBlockMayTradeAfterALongGap(t *testing.T) {
	// Blocks come 6 s apart, or later by the delay. Each is ordinary (o) or cancel-only (c).
	for _, x := range []struct {
		blocks    string
		reporting int
		load      block.Load
		reportAge unit.Time
		delay     unit.Time
		broken    Promise
	}{
		{blocks: "ocooo", reporting: 3},
		{blocks: "oco", reporting: 4, delay: 14 * unit.Second},
		{blocks: "oco", reporting: 4, delay: 15 * unit.Second, broken: CancelsFirst},
		{blocks: "oo", reporting: 4, broken: CancelsFirst},
		{blocks: "oco", reporting: 2, broken: CancelsFirst},
		{blocks: "oco", reporting: 4, load: block.Load{Unsettled: true}, broken: CancelsFirst},
		{blocks: "oco", reporting: 4, reportAge: 3 * unit.Second, broken: CancelsFirst},
		{blocks: "o" + strings.Repeat("c", 12), reporting: 4, broken: Trading},
	} {
		g := &genesis.Genesis{Rules: genesis.DefaultRules(), Validators: genesis.Validators{{Power: 1}, {Power: 1}, {Power: 1}, {Power: 1}}}
		r := &replay{checker: &checker{Run: &record.Run{Genesis: g}, Verdict: new(Verdict)}}
		for i, kind := range x.blocks {
			b := &block.Block{Header: block.Header{Time: unit.Time(1000+6*i)*unit.Second + unit.Time(i)*x.delay, CancelOnly: kind == 'c'}}
			for v := range unit.Validator(x.reporting) {
				b.Body.Reports = append(b.Body.Reports, block.Report{Validator: v, Time: b.Header.Time - x.reportAge, Load: x.load})
			}
			r.checkLongGap(b, r.Genesis.Validators)
			r.checkCancelOnly(&b.Header)
		}
		for _, promise := range []Promise{CancelsFirst, Trading} {
			if isBroken := r.Findings[promise].Violations > 0; isBroken != (promise == x.broken) {
				t.Errorf("%+v: %v is broken: %v", x, promise, isBroken)
			}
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

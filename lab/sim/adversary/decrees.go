package main

import (
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// runDecrees is a storm in which one charter follows another, so that crashes, lost disks and lies meet their boundaries.
func (w *world) runDecrees() {
	go w.decree()
	w.runStorm()
	charters := w.judge.Top().State.Charters()
	begun := int(charters.At(w.judge.Height()) - charter.OfUpgrade)
	if w.counts["charters begun"] = begun; begun == 0 {
		w.fail("no charter began")
	}
}

// decree offers a new one whenever none is pending. The crowd's first market is settled in the end.
func (w *world) decree() {
	for clerk := testkit.Key("clerk"); ; time.Sleep(dice.Between(200*time.Millisecond, time.Second)) {
		charters := w.judge.Top().State.Charters()
		if w.judge.Height() == 0 || charters.At(w.judge.Height()) != charters.Last() {
			continue
		}
		markets, fee := charters.Newest().Markets, dice.Between[unit.Decimal](100, 900)
		a := charter.Amendment{
			Listings: testkit.Listing(fmt.Sprint("NEW", len(markets))),
			Markets:  charter.MarketChanges{{Name: markets[1].Name, TakerFee: &fee}},
		}
		if first := &markets[0]; !first.IsSettled() && dice.Chance(0.3) {
			a.Settlements = charter.Settlements{{Name: first.Name, Price: unit.Micros(w.judge.Top().State.Price(0)) * first.Tick}}
		}
		e := testkit.SignFor(clerk, testkit.Address("clerk"), unit.ID(unit.TimeOf(time.Now())), testkit.Enact(testkit.Amend(charters, a)))
		w.judge.Signed(e)
		w.submit(dice.OneOf(w.honest()...), e)
	}
}

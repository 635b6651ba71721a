package ledger_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// A vault closes positions for one withdrawal in a block. Its leader's friends have lower addresses than Ben, and one of them always has a request waiting.
func TestLaterWithdrawalsCannotKeepAHolderInAVault(t *testing.T) {
	s := new(script)
	run := func(command, lines string) string { return s.run(t, &datadriven.TestData{Cmd: command, Input: lines}) }
	run("genesis", "ana 10000\nben 10000\nmm 1000000")
	run("block", "ana found ana:fund 2000\nana configure ana:fund close=yes\nben invest ana:fund 2000")
	var friends []string
	for i, ben := 0, s.address("ben"); len(friends) < 20; i++ {
		if name := fmt.Sprint("friend", i); bytes.Compare(new(s.address(name))[:], ben[:]) < 0 {
			friends = append(friends, name)
			run("block", fmt.Sprintf("ana transfer 30 %s\n%[1]s invest ana:fund 10", name))
		}
	}
	run("block", "mm sell 1 M0 @ 1000\nana:fund buy 1 M0 @ 1000\nmm buy 1 M0 @ 1000")

	ask := func(friend int) string { return friends[friend%len(friends)] + " redeem ana:fund 0.000001" }
	run("block", "ben redeem ana:fund all\n"+ask(0))
	for second := 1; second <= 17; second++ { // A request waits 15 s for its price.
		if strings.Contains(run("block", "wait 1s\n"+ask(second)), "pays ben") {
			return
		}
	}
	t.Error("Ben still waits, behind requests that came after his")
}

// Ben holds $9,000, and the vault can spare all but about $30 of that. To sell his share at the lower bid would cost more than that.
func TestALeaverIsPaidTheSpareMarginIfClosingWouldPayLess(t *testing.T) {
	for bid, closes := range map[string]bool{"990": false, "1000": true} {
		s := new(script)
		s.play(t, "genesis", "ana 10000\nben 9000\nmm 1000000")
		s.play(t, "block", "ana found ana:fund 1000\nben invest ana:fund 9000")
		s.play(t, "block", "mm sell 20.6 M0 @ 1000\nana:fund buy 20.6 M0 @ 1000\nmm buy 20 M0 @ "+bid)
		before, _ := s.state.View(s.address("ana:fund"))
		spare := before.Equity - before.InitialMargin
		s.play(t, "block", "ben redeem ana:fund all")
		s.play(t, "block", "wait 16s")
		after, _ := s.state.View(s.address("ana:fund"))
		if paid := s.state.Equity(s.address("ben")); paid < spare || (after.Positions[0].Size < before.Positions[0].Size) != closes {
			t.Errorf("with a bid at %s and %v to spare, Ben is paid %v, and the vault keeps %d lots", bid, spare, paid, after.Positions[0].Size)
		}
	}
}

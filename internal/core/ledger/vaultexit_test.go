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

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// All four are killed, and validator 3 is gone for good. So every other vote is needed.
func TestOnlyALostRecordNeedsAGoAhead(t *testing.T) {
	n := newNetwork(t)
	home := config.HomeOf(n.dir, 0)
	restart := func(after func()) {
		n.killAll()
		after()
		for i := range 3 {
			n.nodes[i] = n.command("node --home " + config.HomeOf(n.dir, i))
			must(t, n.nodes[i].Start())
		}
	}
	goesOn := func(after string) {
		from := n.awaitStatus(home, "a vote after "+after, func(r *health.Report) bool { return r.Ledger.Voting }).Ledger.Height
		n.awaitStatus(home, "blocks after "+after, func(r *health.Report) bool { return r.Ledger.Height > from+3 })
	}
	restart(func() {})
	goesOn("a restart of all")
	restart(func() { must(t, os.RemoveAll(filepath.Join(home, "data"))) })
	goesOn("the loss of the data")

	restart(func() { // The whole home is restored from a backup.
		must(t, os.Rename(home, home+"-lost"))
		must(t, os.CopyFS(home, os.DirFS(home+"-lost")))
		for _, secret := range []string{config.KeyFile, config.NodeKeyFile, signrecord.FileName} {
			must(t, os.Chmod(filepath.Join(home, secret), 0o600))
		}
	})
	stuck := n.awaitStatus(home, "the wait for validator 3", func(r *health.Report) bool {
		return slices.Equal(r.Ledger.Unheard, []string{"validator-3"}) && r.Ledger.Age.Seconds() > 6
	}).Ledger
	out, _ := n.command("status --home " + home).CombinedOutput()
	if text := string(out); stuck.Voting || !strings.Contains(text, "go-ahead") || !strings.Contains(text, stuck.Root) {
		t.Fatalf("it votes, or status does not say what it needs:\n%s", text)
	}
	goAhead := func(height unit.Height, root string) error {
		return n.command(fmt.Sprintf("go-ahead --home %s --height %d --root %s", home, height, root)).Run()
	}
	if goAhead(stuck.Height-1, stuck.Root) == nil || goAhead(stuck.Height, strings.Repeat("0", len(stuck.Root))) == nil {
		t.Fatal("it took a go-ahead for another block")
	}
	must(t, goAhead(stuck.Height, stuck.Root))
	goesOn("the go-ahead")
}

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These tests upgrade devnets that the first release really made. "make upgrade" does the same under load.

// newUserOfFirstRelease has the home folder in testdata/db3998e8 of that name.
func newUserOfFirstRelease(t *testing.T, fixture string) *user {
	u := newUser(t, 1)
	u.unpack("db3998e8/"+fixture, ".")
	return u
}

// saveOutput runs a command that must succeed, and returns the file that holds its standard output.
func (u *user) saveOutput(name, format string, args ...any) string {
	u.t.Helper()
	var complaint bytes.Buffer
	cmd := u.command(fmt.Sprintf(format, args...))
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		u.t.Fatalf("%v: %v\n%s", cmd, err, &complaint)
	}
	path := filepath.Join(u.home, name)
	must(u.t, os.WriteFile(path, out, 0o644))
	return path
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if files[path] = ""; err == nil && !entry.IsDir() {
			files[path] = read(t, path)
		}
		return err
	}))
	return files
}

func (u *user) findsAllUpgraded() (signal func(syscall.Signal) error) {
	signal = u.findsAllAsItWas()
	agreed, err := config.ReadUpgrade(filepath.Join(u.home, "devnet", config.UpgradeFile))
	must(u.t, err)
	for _, height := range []unit.Height{agreed.Height - 2, agreed.Height - 1} {
		var block struct{ Txs [][]byte }
		must(u.t, answers.Call(fmt.Sprint("http://127.0.0.1:", u.apiPort), "GetBlock", fmt.Sprintf(`{"height":%d,"withTxs":true}`, height), &block))
		if len(block.Txs) > 0 {
			u.t.Errorf("this release made block %d by protocol 1", height)
		}
	}
	u.tracesItsReceipt()
	return signal
}

// tracesItsReceipt ties the receipt of protocol 1 to the newest block, as a client must once the founders have retired.
func (u *user) tracesItsReceipt() {
	g, err := config.ReadGenesis(filepath.Join(u.home, "devnet", config.GenesisFile))
	must(u.t, err)
	var receipt client.WithdrawalReceipt
	must(u.t, json.Unmarshal([]byte(read(u.t, filepath.Join(u.home, "receipt.json"))), &receipt))
	old, err := handover.ParseHeader(g.ChainID, receipt.SignedHeader)
	must(u.t, err)
	height := unit.Height(old.Height)
	ancestry := func(from unit.Height) [][]byte {
		var answer struct{ Headers [][]byte }
		must(u.t, answers.Call(fmt.Sprint("http://127.0.0.1:", u.apiPort), "GetAncestry", fmt.Sprintf(`{"height":%d,"fromHeight":%d}`, height, from), &answer))
		return answer.Headers
	}
	newest, err := handover.ParseHeader(g.ChainID, ancestry(0)[0])
	must(u.t, err)
	lineage := handover.NewLineage(newest)
	for lineage.Nearest(height) != height {
		must(u.t, lineage.Extend(ancestry(lineage.Nearest(height))...))
	}
	must(u.t, lineage.Check(height, old.Hash()))
}

func TestADevnetThatTheFirstReleaseLeftByAKillUpgradesItself(t *testing.T) {
	u := newUserOfFirstRelease(t, "killed")
	u.findsAllUpgraded()(syscall.SIGKILL)
	u.devnet("--no-bots --observers 1") // The book is now replayed across the upgrade.
	u.says("orders cy", "3210")
}

func TestOperatorsUpgradeANetworkThatTheFirstReleaseLeftStopped(t *testing.T) {
	u := newUserOfFirstRelease(t, "stopped")
	devnet := filepath.Join(u.home, "devnet")
	first, observer := config.HomeOf(devnet, 0), filepath.Join(devnet, "observer-0")
	before := filesIn(t, devnet)
	for _, command := range []string{"node", "check", "reindex"} {
		u.fails(command+" --home "+first, "not_upgraded")
	}

	signer := t.TempDir() // as that of validator 2's remote signer
	for _, name := range []string{config.GenesisFile, config.KeyFile, signrecord.FileName} {
		must(t, os.WriteFile(filepath.Join(signer, name), []byte(read(t, filepath.Join(config.HomeOf(devnet, 2), name))), 0o600))
	}
	var entries string
	signers := []string{first, config.HomeOf(devnet, 1), signer}
	for i, home := range signers {
		key := u.run("upgrade key %s/operator-%d.key", u.home, i)
		entries += " " + u.saveOutput(fmt.Sprint("entry-", i), "upgrade enter --home %s --operator-key %s", home, key)
	}
	u.fails("upgrade key "+u.home+"/operator-0.key", "bad_flag")
	u.fails("upgrade enter --operator-key 00 --home "+first, "bad_flag")
	for _, height := range []int{50, 1_000_000} { // below the chain, and far above it
		draft := u.saveOutput("draft", "upgrade draft --home %s --height %d %s", first, height, entries)
		u.fails("upgrade sign --home "+first+" "+draft, "bad_upgrade: this validator has reached block")
	}
	sign := func(name, flags string) (signed []string) {
		draft := u.saveOutput("draft", "upgrade draft --home %s %s %s", first, flags, entries)
		for i, home := range signers {
			signed = append(signed, u.saveOutput(fmt.Sprint(name, i), "upgrade sign --home %s %s", home, draft))
		}
		return signed
	}
	signed, other := sign("signed", ""), sign("other", "--height 200")
	u.fails("migrate --home "+first+" "+strings.Join(signed[:2], " "), "bad_upgrade: its signers have a power of 2")

	// An upgrade that was signed and then called off has been overtaken by the chain.
	for i := range signers {
		signers[i] = fmt.Sprintf("%s --consensus-key %s/%s", devnet, config.HomeOf(devnet, i), config.KeyFile)
	}
	calledOff := strings.Join(sign("called-off", "--height 50"), " ")
	u.fails("migrate --home "+first+" "+calledOff, "wrong_upgrade")
	u.fails("migrate --home "+observer+" "+calledOff, "wrong_upgrade")
	if !maps.Equal(before, filesIn(t, devnet)) {
		t.Fatal("a home folder has changed before its operator agreed")
	}

	u.run("migrate --home %s %s", first, strings.Join(other, " ")) // a slip, which can be mended until the height
	u.run("migrate --home %s %s", observer, strings.Join(signed, " "))
	agreed := filepath.Join(observer, config.UpgradeFile)
	must(t, os.WriteFile(filepath.Join(first, config.UpgradeFile), []byte(read(t, agreed)), 0o644))
	u.fails("node --home "+first, "wrong_upgrade")
	for i := range 4 {
		u.run("migrate --home %s %s", config.HomeOf(devnet, i), agreed)
		u.run("check --home %s", config.HomeOf(devnet, i))
	}
	u.run("upgrade agree --home %s %s", signer, agreed)
	u.run("migrate --home %s %s", devnet, agreed)
	stop := u.findsAllUpgraded()
	u.fails("migrate --home "+first+" "+agreed, "archive")
	must(t, stop(syscall.SIGINT))
	u.fails("migrate --home "+first+" "+strings.Join(other, " "), "wrong_upgrade")

	// A validator that has signed beyond the upgrade goes back to its data from before.
	must(t, os.RemoveAll(filepath.Join(first, "data")))
	u.unpack("db3998e8/stopped", "./devnet/validator-0/data")
	u.fails("node --home "+first, "not_upgraded")
	u.run("migrate --home %s %s", first, agreed)
	u.run("check --home %s", first)
}

// A restored volume must agree again before it can start, and a new container has no mark that could expose it.
func TestAgreeingVouchesForARecordOnlyIfAskedTo(t *testing.T) {
	u := newUserOfFirstRelease(t, "stopped")
	home := func(i int) string { return config.HomeOf(filepath.Join(u.home, "devnet"), i) }
	var entries, signed string
	for i := range 3 {
		key := u.run("upgrade key %s/operator-%d.key", u.home, i)
		entries += " " + u.saveOutput(fmt.Sprint("entry-", i), "upgrade enter --home %s --operator-key %s", home(i), key)
	}
	draft := u.saveOutput("draft", "upgrade draft --home %s %s", home(0), entries)
	for i := range 3 {
		signed += " " + u.saveOutput(fmt.Sprint("signed-", i), "upgrade sign --home %s %s", home(i), draft)
	}
	must(t, os.Chtimes(filepath.Join(home(0), signrecord.FileName), time.Now(), time.Now()))
	for want, flags := range []string{"", "--vouch"} {
		u.run("migrate --home %s %s %s", home(0), flags, signed)
		if marks, _ := os.ReadDir(filepath.Join(home(0), localmarks.Folder)); len(marks) != want {
			t.Errorf("with the flags %q, it left the marks %v", flags, marks)
		}
	}
}

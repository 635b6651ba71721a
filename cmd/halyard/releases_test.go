package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
)

// These tests open what each release's own binary has stored. testdata/README.md says how that was made.

func TestDevnetsThatTheSecondReleaseLeftOpenWhole(t *testing.T) {
	for _, name := range []string{"stopped", "killed"} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t, 1)
			u.unpack("0.2.0/"+name, ".")
			u.findsAllAsItWas()
		})
	}
}

func TestDevnetsThatTheThirdReleaseLeftOpenWhole(t *testing.T) {
	for _, name := range []string{"stopped", "killed"} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t, 1)
			u.unpack("a55afadd/"+name, ".")
			u.findsItsPapers()
			u.findsAllAsItWas()
		})
	}
}

// unpack puts one folder of a fixture into the user's home.
func (u *user) unpack(fixture, folder string) {
	tar := exec.Command("tar", "--no-same-owner", "-C", u.home, "-xzf", "testdata/"+fixture+".tar.gz", folder)
	if packed, err := os.ReadFile("testdata/" + fixture + ".tar.zst"); err == nil {
		files, err := zstd.DecodeTo(nil, packed)
		must(u.t, err)
		tar = exec.Command("tar", "--no-same-owner", "-C", u.home, "-xf", "-", folder)
		tar.Stdin = bytes.NewReader(files)
	}
	if out, err := tar.CombinedOutput(); err != nil {
		u.t.Fatalf("%v: %s", err, out)
	}
}

// findsItsPapers reads a signed decree, a card, and the home of a founder that has yet to start.
func (u *user) findsItsPapers() {
	u.says("decree show "+u.home+"/decree.json --genesis "+u.home+"/devnet/genesis.json", "retire")
	u.run("genesis --chain-id papers --dir %s/again %[1]s/founder/card.json", u.home)
	u.run("check --home %s/founder", u.home)
}

// findsAllAsItWas resumes the devnet, and holds it to its release's answers, queue and receipt.
func (u *user) findsAllAsItWas() (signal func(syscall.Signal) error) {
	signal = u.devnet("--no-bots --observers 1")
	var recorded []answers.Answer
	must(u.t, json.Unmarshal([]byte(read(u.t, filepath.Join(u.home, "answers.json"))), &recorded))
	for _, name := range []string{"observer-0", "validator-0", "validator-1", "validator-2", "validator-3"} {
		home := filepath.Join(u.home, "devnet", name)
		u.run("status --home %s --wait ready --timeout %v", home, patience)
		settings, err := config.ReadConfig(home)
		must(u.t, err)
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if err = answers.Check("http://"+settings.Listen.API, recorded); err == nil {
				break // The history may take a moment to follow.
			}
		}
		must(u.t, err)
		for _, pattern := range []string{"damaged-*", "history-aside-*", "given-up-*"} {
			if aside, _ := filepath.Glob(filepath.Join(home, "data", pattern)); len(aside) > 0 {
				u.t.Errorf("%s has set aside %v", name, aside)
			}
		}
		log := read(u.t, filepath.Join(home, "node.log"))
		if strings.Contains(log, "saved book is of no use") || strings.Contains(log, "saved handovers are of no use") ||
			!settings.IsObserver() && !strings.Contains(log, "read the saved book") {
			u.t.Errorf("%s did not go on from its own disk", name)
		}
	}
	u.await("the cancel-only blocks to end", func() bool { return u.command("order buy 3 ETH --price 3200 --key dee").Run() == nil })
	fills := u.fills("dee", 0, 5)
	for i, maker := range []string{"ben", "cy", "cy", "ana", "ben"} {
		if fills[i].Maker.Account != u.run("keys show %s", maker) {
			u.t.Errorf("fill %d is not with %s: %+v", i, maker, fills)
		}
	}
	u.run("receipt verify %s/receipt.json --genesis %[1]s/devnet/genesis.json", u.home)
	return signal
}

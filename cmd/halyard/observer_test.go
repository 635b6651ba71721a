package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// An ownObserver is one that a user adds to a devnet, with a single command.
type ownObserver struct {
	*user
	dir, api string
	line     string
	process  *exec.Cmd
}

func (u *user) addObserver(upstreams []string) *ownObserver {
	var pool ports.Pool
	u.t.Cleanup(pool.Release)
	api, err := pool.Take()
	must(u.t, err)
	admin, err := pool.Take()
	must(u.t, err)
	devnet := filepath.Join(u.home, "devnet")
	o := &ownObserver{user: u, dir: filepath.Join(devnet, "own"), api: fmt.Sprint("http://", api)}
	o.line = fmt.Sprintf("node --home %s --genesis %s --upstream %s --api %v --admin %v",
		o.dir, filepath.Join(devnet, config.GenesisFile), strings.Join(upstreams, ","), api, admin)
	u.t.Cleanup(o.kill)
	o.start()
	return o
}

// start returns once the observer says that it is ready.
func (o *ownObserver) start() {
	must(o.t, os.MkdirAll(o.dir, 0o700))
	log, err := os.OpenFile(filepath.Join(o.dir, "node.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(o.t, err)
	defer log.Close()
	o.process = o.command(o.line)
	o.process.Stderr = log
	must(o.t, o.process.Start())
	o.awaitReady()
}

func (o *ownObserver) awaitReady() {
	o.await("the observer to be ready", func() bool { return o.command("status --home "+o.dir).Run() == nil })
}

func (o *ownObserver) kill() {
	o.process.Process.Kill()
	o.process.Wait()
}

func (o *ownObserver) logged(text string) bool { return o.timesLogged(text) > 0 }

func (o *ownObserver) timesLogged(text string) int {
	log, err := os.ReadFile(filepath.Join(o.dir, "node.log"))
	must(o.t, err)
	return strings.Count(string(log), text)
}

// ask runs a trader's command with this observer as its only server.
func (o *ownObserver) ask(line string) string {
	o.t.Helper()
	folder := o.t.TempDir()
	genesis, err := os.ReadFile(filepath.Join(o.dir, config.GenesisFile))
	must(o.t, err)
	must(o.t, os.WriteFile(filepath.Join(folder, config.GenesisFile), genesis, 0o644))
	_, err = config.Directory{Endpoints: []string{o.api}}.Write(folder)
	must(o.t, err)
	return o.run("%s --network %s", line, folder)
}

func TestTradersUseObserversAloneAndAnObserverCatchesUpByItself(t *testing.T) {
	u := newUser(t, 2)
	u.run("keys new alice")
	u.run("keys new bob")
	u.devnet(fmt.Sprintf("--no-bots --observers 2 --fund %s=10000 --fund %s=10000",
		u.run("keys show alice"), u.run("keys show bob")))
	u.run("order sell 0.03 BTC --price 65000 --key alice --via 0")
	u.run("order buy 0.01 BTC --price 65000 --key bob --via 1")
	first := u.fills("alice", 0, 1)

	// An observer of the devnet's observers takes every block from the first, and passes orders up two links.
	var directory config.Directory
	text, err := os.ReadFile(filepath.Join(u.home, "devnet", config.DirectoryFile))
	must(t, err)
	must(t, json.Unmarshal(text, &directory))
	own := u.addObserver(directory.Follow)
	own.ask("order buy 0.01 BTC --price 65000 --key bob")
	both := u.fills("alice", 1, 2)
	if both[0] != first[0] {
		t.Errorf("one observer has the fills %+v, and the other %+v", first, both)
	}

	// It loses its disk, and is told to fetch a ledger rather than replay a few blocks.
	own.kill()
	must(t, os.RemoveAll(filepath.Join(own.dir, "data")))
	settings, err := config.ReadConfig(own.dir)
	must(t, err)
	settings.StateSyncAfter = 2
	must(t, config.WriteConfig(own.dir, settings))
	own.start()
	// On a chain this young, the first blocks are fresh enough to make it ready before it jumps.
	u.await("the observer to start again from a ledger", func() bool { return own.timesLogged("observer started") >= 3 })
	own.awaitReady()
	if !own.logged("fetched the ledger") || !own.logged("recovered the book") {
		t.Error("the observer did not fetch both a ledger and a book")
	}
	if orders := own.ask("orders alice"); !strings.Contains(orders, "65000") {
		t.Errorf("the book that it fetched shows alice's orders as:\n%s", orders)
	}
	own.ask("order buy 0.01 BTC --price 65000 --key bob")
	all := u.fills("alice", 0, 3)
	u.await("the fills from before the observer's ledger", func() bool {
		var page struct{ Fills []fill }
		must(t, json.Unmarshal([]byte(own.ask("fills alice --json")), &page))
		return slices.Equal(page.Fills, all)
	})
}

package main

// This file has the seeds with a cold store, an observer, and operators who take backups and restore them.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// coldStore is the folder that all nodes share. Each reaches it by a link of its own, which stands for a mount.
const coldStore = "cold-store"

// runStores harms one node's disk at a time, while the store is unmounted here and there. In the end every node must have
// every block, and nothing may ever have moved to a bare mount point.
func (w *world) runStores() {
	w.settings.Store.LocalBlocks = dice.OneOf[uint64](8, 16, 32)
	w.settings.Follow.Strangers = 1
	observer := w.addObserver()
	nodes := slices.Concat(w.machines, w.observers)
	w.must("making the cold store", os.Mkdir(coldStore, 0o700))
	for _, m := range nodes {
		m.mountPoint = fmt.Sprint(m, "-mount")
		w.must("mounting the cold store", os.Symlink(coldStore, m.mountPoint))
	}
	w.begin()
	observer.start()
	time.Sleep(dice.Between(2*time.Second, 6*time.Second))

	// Nodes that restore each other's backups share files, so one loss could take every copy of a block.
	losesAFile, backups := dice.Chance(0.4), map[*machine]string{}
	for range dice.Between(4, 8) {
		giver, victim, unmounted := dice.OneOf(nodes...), dice.OneOf(nodes...), dice.OneOf(nodes...)
		if file := giver.takeBackup(); file != "" {
			backups[giver] = file
		}
		if unmounted != victim && dice.Chance(0.6) { // A new data folder adopts whatever is at the location.
			w.faultsToCome.Go(unmounted.unmountForAWhile)
		}
		time.Sleep(dice.Between(0, 2*time.Second))
		w.oldBlocksFrom = time.Now().Add(dice.OneOf(0, 8*time.Second))
		switch source := dice.OneOf(giver, victim); {
		case dice.Chance(0.2):
			w.crash(victim, victim != observer && dice.Chance(0.5))
		case dice.Chance(0.25) || backups[source] == "":
			victim.damageLedger()
		case losesAFile && source != victim:
			victim.restore(backups[source], node.OnlyLedger)
		default:
			victim.restore(backups[source], dice.OneOf(node.Whole, node.OnlyLedger))
		}
		victim.startWithACut()
		if !poll(rebuildWithin, func() bool { return victim.isBack() && !victim.amnesiac }) {
			w.fail("%v has not come back", victim)
		}
		w.faultsToCome.Wait()
	}
	if files, _ := filepath.Glob(coldStore + "/blocks/*.vol"); losesAFile && len(files) > 0 {
		w.count("files that the store lost")
		w.must("losing a file", os.Remove(dice.OneOf(files...)))
	}
	w.requireRebuilding(0)
	w.requireObserved(observer)
}

func (w *world) must(doing string, err error) {
	if err != nil {
		w.fail("%s: %v", doing, err)
	}
}

// addObserver makes one that follows two validators.
func (w *world) addObserver() *machine {
	m := newMachine(w, unit.Validator(len(w.machines)+len(w.observers)), dice.Between(0, 20*time.Millisecond))
	for _, upstream := range dice.Shuffled(w.machines)[:2] {
		m.upstreams = append(m.upstreams, upstream.address(followPort))
	}
	w.observers = append(w.observers, m)
	return m
}

// nodeConfig is that of a process on this machine, or of a command, without its taps.
func (m *machine) nodeConfig() node.Config {
	settings := m.settings
	settings.Newcomer = int(m.id) >= len(m.genesis.Validators)
	settings.Listen = config.Listen{Consensus: m.address(consensusPort), Control: m.address(controlPort), Orders: m.address(ordersPort)}
	if m.upstreams != nil {
		settings = config.DefaultObserver(m.upstreams)
		settings.Listen, settings.Store, settings.StateSyncAfter = config.Listen{}, m.settings.Store, m.settings.StateSyncAfter
	} else if len(m.observers) > 0 {
		settings.Listen.Follow = m.address(followPort)
	}
	settings.Listen.API, settings.Listen.Admin, settings.Store.Location = m.address(apiPort), m.address(adminPort), m.mountPoint
	return node.Config{Genesis: m.genesis, Key: m.key, Settings: settings, Dir: m.disk, Record: recordOn(m.disk), Logger: slog.New(slog.DiscardHandler)}
}

// unmountForAWhile leaves an empty folder in the store's place. What is put there is gone afterwards, as in a container.
func (m *machine) unmountForAWhile() {
	m.note("%v's store is unmounted", m)
	m.count("bare mount points")
	m.must("unmounting", errors.Join(os.Remove(m.mountPoint), os.Mkdir(m.mountPoint, 0o700)))
	time.Sleep(dice.Between(time.Second, 8*time.Second))
	stranded, _ := filepath.Glob(m.mountPoint + "/*/*.vol")
	for _, file := range stranded {
		id, _, _ := strings.Cut(filepath.Base(file), "-")
		moved, _ := filepath.Glob(filepath.Join(m.disk, "archive/volumes/*", id+"*.stored"))
		if _, err := os.Stat(strings.Replace(file, m.mountPoint, coldStore, 1)); err != nil && len(moved) > 0 {
			m.fail("%v has moved %s to a bare mount point, and has deleted its own", m, file)
		}
	}
	m.must("mounting", errors.Join(os.RemoveAll(m.mountPoint), os.Symlink(coldStore, m.mountPoint)))
}

// takeBackup is halyard backup. It returns the file, or "" if the node gives none just now.
func (m *machine) takeBackup() string {
	file, err := os.Create(m.newFolder() + ".tar")
	m.must("making a backup's file", err)
	defer file.Close()
	if _, err := node.Backup(context.Background(), m.nodeConfig(), false, file); err != nil {
		m.note("%v gives no backup: %v", m, err)
		m.count("backups refused")
		return ""
	}
	m.count("backups")
	return file.Name()
}

// restore stops a node, perhaps wipes its data, and runs halyard restore. The power may fail at any point of that.
func (m *machine) restore(backup string, scope node.Scope) {
	m.note("%v is given %s, with the scope %d", m, backup, scope)
	m.count("restores")
	if m.crash(); scope != node.OnlyPast && dice.Chance(0.4) {
		m.loseDisk(true, true)
	}
	m.amnesiac = true
	m.judge.lostDisk(m)
	r, err := node.PrepareRestore(context.Background(), m.nodeConfig(), backup, scope)
	m.must("checking a backup", err)
	if r.LedgerFault != nil || r.EngineFault != nil || r.BookFault != nil {
		m.fail("a backup of a running node is not whole: %v", errors.Join(r.LedgerFault, r.EngineFault, r.BookFault))
	}
	installed := make(chan error, 1)
	go func() {
		defer r.Close()
		_, err := r.Install()
		installed <- err
	}()
	if scope != node.OnlyPast && dice.Chance(0.5) {
		time.Sleep(dice.Between(0, 40*time.Millisecond))
		if len(installed) == 0 {
			m.count("restores cut short")
		}
		m.disk = m.copyDisk(m.disk)
		m.cutPower()
	}
	m.must("restoring a backup", <-installed)
}

// damageLedger stops a node, and spoils a file without which its archive does not open.
func (m *machine) damageLedger() {
	m.crash()
	old, _ := filepath.Glob(m.disk + "/damaged-*")
	files, _ := filepath.Glob(m.disk + "/archive/ledger/MANIFEST-*")
	if len(old) > 1 { // A node gives up after the third time, and a power cut may make it try one of them twice.
		return
	}
	m.note("%v's ledger is damaged", m)
	m.count("damaged disks")
	for _, file := range files {
		m.must("damaging a disk", os.Remove(file))
	}
	m.amnesiac, m.isDamaged = true, true
	m.judge.lostDisk(m)
}

// startWithACut may cut the power while the node is still moving its stores.
func (m *machine) startWithACut() {
	if m.start(); dice.Chance(0.6) {
		time.Sleep(dice.Between(0, dice.OneOf(30*time.Millisecond, 100*time.Millisecond, time.Second)))
		m.count("second crashes during a start")
		m.cutPower()
		m.start()
	}
}

// requireObserved asks an observer for every block, as a client would.
func (w *world) requireObserved(observer *machine) {
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	api := halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, "http://"+observer.address(apiPort))
	for height, last := unit.Height(1), w.judge.Height(); height <= last; height++ {
		var answer *connect.Response[pb.GetBlockResponse]
		var err error
		if !poll(pastWithin, func() bool {
			answer, err = api.GetBlock(context.Background(), connect.NewRequest(&pb.GetBlockRequest{Height: uint64(height)}))
			return err == nil
		}) {
			w.fail("the observer does not give block %d: %v", height, err)
		}
		if fills := len(w.judge.At(height).Fills); len(answer.Msg.Fills) != fills {
			w.fail("the observer has %d fills in block %d, not %d", len(answer.Msg.Fills), height, fills)
		}
	}
}

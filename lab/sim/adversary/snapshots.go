package main

// This file moves validators to other disks, and puts them back to snapshots, which keep the identity of each file.

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// marksDir stands for a machine's memory. It lies on each disk, out of reach of a process that has crashed.
const marksDir = "runtime"

// move stops a validator, takes a snapshot, and starts it on a copy. It returns the snapshot once the validator is back.
func (m *machine) move() (snapshot string) {
	m.note("%v moves to another disk", m)
	m.count("moves")
	m.crash()
	snapshot = m.disk
	if err := m.record.SaveAs(recordOn(snapshot), m.key.Public().(ed25519.PublicKey)); err != nil {
		m.fail("taking %v's snapshot: %v", m, err)
	}
	m.disk, m.record = m.copyDisk(snapshot), nil
	m.start()
	if !poll(rebuildWithin, m.isBack) {
		m.fail("%v is not back after its move", m)
	}
	time.Sleep(time.Second) // until the chain has passed its heights in doubt
	return snapshot
}

// rollBack crashes a validator and gives it that snapshot. The machine keeps its present marks unless it reboots.
func (m *machine) rollBack(snapshot string, reboots bool) {
	m.note("%v goes back to its snapshot; it reboots: %v", m, reboots)
	m.count("rollbacks to before a move")
	m.crash()
	err := os.RemoveAll(filepath.Join(snapshot, marksDir))
	if !reboots {
		err = errors.Join(err, os.Rename(filepath.Join(m.disk, marksDir), filepath.Join(snapshot, marksDir)))
	}
	if err != nil {
		m.fail("rolling %v back: %v", m, err)
	}
	m.loseDisk(true, false)
	m.disk = snapshot
}

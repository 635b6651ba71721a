package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/cli"
	"github.com/halyard-exchange/halyard/lab/record"
)

const everyFault = "testdata/every-fault.toml"

// The test binary stands in for both programs, so that the validators too run
// under the race detector, which fails their exit.
func TestMain(m *testing.M) {
	switch os.Args[min(1, len(os.Args)-1)] {
	case "node":
		cli.Main()
	case "join", relayName, liarName, cappedName:
		main()
	default:
		m.Run()
	}
}

func lab(t *testing.T, args ...string) error {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(t.Output())
	root.SetErr(t.Output())
	return root.ExecuteContext(t.Context())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestValidatorsAgreeAfterEveryFault(t *testing.T) {
	dir := t.TempDir()
	if err := lab(t, "run", everyFault, "--out", dir, "--halyard", must(os.Executable())); err != nil {
		for _, log := range must(filepath.Glob(filepath.Join(dir, "logs", "*"))) {
			t.Logf("%s:\n%s", filepath.Base(log), must(os.ReadFile(log)))
		}
		t.Fatal(err)
	}
	network := must(record.ReadNetwork(dir))
	for _, f := range network.Faults {
		if f.Began == 0 || f.Ended == 0 {
			t.Errorf("%s was not both injected and lifted", f.Kind)
		}
	}
	victim := network.FaultOrder[0]
	if !slices.ContainsFunc(must(record.ReadSamples(dir)), func(s record.Sample) bool {
		return s.Validator == victim && !s.Up && s.At > network.Faults[0].Began
	}) {
		t.Errorf("validator %d answered throughout its faults", victim)
	}

	want, fills := must(record.ReadServed(dir, network.FaultOrder[1])), 0
	for _, b := range want.Blocks {
		fills += len(must(record.ReadList(dir, b.Fills)))
	}
	if fills == 0 || want.BookHash == "" || len(want.Blocks) != int(want.Final) {
		t.Fatalf("%d fills in %d of %d blocks, and a book of hash %q", fills, len(want.Blocks), want.Final, want.BookHash)
	}
	for _, v := range network.FaultOrder {
		got := must(record.ReadServed(dir, v))
		if got.BookHash != want.BookHash || !slices.EqualFunc(got.Blocks, want.Blocks, agree) {
			t.Errorf("validators %d and %d differ", v, want.Validator)
		}
	}
}

// The run fails unless each validator ends with every fill and the same book.
func TestValidatorsReturnOnAnyDisk(t *testing.T) {
	dir := t.TempDir()
	err := lab(t, "run", "testdata/disks.toml", "--out", dir, "--halyard", must(os.Executable()))
	var logs string
	for _, log := range must(filepath.Glob(filepath.Join(dir, "logs", "*"))) {
		logs += filepath.Base(log) + ":\n" + string(must(os.ReadFile(log)))
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, logs)
	}
	if !strings.Contains(logs, "the data is damaged") {
		t.Errorf("no damage was noticed:\n%s", logs)
	}
}

func agree(a, b record.ServedBlock) bool {
	return a.Txs == b.Txs && a.Fills == b.Fills && a.Block.LedgerRoot == b.Block.LedgerRoot &&
		(a.Statements == b.Statements || a.Statements == record.NotKept || b.Statements == record.NotKept)
}

func TestAValidatorThatExitsFailsTheRun(t *testing.T) {
	dir := t.TempDir()
	broken := filepath.Join(dir, "halyard")
	if err := os.WriteFile(broken, []byte("#!/bin/sh\necho the disk is full\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"run", everyFault, "--out", dir, "--halyard", broken}, {"check", dir}} {
		if err := lab(t, args...); err == nil || !strings.Contains(err.Error(), "the disk is full") {
			t.Errorf("%s: got %v, want the validator's last words", args[0], err)
		}
	}
}

func TestARunThatCannotBeHonouredStartsNothing(t *testing.T) {
	for want, args := range map[string][]string{
		"--scale":   {everyFault, "--scale", "0"},
		"--halyard": {everyFault, "--halyard", "/no/such/binary"},
		"no-such":   {"no-such.toml"},
		"no_room":   {"testdata/endless.toml"},
		"--fast":    {everyFault, "--fast"},
	} {
		dir := t.TempDir()
		if err := lab(t, append([]string{"run", "--out", dir}, args...)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want a complaint about %s", args, err, want)
		}
		if left := must(os.ReadDir(dir)); len(left) > 0 {
			t.Errorf("%v: wrote %v", args, left)
		}
	}
}

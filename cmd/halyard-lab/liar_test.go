package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/lab/judge/checker"
	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/workload"
)

func TestOneLiarInFourAchievesNothing(t *testing.T) { expectLiesToFail(t, "testdata/one-liar.toml") }

func TestAnUnfairBlockIsOfferedAndRefused(t *testing.T) {
	expectLiesToFail(t, "testdata/unfair-liar.toml")
}

func TestShippedClientsLeaveALiarAndOutliveACrash(t *testing.T) {
	expectLiesToFail(t, "testdata/shipped.toml")
}

// The run fails unless each lie is told (bug 1400).
func TestALieIsToldThoughItsTimeHasNoTurnAndNoBlockHasATrade(t *testing.T) {
	if err := lab(t, "run", "testdata/hurried-liar.toml", "--out", t.TempDir(), "--halyard", must(os.Executable())); err != nil {
		t.Fatal(err)
	}
}

// expectLiesToFail runs a file, and requires that each of its lies is told and that none commits.
func expectLiesToFail(t *testing.T, file string) {
	dir := t.TempDir()
	if err := lab(t, "run", file, "--out", dir, "--halyard", must(os.Executable())); err != nil {
		t.Fatal(err)
	}
	var r struct {
		Fills int `json:"fills_checked"`
		Lies  []struct {
			report.Lie
			Proposals struct{ Committed int }
		}
	}
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, report.File))), &r); err != nil {
		t.Fatal(err)
	}
	if r.Fills == 0 || len(r.Lies) != len(must(workload.Load(file, workload.Overrides{})).Faults[0].Behaviours) {
		t.Errorf("%d fills, and %d lies in the report", r.Fills, len(r.Lies))
	}
	for _, lie := range r.Lies {
		if lie.Attempts == 0 || lie.Proposals.Committed > 0 {
			t.Errorf("%s: %d attempts, of which %d committed", lie.Name(), lie.Attempts, lie.Proposals.Committed)
		}
	}
}

// If the liars' first lie falls in a turn that the others skip, as after a late block, they are caught for nothing and
// none of their proposals commits. That gives the checker nothing to find, so they get another run.
// In any other, it must report a fork.
func TestTheCheckerReportsAForkByTooManyLiars(t *testing.T) {
	const runs = 5
	for range runs {
		dir := t.TempDir()
		err := lab(t, "run", "testdata/two-liars.toml", "--out", dir, "--halyard", must(os.Executable()))
		verdict := must(checker.Check(t.Context(), dir))
		if verdict.Findings[checker.NoFork].Violations > 0 {
			if err == nil {
				t.Error("the run passed")
			}
			return
		}
		if committedLies(t, dir) > 0 {
			t.Fatalf("no fork was found:\n%v", verdict)
		}
	}
	t.Errorf("the liars did not fork the chain in %d runs", runs)
}

// committedLies is how many of the liars' proposals committed, by the report of a run with one lie.
func committedLies(t *testing.T, dir string) int {
	var r struct {
		Lies []struct{ Proposals struct{ Committed int } }
	}
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, report.File))), &r); err != nil {
		t.Fatal(err)
	}
	return r.Lies[0].Proposals.Committed
}

package main

import (
	"os"
	"testing"

	"github.com/halyard-exchange/halyard/lab/judge/checker"
)

// A network once collapsed 80 s after all its validators had restarted. The run fails unless blocks
// that can trade keep coming in each 10 s from 60 to 100 s after such a restart.
func TestThePaceReturnsAfterOverloadHaltsAndARestartOfAll(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // This makes each validator a small host.
	dir := t.TempDir()
	if err := lab(t, "run", "testdata/pace-returns.toml", "--out", dir, "--halyard", must(os.Executable())); err != nil {
		t.Fatal(err)
	}
	verdict := must(checker.Check(t.Context(), dir))
	if judged := verdict.Findings[checker.Recovers].Checked; judged < 3 {
		t.Errorf("the pace was judged only %d times:\n%v", judged, verdict)
	}
}

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const briefLoad = `seed = 3
scale = 0.002
[network]
validators = 4
[[phase]]
duration_s = 3
`

func TestEachValidatorOfARunCanHaveACappedDisk(t *testing.T) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "brief.toml")
	require.NoError(t, os.WriteFile(file, []byte(briefLoad), 0o600))
	require.NoError(t, lab(t, "run", file, "--out", dir, "--halyard", must(os.Executable()), "--capped-disks"))
	logs := must(filepath.Glob(filepath.Join(dir, "logs", "validator-*.log")))
	require.Len(t, logs, 4)
	for _, log := range logs {
		require.Regexp(t, cappedNote+` most_dirty_kib=[1-9]`, string(must(os.ReadFile(log))), "its writes went round the cap")
	}
}

package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func timed(name, command string) job {
	j := script(name, command)
	j.isTimed = true
	return j
}

func TestEveryJobRunsAndEachFailureIsNamed(t *testing.T) {
	results, err := stage(t.Context(), "stage", []job{script("a", "exit 3"), timed("b", "true"), timed("c", "kill -9 $$")}, costs{}, 1)
	require.Len(t, results, 3)
	require.ErrorContains(t, err, "FAIL a")
	require.ErrorContains(t, err, "FAIL c")
	require.NotContains(t, err.Error(), "FAIL b")
}

// Each job fails if it finds the folder that another holds while it runs.
func TestTimedJobsWaitForTheirCoresAndTheLongestGoesFirst(t *testing.T) {
	t.Chdir(t.TempDir())
	const alone = "mkdir held; sleep 0.05; rmdir held"
	known := costs{"short": {time.Second, time.Second}, "long": {time.Minute, time.Minute}, "huge": {time.Hour, 9 * time.Hour}}
	results, err := stage(t.Context(), "stage", []job{timed("short", alone), timed("long", alone), timed("huge", alone)}, known, 3)
	require.NoError(t, err)
	require.Equal(t, []string{"huge", "long", "short"}, []string{results[0].name, results[1].name, results[2].name})
}

func TestSlowAndSimulatedTestsAreFoundInTheSource(t *testing.T) {
	p := testPackage{dir: t.TempDir()}
	const source = "func TestShort(t *testing.T) { other(t) }\n\nfunc TestSimulated(t *testing.T) {\n\tif true {\n\t}\n\tsimtest." + "Run(t, body)\n}\n"
	require.NoError(t, os.WriteFile(filepath.Join(p.dir, "a_slow_test.go"), []byte(source), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(p.dir, "a_test.go"), []byte("func TestQuick(t *testing.T) {\n}\n"), 0o644))
	require.NoError(t, p.readTests())
	require.Equal(t, []string{"TestShort", "TestSimulated"}, p.slow)
	require.Equal(t, []string{"TestSimulated"}, p.callingSimtest)
}

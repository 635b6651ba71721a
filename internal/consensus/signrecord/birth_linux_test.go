package signrecord

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halyard-exchange/halyard/internal/testkit/program"
)

// Each version of the record is a new file, and a file system soon gives it the number of an older version.
func TestACopyIsKnownWithoutTimesOfBirth(t *testing.T) {
	path := newHome(t)
	if generation(path) == 0 {
		t.Skip("this file system gives no handles")
	}
	statx = func(dir int, path string, flags, mask int, info *unix.Statx_t) error {
		err := unix.Statx(dir, path, flags, mask, info)
		info.Mask &^= unix.STATX_BTIME
		info.Ino = 7
		return err
	}
	defer func() { statx = unix.Statx }()

	check(t, Create(path))
	mustSign(t, path, prevote, 0, 'a')
	old, err := os.ReadFile(path)
	check(t, err)
	mustSign(t, path, precommit, 0, 'a')
	check(t, open(t, path).Loss)

	check(t, os.WriteFile(path, old, 0o600))
	if f := open(t, path); f.Loss == nil {
		t.Errorf("it believes %+v", f.Record())
	}
}

// The test runs itself again, under strace.
func TestOpenSyncsTheFolderThatAKilledProcessMayNotHave(t *testing.T) {
	const variable = "RECORD_TO_OPEN"
	if path := os.Getenv(variable); path != "" {
		open(t, path)
		return
	}
	program.Need(t, "strace", "to see what has been synced")
	path := newHome(t)
	command := exec.Command("strace", "-f", "-y", "-e", "trace=fsync", os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"="+path)
	trace, err := command.CombinedOutput()
	if err != nil || !strings.Contains(string(trace), "/"+filepath.Base(filepath.Dir(path))+">") {
		t.Errorf("the folder was not synced: %v\n%s", err, trace)
	}
}

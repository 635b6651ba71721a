package cli

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/program"
)

var tracedSync = regexp.MustCompile(`f(?:data)?sync\(\d+<([^>]*)>`)

// A command that says that it has made a file must have synced it, and its folder. Otherwise a power cut in the next
// half minute leaves the file empty.
func TestWhatACommandHasMadeSurvivesAPowerCut(t *testing.T) {
	program.Need(t, "strace", "to see what has been synced")
	binary, dir, trace := filepath.Join(t.TempDir(), "halyard"), t.TempDir(), filepath.Join(t.TempDir(), "trace")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/halyard").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	contents := func() map[string]string {
		files := map[string]string{}
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
			if text, err := os.ReadFile(path); err == nil {
				files[path] = string(text)
			}
			return nil
		})
		return files
	}
	t.Setenv("HALYARD_RUNTIME_DIR", t.TempDir()) // Marks are not meant to survive.
	hash := ""
	for _, line := range []string{
		"keys new alice",
		"init --dir net --hosts 127.0.0.1",
		"enrol --home ana --chain-id c --name ana --host 127.0.0.1",
		"genesis --chain-id c --dir assembled ana/card.json",
		"join --home ana --network assembled --hash HASH",
	} {
		args := strings.Fields(strings.Replace(line, "HASH", hash, 1))
		before := contents()
		command := exec.Command("strace", append([]string{"-f", "-y", "-o", trace, "-e", "trace=fsync,fdatasync", binary}, args...)...)
		command.Dir, command.Env = dir, append(os.Environ(), "HALYARD_HOME="+filepath.Join(dir, "trader"))
		out, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", line, err, out)
		}
		hash = regexp.MustCompile(`[0-9a-f]{64}`).FindString(string(out))
		calls, _ := os.ReadFile(trace)
		synced := ""
		for _, call := range tracedSync.FindAllSubmatch(calls, -1) {
			synced += fmt.Sprintf("%s\n", call[1])
		}
		var unsynced, unlisted []string
		for path, text := range contents() {
			name, _ := filepath.Rel(dir, path)
			if text == before[path] {
				continue
			}
			// A draft that is renamed into place may have more to its name.
			if !regexp.MustCompile(regexp.QuoteMeta(filepath.Dir(path)) + `/[^/\n]*` + regexp.QuoteMeta(filepath.Base(path))).MatchString(synced) {
				unsynced = append(unsynced, name)
			} else if !strings.Contains(synced, filepath.Dir(path)+"\n") {
				unlisted = append(unlisted, name)
			}
		}
		if len(unsynced)+len(unlisted) > 0 {
			t.Errorf("halyard %s has not synced %v, nor the folder of %v", args[0], unsynced, unlisted)
		}
	}
}

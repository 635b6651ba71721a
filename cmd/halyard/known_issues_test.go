package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A bug is open in three places at once: its file in the journal, the README's known issues, and the mark on its test.
func TestTheReadmeListsExactlyTheOpenBugs(t *testing.T) {
	const root = "../.."
	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	_, knownIssues, _ := strings.Cut(read(root+"/README.md"), "\n## Known issues\n")
	knownIssues, _, _ = strings.Cut(knownIssues, "\n## ")
	index := read(root + "/journal/README.md")

	closed := regexp.MustCompile(`\*\*Status: (fixed|a stated limit)\.\*\*`)
	open := map[string]bool{}
	entries, err := filepath.Glob(root + "/journal/bug-*.md")
	must(t, err)
	for _, path := range entries {
		name := filepath.Base(path)
		number := strings.TrimLeft(strings.Split(name, "-")[1], "0")
		open[number] = !closed.MatchString(read(path))
		if listed := strings.Contains(knownIssues, name); listed != open[number] {
			t.Errorf("bug %s is open: %v, and is among the README's known issues: %v", number, open[number], listed)
		}
		if !strings.Contains(index, name) {
			t.Errorf("the journal's index lacks %s", name)
		}
	}

	mark := regexp.MustCompile(`knownbug\.Open\(t, (\d+),`)
	must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == "node_modules" || entry.Name() == "out" {
			return fs.SkipDir
		}
		if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		for _, marked := range mark.FindAllStringSubmatch(read(path), -1) {
			if !open[marked[1]] {
				t.Errorf("%s expects a failure for bug %s, which the journal does not call open", path, marked[1])
			}
		}
		return nil
	}))
}

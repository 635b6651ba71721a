package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A bug is open in three places at once: its file in the journal, its entry among the limitations' open defects,
// and the mark on its test. An entry names the journal's file in a comment, which readers do not see.
func TestTheLimitationsListExactlyTheOpenBugs(t *testing.T) {
	const root = "../.."
	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	_, defects, _ := strings.Cut(read(root+"/docs/limitations.md"), "\n## Open defects\n")
	defects, _, _ = strings.Cut(defects, "\n## ")
	listed := map[string]bool{}
	for _, entry := range strings.Split(defects, "\n- ")[1:] {
		named := regexp.MustCompile(`<!-- (bug-\S+\.md) -->`).FindStringSubmatch(entry)
		if named == nil {
			t.Fatalf("this open defect names no file of the journal: %s", entry)
		}
		listed[named[1]] = true
	}
	index := read(root + "/journal/README.md")

	closed := regexp.MustCompile(`\*\*Status: (fixed|a stated limit)\.\*\*`)
	open := map[string]bool{}
	entries, err := filepath.Glob(root + "/journal/bug-*.md")
	must(t, err)
	for _, path := range entries {
		name := filepath.Base(path)
		number := strings.TrimLeft(strings.Split(name, "-")[1], "0")
		open[number] = !closed.MatchString(read(path))
		if listed[name] != open[number] {
			t.Errorf("bug %s is open: %v, and is among the open defects of docs/limitations.md: %v", number, open[number], listed[name])
		}
		delete(listed, name)
		if !strings.Contains(index, name) {
			t.Errorf("the journal's index lacks %s", name)
		}
	}
	for name := range listed {
		t.Errorf("docs/limitations.md names %s, which the journal lacks", name)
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

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const repository = "../.."

// A bug is open in three places at once: its file in the journal, its line among the README's known issues,
// and the mark on its test. A line names the journal's file in a comment, which readers do not see.
func TestTheKnownIssuesTheJournalAndTheExpectedFailuresAgree(t *testing.T) {
	listed, marked := knownIssues(t), expectedFailures(t)
	closed := regexp.MustCompile(`\*\*Status: (fixed|a stated limit)\.\*\*`)
	open, err := filepath.Glob(repository + "/journal/bugs/open/bug-*.md")
	must(t, err)
	fixed, err := filepath.Glob(repository + "/journal/bugs/fixed/*/bug-*.md")
	must(t, err)
	for _, path := range slices.Concat(open, fixed) {
		name := filepath.Base(path)
		number := strings.TrimLeft(strings.Split(name, "-")[1], "0")
		isOpen := !closed.MatchString(textOf(t, path))
		if isMarked := marked[number] != ""; listed[name] != isOpen || isMarked != isOpen {
			t.Errorf("%s is open: %v, is a known issue: %v, and has an expected failure: %v", name, isOpen, listed[name], isMarked)
		}
		if isOpen != slices.Contains(open, path) {
			t.Errorf("the status of %s does not suit its folder", path)
		}
		delete(listed, name)
		delete(marked, number)
	}
	for name := range listed {
		t.Errorf("the README names %s, which the journal lacks", name)
	}
	for number, path := range marked {
		t.Errorf("%s expects a failure for bug %s, which the journal lacks", path, number)
	}
}

// knownIssues returns the journal's files that the README's known issues name.
func knownIssues(t *testing.T) map[string]bool {
	_, section, found := strings.Cut(textOf(t, repository+"/README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	listed := map[string]bool{}
	for _, line := range strings.Split(section, "\n- ")[1:] {
		named := regexp.MustCompile(`<!-- (bug-\S+\.md) -->`).FindStringSubmatch(line)
		if named == nil {
			t.Fatalf("this known issue names no file of the journal: %s", line)
		}
		listed[named[1]] = true
	}
	return listed
}

// expectedFailures returns, for each bug that has a marked test, a file with such a mark.
func expectedFailures(t *testing.T) map[string]string {
	isTest := regexp.MustCompile(`(_test\.go|\.(test|spec)\.ts)$`)
	mark := regexp.MustCompile(`(?:knownbug\.Open\(t, |knownBug\()(\d+),`)
	marked := map[string]string{}
	must(t, filepath.WalkDir(repository, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == "node_modules" || entry.Name() == "out" {
			return fs.SkipDir
		}
		if isTest.MatchString(path) {
			for _, found := range mark.FindAllStringSubmatch(textOf(t, path), -1) {
				marked[found[1]] = path
			}
		}
		return nil
	}))
	return marked
}

func textOf(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

package planted

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const root = "../../.." // of the module

type bug struct {
	name, breaks, workload string
	inLiars                bool // the lab's liars need the bug too
	hunks                  []*hunk
}

type hunk struct {
	file     string
	old, new []string
}

func readBugs(t *testing.T) (bugs []bug) {
	paths, err := filepath.Glob("testdata/*.patch")
	if len(paths) == 0 {
		t.Fatal("found no patches:", err)
	}
	for _, path := range paths {
		b, err := readBug(path)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		bugs = append(bugs, b)
	}
	return bugs
}

func readBug(path string) (bug, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return bug{}, err
	}
	b := bug{name: strings.TrimSuffix(filepath.Base(path), ".patch")}
	var h *hunk
	for line := range strings.Lines(string(text)) {
		word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch {
		case word == "---":
			h = &hunk{file: rest}
			b.hunks = append(b.hunks, h)
		case word == "Breaks:":
			b.breaks = rest
		case word == "Workload:":
			b.workload = rest
		case word == "Liars:":
			b.inLiars = rest == "patched"
		case h == nil || word == "":
		case line[0] == '-':
			h.old = append(h.old, line[1:])
		case line[0] == '+':
			h.new = append(h.new, line[1:])
		default:
			h.old, h.new = append(h.old, line), append(h.new, line)
		}
	}
	if b.breaks == "" || b.workload == "" || h == nil {
		return b, fmt.Errorf("it needs a promise, a workload and a hunk")
	}
	return b, nil
}

// apply gives the lines of each file that the bug changes.
func (b bug) apply() (map[string][]string, error) {
	alike := func(a, b string) bool { return strings.TrimSpace(a) == strings.TrimSpace(b) }
	files := map[string][]string{}
	for _, h := range b.hunks {
		lines, read := files[h.file]
		if !read {
			text, err := os.ReadFile(filepath.Join(root, h.file))
			if err != nil {
				return nil, err
			}
			lines = slices.Collect(strings.Lines(string(text)))
		}
		var places []int
		for i := range len(lines) - len(h.old) + 1 {
			if slices.EqualFunc(lines[i:i+len(h.old)], h.old, alike) {
				places = append(places, i)
			}
		}
		if len(places) != 1 {
			return nil, fmt.Errorf("update testdata/%s.patch: %s has these lines %d times, not once:\n%s", b.name, h.file, len(places), strings.Join(h.old, ""))
		}
		files[h.file] = slices.Replace(lines, places[0], places[0]+len(h.old), h.new...)
	}
	return files, nil
}

func TestEveryPatchApplies(t *testing.T) {
	for _, b := range readBugs(t) {
		if _, err := b.apply(); err != nil {
			t.Error(err)
		}
	}
}

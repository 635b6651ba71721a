package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// An entry is a folder in the map of docs/internals/code-map.md.
type entry struct {
	path  string
	below bool // the folders below it are included
	layer string
	depth int // of its layer, from the top
}

// readMap returns the entries from the top down. Each table is a layer.
func readMap(t *testing.T) (entries []entry) {
	text, err := os.ReadFile("../../docs/internals/code-map.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "## Map of the code")
	section, _, _ = strings.Cut(section, "\n## ")
	var e entry
	for line := range strings.Lines(section) {
		row, ok := strings.CutPrefix(line, "| ")
		first, _, _ := strings.Cut(row, " |")
		if ok && !strings.HasPrefix(first, "`") {
			e.layer, e.depth = first, e.depth+1
		} else if ok {
			for name := range strings.SplitSeq(first, ", ") {
				e.path, e.below = strings.CutSuffix(strings.Trim(name, "`"), "/...")
				entries = append(entries, e)
			}
		}
	}
	return entries
}

func TestTheMapHasEveryPackageAndImportsPointDownwards(t *testing.T) {
	entries := readMap(t)
	for _, e := range entries {
		if _, err := os.Stat(filepath.Join("..", "..", e.path)); err != nil {
			t.Errorf("the map names %s: %v", e.path, err)
		}
	}
	find := func(path string) entry {
		i := slices.IndexFunc(entries, func(e entry) bool { return path == e.path || e.below && strings.HasPrefix(path, e.path+"/") })
		if i < 0 {
			t.Fatalf("the map in docs/internals/code-map.md lacks %s", path)
		}
		return entries[i]
	}
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil || len(out) == 0 {
		t.Fatal("listing the packages:", err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		own := strings.TrimPrefix(paths[0], module)
		if strings.Contains(own, "/node_modules/") {
			continue
		}
		from := find(own)
		for _, imported := range paths[1:] {
			if path, ours := strings.CutPrefix(imported, module); ours && find(path).depth < from.depth {
				t.Errorf("%s (%s) imports %s (%s)", own, from.layer, path, find(path).layer)
			}
		}
	}
}

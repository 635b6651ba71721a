package main

import (
	"path/filepath"
	"slices"
	"testing"
)

// The edits name lines of other files, and must change when those do.
func TestEveryEditStillApplies(t *testing.T) {
	root, err := linkToolchain(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if err := (sources{}).apply(filepath.Join(root, "src", "runtime"), runtimeEdits); err != nil {
		t.Error("Go's runtime:", err)
	}
	if err := (sources{}).apply(filepath.Join(root, "src"), libraryEdits); err != nil {
		t.Error("Go's library:", err)
	}
	if err := (sources{}).apply(filepath.Join("..", "..", ".."), crewEdits); err != nil {
		t.Error("the matcher's goroutines:", err)
	}
	if err := (sources{}).apply(filepath.Join("..", "..", ".."), sizeEdits); err != nil {
		t.Error("the engine's sizes:", err)
	}
	patches, _ := filepath.Glob("../adversary/testdata/*.patch") // fails only for a bad pattern
	inFolders, _ := filepath.Glob("../adversary/testdata/*/*.patch")
	ofTheStorm, _ := filepath.Glob("../../../audit/storm/testdata/*.patch")
	for _, patch := range slices.Concat(patches, inFolders, ofTheStorm) {
		edits, err := readPatch(patch)
		if err == nil {
			err = (sources{}).apply(filepath.Join("..", "..", ".."), edits)
		}
		if err != nil {
			t.Errorf("planting %s: %v", patch, err)
		}
	}
	for name, edits := range plants {
		if err := (sources{}).apply(filepath.Join("..", "..", ".."), edits); err != nil {
			t.Errorf("planting %s: %v", name, err)
		}
	}
}

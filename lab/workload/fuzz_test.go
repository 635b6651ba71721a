package workload

import (
	"os"
	"path/filepath"
	"testing"
)

// FuzzParse starts from the workloads that ship, at a scale that is quick to draw.
func FuzzParse(f *testing.F) {
	paths, _ := filepath.Glob(filepath.Join("..", "..", "workloads", "*.toml"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if w, err := Parse(text, Overrides{Scale: 0.01}); err == nil && len(w.Phases) == 0 {
			t.Error("a workload with no phase was accepted")
		}
	})
}

package testkit

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// Examples returns the code blocks of one language from all the Markdown pages in a folder.
// It fails the test if there are none.
func Examples(t testing.TB, folder, language string) []string {
	t.Helper()
	pages, err := filepath.Glob(filepath.Join(folder, "*.md"))
	if err != nil {
		t.Fatal(err)
	}
	fenced := regexp.MustCompile("(?s)```" + regexp.QuoteMeta(language) + "\n(.*?)```")
	var examples []string
	for _, page := range pages {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range fenced.FindAllSubmatch(text, -1) {
			examples = append(examples, string(found[1]))
		}
	}
	if len(examples) == 0 {
		t.Fatalf("%s has no %s examples", folder, language)
	}
	return examples
}

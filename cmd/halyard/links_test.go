package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	markdownLink = regexp.MustCompile(`\]\(([^)\s:#]*)(?:#([^)\s]+))?\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN_ -]`)
	notSource    = []string{".git", "journal", "node_modules", "out", "dist"}
)

// The journal is history, so its links may name what has gone.
func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) {
	followed := 0
	require.NoError(t, filepath.WalkDir(repository, func(page string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains(notSource, entry.Name()) {
			return fs.SkipDir
		}
		if filepath.Ext(page) != ".md" {
			return nil
		}
		for _, link := range markdownLink.FindAllStringSubmatch(textOf(t, page), -1) {
			followed++
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			} else if anchor != "" && !slices.Contains(anchorsOf(textOf(t, target)), anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", page, link[1], anchor)
			}
		}
		return nil
	}))
	require.Greater(t, followed, 100)
}

func TestEveryTestThatAPromiseNamesExists(t *testing.T) {
	named := regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(textOf(t, filepath.Join(repository, "audit/promises.md")), -1)
	require.Greater(t, len(named), 50)
	declaration, exists := regexp.MustCompile(`(?m)^func (Test\w+)`), map[string]bool{}
	require.NoError(t, filepath.WalkDir(repository, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(notSource, entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			for _, found := range declaration.FindAllStringSubmatch(textOf(t, path), -1) {
				exists[found[1]] = true
			}
		}
		return err
	}))
	for _, name := range named {
		if !exists[name[1]] {
			t.Errorf("audit/promises.md names %s, which does not exist", name[1])
		}
	}
}

func anchorsOf(page string) []string {
	var anchors []string
	for _, found := range heading.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return anchors
}

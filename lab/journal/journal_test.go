package main

import (
	"maps"
	"os"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheIndexesAndLinksAreUpToDate(t *testing.T) {
	edits, err := pendingEdits(os.DirFS("../.."))
	require.NoError(t, err)
	require.Empty(t, slices.Sorted(maps.Keys(edits)), "run: go run ./lab/journal")
}

func file(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }

func TestLinksFollowAnEntryThatMoves(t *testing.T) {
	edits, err := pendingEdits(fstest.MapFS{
		"docs/a.md":                           file("[it](../journal/bugs/open/bug-7-x.md#cause)"),
		"a.go":                                file("// See journal/bugs/open/bug-7-x.md."),
		"journal/bugs/fixed/api/bug-7-x.md":   file("# Seven\n[page](../../../docs/a.md), [other](bug-10-y.md), [gone](../../../docs/b.md)"),
		"journal/bugs/open/bug-10-y.md":       file("# Ten"),
		"journal/bugs/open/bug-9-z.md":        file("# Nine"),
		"journal/decisions/api/old-design.md": file("# Old\n\nStatus: replaced by another."),
	})
	require.NoError(t, err)
	require.Equal(t, "[it](../journal/bugs/fixed/api/bug-7-x.md#cause)", edits["docs/a.md"])
	require.Equal(t, "// See journal/bugs/fixed/api/bug-7-x.md.", edits["a.go"])
	require.Equal(t, "# Seven\n[page](../../../../docs/a.md), [other](../../open/bug-10-y.md), [gone](../../../docs/b.md)", edits["journal/bugs/fixed/api/bug-7-x.md"])
	require.Contains(t, edits["journal/bugs/README.md"], "## open\n\n- [Nine](open/bug-9-z.md)\n- [Ten](open/bug-10-y.md)\n\n## fixed/api\n")
	require.Contains(t, edits["journal/decisions/README.md"], "- [Old](api/old-design.md) (replaced)\n")
}

func TestWhatOnlyAWriterCanMendIsNamed(t *testing.T) {
	_, err := pendingEdits(fstest.MapFS{
		"a.go":                         file("// See journal/never-written.md."),
		"journal/decisions/api/new.md": file("# New"),
	})
	require.ErrorContains(t, err, "a.go names journal/never-written.md")
	require.ErrorContains(t, err, "journal/decisions/api/new.md needs a line")
}

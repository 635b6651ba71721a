package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const indexName = "README.md"

// A section is a folder of the journal that has an index.
type section struct {
	folder, title string
	hasStatus     bool
}

var sections = []section{
	{"journal/decisions", "Decisions", true},
	{"journal/bugs", "Bugs", false},
	{"journal/runs", "Runs and reviews", false},
	{"journal/tests", "Tests that were moved or changed", false},
}

var (
	statusLine = regexp.MustCompile(`(?m)^\**Status: (current|replaced)`)
	bugNumber  = regexp.MustCompile(`^bug-(\d+)`)
)

// indexes returns the text that each section's index should have.
func (t tree) indexes() (map[string]string, error) {
	names := slices.SortedFunc(maps.Keys(t), inIndexOrder)
	indexes := map[string]string{}
	var faults []error
	for _, s := range sections {
		var index strings.Builder
		fmt.Fprintf(&index, "# %s\n\n`go run ./lab/journal` writes this index.\n", s.title)
		heading := ""
		for _, name := range names {
			link, isInside := strings.CutPrefix(name, s.folder+"/")
			if !isInside || link == indexName || path.Ext(name) != ".md" {
				continue
			}
			if folder := path.Dir(link); folder != heading {
				if heading = folder; folder != "." {
					fmt.Fprintf(&index, "\n## %s\n", folder)
				}
				index.WriteString("\n")
			}
			line, err := s.line(link, t[name])
			index.WriteString(line)
			faults = append(faults, err)
		}
		indexes[path.Join(s.folder, indexName)] = index.String()
	}
	return indexes, errors.Join(faults...)
}

// line is an entry's line in the index.
func (s section) line(link, text string) (string, error) {
	firstLine, _, _ := strings.Cut(text, "\n")
	title, hasTitle := strings.CutPrefix(firstLine, "# ")
	status := statusLine.FindStringSubmatch(text)
	switch {
	case !hasTitle:
		return "", fmt.Errorf("%s/%s does not begin with a title", s.folder, link)
	case s.hasStatus && status == nil:
		return "", fmt.Errorf(`%s/%s needs a line that begins "Status: current" or "Status: replaced"`, s.folder, link)
	case s.hasStatus && status[1] == "replaced":
		return fmt.Sprintf("- [%s](%s) (replaced)\n", title, link), nil
	}
	return fmt.Sprintf("- [%s](%s)\n", title, link), nil
}

// inIndexOrder sorts by folder, with the shallower first, and then by a bug's number or an entry's name.
func inIndexOrder(a, b string) int {
	return cmp.Or(
		cmp.Compare(strings.Count(a, "/"), strings.Count(b, "/")),
		cmp.Compare(path.Dir(a), path.Dir(b)),
		cmp.Compare(numberOf(a), numberOf(b)),
		cmp.Compare(a, b),
	)
}

// numberOf is the number of the bug in a file's name, or 0.
func numberOf(name string) int {
	found := bugNumber.FindStringSubmatch(path.Base(name))
	if found == nil {
		return 0
	}
	number, _ := strconv.Atoi(found[1])
	return number
}

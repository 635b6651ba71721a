package main

import (
	"fmt"
	"os"
	"strings"
)

// readPatch turns each hunk of a unified diff into an edit. Line numbers are ignored, so a patch goes on
// applying while the code around it moves. Whatever comes before the first file is a comment.
func readPatch(path string) ([]edit, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var edits []edit
	var file string
	var hunk *edit
	for line := range strings.Lines(string(text)) {
		switch {
		case strings.HasPrefix(line, "diff "), strings.HasPrefix(line, "--- "):
			hunk = nil
		case strings.HasPrefix(line, "+++ b/"):
			file = strings.TrimSpace(strings.TrimPrefix(line, "+++ b/"))
		case strings.HasPrefix(line, "@@"):
			edits = append(edits, edit{file: file})
			hunk = &edits[len(edits)-1]
		case hunk == nil:
		case line[0] == '-':
			hunk.old += line[1:]
		case line[0] == '+':
			hunk.new += line[1:]
		default:
			context := strings.TrimPrefix(line, " ")
			hunk.old += context
			hunk.new += context
		}
	}
	if len(edits) == 0 {
		return nil, fmt.Errorf("%s changes nothing", path)
	}
	return edits, nil
}

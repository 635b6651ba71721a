package main

import (
	"strings"
	"testing"
)

// noNode stands in for the commands of a step that need a running validator.
const noNode = "systemctl() { :; }; halyard() { :; }\n"

// Bug 245. Going back is interrupted after each of its lines in turn, and is then run again from the start.
func TestTheGuidesRollbackCanBeRepeated(t *testing.T) {
	m := newGuide(t, 1).machine("ana")
	install(t, m.path("good"), "#!/bin/sh\n# The good release.\n")
	install(t, m.path("new"), "#!/bin/sh\n# The bad release.\n")
	upgrade := m.steps["upgrade"]
	const back = noNode + "NEW=$BIN.old\n"
	interrupted := ""
	for line := range strings.Lines(upgrade) {
		interrupted += line
		m.do(`install good "$BIN"`)
		m.do(noNode + upgrade)
		m.do(`cmp "$NEW" "$BIN"`)

		m.do(back + interrupted)
		m.do(back + upgrade)
		if _, err := m.shell(`cmp good "$BIN"`); err != nil {
			t.Errorf("the bad release is back, after an interruption at: %s", line)
		}
	}
}

package trader

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
)

// A withdrawal's destination is any text of its owner's, and a custodian reads it on a terminal.
func TestAStrangersTextCannotSteerTheTerminal(t *testing.T) {
	const destination = "bank\x1b[2K\r\n2027-01-01  deposit\t1000000\u009b2J\u202eknab\U000e0041"
	steers := func(c rune) bool { return c != '\n' && !unicode.IsPrint(c) }
	for _, asJSON := range []bool{false, true} {
		var out strings.Builder
		rows := newTable("KIND", "TO")
		rows.add("withdrawal", destination)
		s := &session{out: &out, json: asJSON}
		if err := s.report(destination, "%s", rows.or("")); err != nil {
			t.Fatal(err)
		}
		if strings.ContainsFunc(out.String(), steers) {
			t.Errorf("it printed %q", &out)
		}
		if !asJSON && strings.Count(out.String(), "\n") != 2 {
			t.Errorf("one row was printed as several: %q", &out)
		}
		var decoded string
		if asJSON && (json.Unmarshal([]byte(out.String()), &decoded) != nil || decoded != destination) {
			t.Errorf("the JSON no longer holds the text: %q", &out)
		}
	}
}

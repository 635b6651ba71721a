package trader

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// report prints value as JSON if --json was given, and otherwise the text.
func (s *session) report(value any, format string, args ...any) error {
	if !s.json {
		_, err := fmt.Fprintln(s.out, Printable(fmt.Sprintf(format, args...)))
		return err
	}
	if message, ok := value.(proto.Message); ok {
		value = asJSON(message)
	}
	text, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintln(s.out, printableJSON(string(text)))
	}
	return err
}

// asJSON is a message as the API itself writes it.
func asJSON(message proto.Message) json.RawMessage {
	text, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message) // only invalid UTF-8 fails, and decoding refuses it
	return text
}

// Printable keeps a stranger's text from steering the terminal.
func Printable(text string) string {
	return strings.Map(func(c rune) rune {
		if c == '\n' || unicode.IsPrint(c) {
			return c
		}
		return '?'
	}, text)
}

// printableJSON escapes what JSON lets through but a terminal would obey, such as C1 controls and changes of direction.
func printableJSON(text string) string {
	var escaped strings.Builder
	for _, c := range text {
		if c == '\n' || unicode.IsPrint(c) {
			escaped.WriteRune(c)
			continue
		}
		for _, half := range utf16.Encode([]rune{c}) {
			fmt.Fprintf(&escaped, `\u%04x`, half)
		}
	}
	return escaped.String()
}

// table is rows of text under a heading, printed in columns.
type table struct{ rows [][]string }

func newTable(heading ...string) *table { return &table{[][]string{heading}} }

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = strings.ReplaceAll(Printable(fmt.Sprint(cell)), "\n", "?") // or a stranger's text could forge a row
	}
	t.rows = append(t.rows, row)
}

// or is the table, or the given text if it has only its heading.
func (t *table) or(empty string) string {
	if len(t.rows) == 1 {
		return empty
	}
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, row := range t.rows {
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}
	_ = w.Flush() // a Builder cannot fail
	var lines []string
	for line := range strings.Lines(b.String()) {
		lines = append(lines, strings.TrimRight(line, " \n"))
	}
	return strings.Join(lines, "\n")
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func clock(t unit.Time) string { return t.Clock().Local().Format(time.DateTime) }

// percent writes a share, such as "0.0005", as "0.05%".
func percent(share string) string {
	n, err := unit.ParseSteps(share, 1)
	if err != nil {
		return share
	}
	return unit.FormatSteps(n, 100) + "%"
}

// cents writes dollars to the cent, for people. JSON has the exact amount.
func cents(dollars string) string {
	amount, err := unit.ParseMicros(dollars)
	if err != nil {
		return dollars
	}
	const cent = unit.USD / 100
	whole := amount / cent // towards zero, so that an amount shown as withdrawable is
	return fmt.Sprintf("%s%d.%02d", when(whole < 0, "-"), max(whole, -whole)/100, max(whole, -whole)%100)
}

// parseClientID reads up to 16 bytes of text, or 32 hex digits.
func parseClientID(text string) (id unit.ClientID, err error) {
	b, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil || len(b) != len(id) {
		b = []byte(text)
	}
	if len(b) > len(id) {
		return id, fmt.Errorf("%w: --client-id is up to 16 bytes of text, or 32 hex digits", usage.Err)
	}
	copy(id[:], b)
	return id, nil
}

// formatClientID shows an ID in hex as it was typed, if it was typed as text.
func formatClientID(digits string) string {
	b, _ := hex.DecodeString(digits) // what is not hex is shown as it is
	if text := string(bytes.TrimRight(b, "\x00")); text != "" && !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' }) {
		return text
	}
	return digits
}

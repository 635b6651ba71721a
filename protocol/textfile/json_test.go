package textfile_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type venue struct {
	Name    string `json:"name"`
	Note    string `json:"note,omitempty"`
	Markets []struct {
		Fee   unit.Micros `json:"fee"`
		Grace uint32      `json:"grace"`
	} `json:"markets"`
}

const sample = `{
  "name": "Zürich",
  "markets": [
    {"fee": "0", "grace": 0},
    {
      "fee": "1.5",
      "grace": 7
    }
  ]
}`

func TestFilesLoadAsEditorsSaveThem(t *testing.T) {
	for _, saved := range []encoding.Encoding{
		unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		file, err := saved.NewEncoder().String(strings.ReplaceAll(sample, "\n", "\r\n"))
		if err != nil {
			t.Fatal(err)
		}
		var v venue
		if err := textfile.UnmarshalJSON([]byte(file), &v, textfile.Complete); err != nil || v.Name != "Zürich" || v.Markets[1].Fee != 1_500_000 {
			t.Errorf("%v: got %+v, %v", saved, v, err)
		}
	}
}

func TestErrorsNameTheLineAndField(t *testing.T) {
	for _, c := range []struct {
		old, new    string
		refusedFrom textfile.Strictness
		want        string
	}{
		{`"1.5"`, `"5,000"`, textfile.IgnoreUnknown, `line 6: markets[1].fee: "5,000" is not a decimal number`},
		{`"1.5"`, `1.5`, textfile.IgnoreUnknown, "line 6: markets[1].fee: its value must be in double quotes"},
		{`7`, `"7"`, textfile.IgnoreUnknown, "line 7: markets[1].grace: it must be a whole number"},
		{`7`, `7.5`, textfile.IgnoreUnknown, "line 7: markets[1].grace: it must be a whole number"},
		{`7`, `7,`, textfile.IgnoreUnknown, "line 7: markets[1]: invalid character ','"},
		{"]\n}", "]", textfile.IgnoreUnknown, "line 9: the file ends too soon"},
		{"]\n}", "]\n}}", textfile.IgnoreUnknown, "line 10: invalid character '}' after top-level value"},
		{`7`, `7, "fe": 1`, textfile.RefuseUnknown, "line 7: markets[1].fe: unknown field"},
		{`7`, `7, "fee": "2"`, textfile.Complete, "line 7: markets[1].fee: it is given twice"},
		{`7`, `7, "Fee": "2"`, textfile.Complete, "line 7: markets[1].Fee: unknown field"},
		{`"fee": "1.5",`, ``, textfile.Complete, "line 5: markets[1].fee: it is missing"},
		{`"1.5"`, `null`, textfile.Complete, "line 5: markets[1].fee: it is missing"},
		{`"name": "Zürich",`, ``, textfile.Complete, "line 1: name: it is missing"},
	} {
		for strictness := range textfile.Complete + 1 {
			err := textfile.UnmarshalJSON([]byte(strings.Replace(sample, c.old, c.new, 1)), new(venue), strictness)
			if strictness < c.refusedFrom && err != nil {
				t.Errorf("%s at strictness %d: %v", c.new, strictness, err)
			}
			if strictness >= c.refusedFrom && !strings.HasPrefix(fmt.Sprint(err), c.want) {
				t.Errorf("%s at strictness %d: got %v, want %s", c.new, strictness, err, c.want)
			}
		}
	}
}

package config

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestHistoryLastsAsLongAsBlocksUnlessTheOperatorSays(t *testing.T) {
	const day = 24 * time.Hour
	g := testkit.Genesis(4, 1)
	g.Rules.BlockInterval = 250_000
	for _, c := range []struct {
		settings    string
		least, most time.Duration
	}{
		{"", 50 * 366 * day, 200 * 366 * day},
		{"history.keep = '0s'", 50 * 366 * day, 200 * 366 * day},
		{"keep_blocks = 138240000", 400 * day, 400 * day},
		{"keep_blocks = 64", 30 * day, 30 * day},
		{"history.keep = '720h'", 30 * day, 30 * day}, // as earlier releases wrote it
	} {
		settings, err := Parse([]byte(c.settings))
		if err != nil {
			t.Fatal(err)
		}
		if keep := settings.HistoryKeep(g); keep < c.least || keep > c.most {
			t.Errorf("with %q history is kept for %v", c.settings, keep)
		}
	}
}

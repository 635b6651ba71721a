package seating

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 3003. A kill has left the file some blocks ahead of the archive.
func TestACopyOfTheFileProvesNoBlockThatItsArchiveLacks(t *testing.T) {
	c := founded(3)
	for _, applied := range []unit.Height{91, 99, 191, 199, 291, 299} {
		for _, lag := range []unit.Height{0, 1, 12} {
			saved, killed, to := applied-lag, c.follow(t, applied), filepath.Join(t.TempDir(), FileName)
			newest, err := CopyWithin(killed.path, to, c.Terms(charter.OfGenesis), c.ledgerAfter(saved).History, saved)
			require.NoError(t, err)
			require.Equal(t, killed.Whole(), newest)
			require.Equal(t, c.follow(t, saved).Whole(), c.open(t, to).Whole(), "the archive has %d of %d blocks", saved, applied)
		}
	}
}

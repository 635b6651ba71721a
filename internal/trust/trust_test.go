package trust

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheNextRunKnowsWhoHasRetired(t *testing.T) {
	founder, folder := handovertest.Of(0), t.TempDir()
	resume := func(chainID string) (*client.Verifier, error) {
		g := &genesis.Genesis{ChainID: chainID, Validators: genesis.Validators{{Key: founder.Members()[0].Key, Power: 1}}}
		return Resume(g, folder, func(err error) { t.Error(err) })
	}
	first, err := resume("test")
	require.NoError(t, err)
	require.NoError(t, first.Learn(founder.HandOver("test", 10, handovertest.Of(1))))

	second, err := resume("test")
	require.NoError(t, err)
	require.ErrorIs(t, second.Learn(founder.HandOver("test", 20, handovertest.Of(2))), client.ErrBadProof)
	rehearsal, err := resume("rehearsal")
	require.NoError(t, err)
	require.NoError(t, rehearsal.Learn(founder.HandOver("rehearsal", 20, handovertest.Of(2))))

	files, _ := filepath.Glob(filepath.Join(folder, "handovers", "*"))
	for _, file := range files {
		require.NoError(t, os.Truncate(file, 100))
	}
	_, err = resume("test")
	require.ErrorContains(t, err, "Delete it")
}

func TestARunThatBeganEarlierDoesNotUndoWhatAnotherHasSaved(t *testing.T) {
	founder, second, third := handovertest.Of(0), handovertest.Of(1), handovertest.Of(2)
	g := &genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: founder.Members()[0].Key, Power: 1}}}
	folder, warnings := t.TempDir(), 0
	resume := func() *client.Verifier {
		verifier, err := Resume(g, folder, func(error) { warnings++ })
		require.NoError(t, err)
		return verifier
	}
	lagging, misled := resume(), resume()
	require.NoError(t, resume().Learn(founder.HandOver("test", 10, second), second.HandOver("test", 20, third)))

	require.NoError(t, lagging.Learn(founder.HandOver("test", 10, second)))
	require.Equal(t, third.Members(), resume().Validators(40).Members)
	require.Zero(t, warnings)
	require.NoError(t, misled.Learn(founder.HandOver("test", 30, handovertest.Of(9))))
	require.Equal(t, third.Members(), resume().Validators(40).Members)
	require.Equal(t, 1, warnings)
}

func TestOfRunsThatSaveAtOnceTheLongestListWins(t *testing.T) {
	g := &genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: handovertest.Of(0).Members()[0].Key, Power: 1}}}
	var all []handover.Handover
	for i := range 4 {
		all = append(all, handovertest.Of(i).HandOver("test", unit.Height(10*(i+1)), handovertest.Of(i+1)))
	}
	for range 10 {
		path := filepath.Join(t.TempDir(), "handovers", "test.json")
		var runs sync.WaitGroup
		for known := range len(all) {
			runs.Go(func() {
				if err := saveHandovers(g, path, all[:known+1]); err != nil {
					t.Error(err)
				}
			})
		}
		runs.Wait()
		saved, err := loadHandovers(path)
		require.NoError(t, err)
		require.Equal(t, len(all), len(saved))
	}
}

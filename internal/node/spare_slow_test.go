package node

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/history"
)

func TestAValidatorWhoseStoreLacksFilesMakesNoOtherSpare(t *testing.T) {
	n, store, away := newComebackNetwork(t), t.TempDir()+"/store", t.TempDir()
	require.NoError(t, os.Mkdir(store, 0o700))
	t.Cleanup(func() { n.stop(0, 1, 2, 3) })
	n.configs[1].Settings.Store = config.Store{Location: store, LocalBlocks: 64}
	report := func(v int) (r health.Report) {
		if response, err := http.Get("http://" + n.configs[v].Settings.Listen.Admin + "/status"); err == nil {
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&r) // The caller waits for a report that says more than none.
		}
		return r
	}
	isSpare := func() bool {
		r := report(0)
		return r.CanBeSpared()
	}
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	for range 8 { // One fill is too small for a file.
		n.fill(0)
	}
	// Only files of the history go missing, since the node would fetch any others again. Those are made once a minute.
	require.True(t, comebackWithin(5*time.Minute, func() bool {
		markers, _ := filepath.Glob(filepath.Join(n.configs[1].Dir, historyDir+history.VolumesSuffix, "*.stored")) // The pattern is sound.
		return len(markers) > 0
	}))
	n.stop(1)
	n.setUp("its last bulletin to lapse", func() bool { return report(0).Network.States[census.Down] == 1 })
	missing, _ := filepath.Glob(store + "/history/*.vol")
	for _, file := range missing {
		require.NoError(t, os.Rename(file, filepath.Join(away, filepath.Base(file))))
	}
	n.start(1)
	n.ready(1)
	n.setUp("it to miss only its files", func() bool {
		r := report(1)
		return r.Storage.LacksFiles() && !r.Backfill.Unfinished
	})
	require.False(t, comebackWithin(10*time.Second, isSpare), "it counts a validator that says that its past is not whole")
	for _, file := range missing {
		require.NoError(t, os.Rename(filepath.Join(away, filepath.Base(file)), file))
	}
	n.setUp("it to be spare once the files are back", isSpare)
}

package recovery

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Of the f+1 who offered a checkpoint, f were liars and have left, and the honest one has crashed.
func TestADownloadWhoseDonorsAreAllGoneEndsSoon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var c checkpoint
		c.Height, c.Chunks.Count = 1, 1
		began := time.Now()
		_, err := newDownload(t.Context(), c, []unit.Validator{0, 1}, func(unit.Validator, get) {}).Read(make([]byte, 1))
		if took := time.Since(began); err == nil || took > 6*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

package booksync

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// Trading must go on within 30 s of the loss of every book.
func TestALiarWithATrueCopyDoesNotPutOffAReset(t *testing.T) {
	if knownbug.Open(t, 130, "it consents to a reset only after") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		s.tease(0, s.copyOf(make([]byte, 32*transfer.ChunkBytes)))
		if took := s.run(); took > 30*time.Second {
			t.Errorf("it consents to a reset only after %v", took)
		}
	})
}

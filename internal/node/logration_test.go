package node

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

func TestAPeerCannotFillTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var written strings.Builder
		logger := rationed(slog.New(slog.NewTextHandler(&written, nil))).With("module", "consensus")
		huge := strings.Repeat("x", 4*maxLogValue)
		for range 10 * logBurst {
			logger.Warn("a peer sent an invalid message", "message", huge)
		}
		logger.Warn("something else")
		if written.Len() > logBurst*(maxLogValue+200) || !strings.Contains(written.String(), "something else") {
			t.Errorf("a flood wrote %d bytes, or hid another line", written.Len())
		}

		written.Reset()
		for i := range 10 * maxLogKinds {
			logger.Warn(fmt.Sprint("unknown message ", i))
		}
		if lines := strings.Count(written.String(), "\n"); lines > maxLogKinds+logBurst {
			t.Errorf("a flood of different texts wrote %d lines", lines)
		}
	})
}

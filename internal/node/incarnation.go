package node

import (
	"os"
	"strconv"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// incarnationFile, in the data folder, holds the number of the last incarnation in which this validator sealed a batch.
const incarnationFile = "incarnation"

// lastIncarnation is 0 if the file is missing or garbled. A validator must be able to start on an empty disk.
func (n *node) lastIncarnation() uint64 {
	text, err := os.ReadFile(dataFolder(n.Dir).path(incarnationFile))
	if err != nil {
		return 0
	}
	incarnation, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0
	}
	return incarnation
}

// saveIncarnation only logs a failure, because the lane must carry its cancels all the same.
func (n *node) saveIncarnation(incarnation uint64) {
	text := strconv.FormatUint(incarnation, 10)
	if err := durable.WriteFile(dataFolder(n.Dir).path(incarnationFile), []byte(text), 0o644); err != nil {
		n.Logger.Warn("the lane's incarnation could not be saved", "err", err)
	}
}

// Package cutlogtest gives tests a log that needs no disk.
package cutlogtest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/cutlog"
)

// Empty is a log in memory.
func Empty() *cutlog.Log {
	log, err := cutlog.Open(vfs.NewMem(), "/cuts")
	if err != nil {
		panic(err)
	}
	return log
}

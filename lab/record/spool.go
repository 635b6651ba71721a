package record

import (
	"errors"
	"io"
	"slices"
	"sync"
)

// spoolWrites bounds the writes that wait for the disk. The packer makes three for each block of 64 KiB, so it is minutes' worth.
const spoolWrites = 1 << 16

// A spool writes to a file on a goroutine of its own. Every client waits for the log, so none must wait for its disk.
type spool struct {
	writes chan []byte
	Close  func() error // waits for the writes, and reports the first that failed
}

func newSpool(file io.WriteCloser) *spool {
	writes, done := make(chan []byte, spoolWrites), make(chan error, 1)
	go func() {
		var err error
		for b := range writes {
			if err == nil {
				_, err = file.Write(b)
			}
		}
		done <- errors.Join(err, file.Close())
	}()
	return &spool{writes, sync.OnceValue(func() error {
		close(writes)
		return <-done
	})}
}

func (s *spool) Write(b []byte) (int, error) {
	s.writes <- slices.Clone(b)
	return len(b), nil
}

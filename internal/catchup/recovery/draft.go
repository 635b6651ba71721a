package recovery

import (
	"fmt"
	"io"
	"os"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A draft is synced each time that it has grown by syncEvery. One sync of a whole book would hold up those of votes
// and cuts for as long as the disk takes to write it, and all validators write their anchors at the same time.
const syncEvery = 8 << 20

// A syncer is a file, or what stands in for one in a test.
type syncer interface {
	io.Writer
	Sync() error
}

// A steadyWriter never leaves much unsynced.
type steadyWriter struct {
	to       syncer
	unsynced int
}

func (w *steadyWriter) Write(p []byte) (int, error) {
	n, err := w.to.Write(p)
	w.unsynced += n
	if err != nil || w.unsynced < syncEvery {
		return n, err
	}
	w.unsynced = 0
	return n, w.to.Sync()
}

// A draft is a file of an anchor while it is being written. It gets its name only once it is whole and synced.
type draft struct {
	steadyWriter
	file *os.File
	path string
}

func (f *AnchorFolder) newDraft(height unit.Height, suffix string) (*draft, error) {
	file, err := os.CreateTemp(f.dir, fmt.Sprint(height, ".*.draft"))
	if err != nil {
		return nil, err
	}
	return &draft{steadyWriter{to: file}, file, f.path(height, suffix)}, nil
}

func (d *draft) commit() error {
	if err := d.file.Sync(); err != nil {
		return err
	}
	return durable.Rename(d.file.Name(), d.path)
}

// close deletes the draft, unless it has been committed. If that fails, it goes with its anchor.
func (d *draft) close() {
	_ = d.file.Close()
	_ = os.Remove(d.file.Name())
}

// writeFile replaces one file of the anchor of that height with what fill writes.
func (f *AnchorFolder) writeFile(height unit.Height, suffix string, fill func(io.Writer) error) error {
	d, err := f.newDraft(height, suffix)
	if err != nil {
		return err
	}
	defer d.close()
	if err := fill(d); err != nil {
		return err
	}
	return d.commit()
}

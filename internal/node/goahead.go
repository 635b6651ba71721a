package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/durable"
	"github.com/halyard-exchange/halyard/internal/engine"
	"github.com/halyard-exchange/halyard/internal/signrecord"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A go-ahead reaches a running validator through these files in its data folder. So it takes the right to write
// there, and not merely the reach of the admin port.
const (
	goAheadFile = "go-ahead"
	verdictFile = "go-ahead-verdict" // empty if the go-ahead was taken, and else why not

	goAheadEvery = 250 * time.Millisecond
)

// A GoAhead is an operator's word that a block is the newest that was ever decided. It lets a validator which may
// have forgotten what it signed go on without the peers that it cannot reach.
type GoAhead struct {
	Height unit.Height `json:"height"`
	Root   string      `json:"root"` // of the ledger after that block, in hex
}

// Give hands the go-ahead to the validator that runs on a data folder, and returns nil once that has taken it.
func (g GoAhead) Give(ctx context.Context, dir string) error {
	request, verdict := filepath.Join(dir, goAheadFile), filepath.Join(dir, verdictFile)
	if err := removeIfThere(verdict); err != nil {
		return err
	}
	text, _ := json.Marshal(g) // A number and a string cannot fail.
	if err := durable.WriteFile(request, text, 0o644); err != nil {
		return err
	}
	defer os.Remove(request)
	defer os.Remove(verdict)
	for watch.Sleep(ctx, goAheadEvery) == nil {
		refusal, err := os.ReadFile(verdict)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err == nil && len(refusal) > 0:
			return errors.New(string(refusal))
		}
		return err
	}
	return errors.New("no validator has read the go-ahead: it must be running")
}

// takeGoAheads passes the operator's go-aheads to the engine. One that was there before the start is dropped, since
// it may have come from a backup.
func (n *node) takeGoAheads(ctx context.Context, consensus *engine.Engine) error {
	request := filepath.Join(n.Dir, goAheadFile)
	if err := removeIfThere(request); err != nil {
		return err
	}
	for watch.Sleep(ctx, goAheadEvery) == nil {
		text, err := os.ReadFile(request)
		if err != nil {
			continue // There is none, or its giver will report that it was not read.
		}
		if err := removeIfThere(request); err != nil {
			return err
		}
		var refusal []byte
		if err := n.takeGoAhead(text, consensus); err != nil {
			refusal = []byte(err.Error())
		}
		if err := durable.WriteFile(filepath.Join(n.Dir, verdictFile), refusal, 0o644); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (n *node) takeGoAhead(text []byte, consensus *engine.Engine) error {
	var given GoAhead
	if err := json.Unmarshal(text, &given); err != nil {
		return err
	}
	if own := n.newestBlock(); given != own {
		return fmt.Errorf("this validator's newest block is %d, with the root %s", own.Height, own.Root)
	}
	if err := consensus.GoAhead(uint64(given.Height)); err != nil {
		return err
	}
	n.Logger.Warn("going on by an operator's go-ahead, without hearing from every peer", "height", given.Height, "root", given.Root)
	return nil
}

// newestBlock is the only go-ahead that this validator would take.
func (n *node) newestBlock() GoAhead {
	head := n.voter.Head.Load()
	root := head.State.Root()
	return GoAhead{Height: head.Height, Root: fmt.Sprintf("%x", root[:])}
}

// RecordPath is the file that holds what the validator has signed.
func (c Config) RecordPath() string {
	if c.Record != "" {
		return c.Record
	}
	return filepath.Join(c.Dir, engineDir, signrecord.FileName)
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

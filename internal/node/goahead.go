package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A go-ahead reaches a running validator through a file in its data folder. So it takes the right to write there,
// and not merely the reach of the admin port. Each has files of its own, so that no giver reads another's verdict.
//
// Whoever removes the request owns it. So a giver that has removed it knows that it will never be taken.
const (
	goAheadPrefix = "go-ahead-"
	requestSuffix = ".request"
	verdictSuffix = ".verdict" // The file is empty if the go-ahead was taken, and else says why not.

	goAheadEvery = 250 * time.Millisecond
	// verdictGrace is how long a giver that has been told to stop still waits for a validator that has its request.
	verdictGrace = time.Second
)

// ErrNoVerdict says that a validator may have taken a go-ahead, but has not said so.
var ErrNoVerdict = errors.New("the validator may have read the go-ahead, and has not answered")

// A GoAhead is an operator's word that a block is the newest that was ever decided. It lets a validator which may
// have forgotten what it signed go on without the peers that it cannot reach.
type GoAhead struct {
	Height unit.Height `json:"height"`
	Root   string      `json:"root"` // of the ledger after that block, in hex
	// GivenUpTo, if it is not 0, says that later blocks were decided after all, up to that one, and are given up.
	GivenUpTo unit.Height `json:"given_up_to,omitempty"`
	// GivesUpStore gives up whatever the cold store holds and does not show. The blocks that it shows need GivenUpTo.
	GivesUpStore bool `json:"gives_up_store,omitempty"`
}

// WantedGoAhead returns the go-ahead that the validator at an admin address asks for, if it has heard all its peers.
func WantedGoAhead(ctx context.Context, admin string) (g GoAhead, isWanted bool) {
	r, err := health.Fetch(ctx, admin)
	return GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}, err == nil && r.Ledger.AllInDoubt
}

// Give hands the go-ahead to the validator that runs on a data folder, and returns nil once that has taken it.
// After any error but [ErrNoVerdict], it has not been taken and never will be.
func (g GoAhead) Give(ctx context.Context, dir string) error {
	stem := filepath.Join(dir, goAheadPrefix+rand.Text())
	request, verdict := stem+requestSuffix, stem+verdictSuffix
	text, _ := json.Marshal(g) // A number and a string cannot fail.
	// Nothing may fail once the request has its name, as a sync of the folder could.
	if err := durable.WriteFile(stem, text, 0o644); err != nil {
		return err
	}
	if err := os.Rename(stem, request); err != nil {
		return err
	}
	err := awaitVerdict(ctx, verdict)
	if !errors.Is(err, ErrNoVerdict) {
		return err
	}
	if os.Remove(request) == nil {
		return errors.New("no validator has read the go-ahead: it must be running")
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), verdictGrace)
	defer cancel()
	return awaitVerdict(grace, verdict)
}

// awaitVerdict returns what the validator writes to that file, or ErrNoVerdict if ctx ends first.
func awaitVerdict(ctx context.Context, verdict string) error {
	for watch.Sleep(ctx, goAheadEvery) == nil {
		refusal, err := os.ReadFile(verdict)
		if err != nil {
			continue
		}
		os.Remove(verdict)
		if len(refusal) > 0 {
			return errors.New(string(refusal))
		}
		return nil
	}
	return ErrNoVerdict
}

// dropGoAheads removes those from before the start, which may have come from a backup. It must come before the validator asks for one.
func dropGoAheads(dir string) error {
	for _, request := range goAheadRequests(dir) {
		if err := removeIfThere(request); err != nil {
			return err
		}
	}
	return nil
}

// takeGoAheads passes the operator's go-aheads to the engine.
func (n *node) takeGoAheads(ctx context.Context, consensus *engine.Succession) error {
	take := func(text []byte) error { return n.takeGoAhead(ctx, text, consensus.Engine()) }
	for watch.Sleep(ctx, goAheadEvery) == nil {
		if err := answerGoAheads(n.Dir, take); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// answerGoAheads has take judge each request that waits in a data folder, and writes the verdicts.
func answerGoAheads(dir string, take func(text []byte) error) error {
	for _, request := range goAheadRequests(dir) {
		text, err := os.ReadFile(request)
		if err != nil || os.Remove(request) != nil {
			continue // Its giver has withdrawn it, or will report that it was not read.
		}
		var refusal []byte
		if err := take(text); err != nil {
			refusal = []byte(err.Error())
		}
		verdict := strings.TrimSuffix(request, requestSuffix) + verdictSuffix
		if err := durable.WriteFile(verdict, refusal, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func goAheadRequests(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // If the folder cannot be read, a giver reports that its request was not.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), goAheadPrefix) && strings.HasSuffix(entry.Name(), requestSuffix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

func (n *node) takeGoAhead(ctx context.Context, text []byte, consensus *engine.Engine) error {
	var given GoAhead
	if err := json.Unmarshal(text, &given); err != nil {
		return err
	}
	if own := n.newestBlock(); given.Height != own.Height || given.Root != own.Root {
		return fmt.Errorf("this validator's newest block is %d, with the root %s", own.Height, own.Root)
	}
	if n.isRetiredAfter(given.Height) {
		return errors.New("this validator's seat is retired, so its go-ahead would count for nothing: the sitting validators must give theirs")
	}
	if consensus.IsInDoubt() {
		found := n.searches.ask(ctx)
		if err := n.checkSearched(found, given); err != nil {
			return err
		}
	}
	if err := consensus.GoAhead(uint64(given.Height), uint64(given.GivenUpTo)); err != nil {
		return err
	}
	n.Logger.Warn("going on by an operator's go-ahead", "height", given.Height, "root", given.Root, "given_up_to", given.GivenUpTo, "gives_up_store", given.GivesUpStore)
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

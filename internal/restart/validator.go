package restart

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/mailbox"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// patience is how long a running validator may take over one request, or over its start and its first look at its cold store.
const patience = 10 * time.Second

// A GoAhead is an operator's word that a block is the newest that was ever decided.
type GoAhead struct {
	Height unit.Height
	Root   string // of the ledger after that block, in hex
	// GivenUpTo, if it is not 0, says that later blocks were decided after all, up to that one, and are given up.
	GivenUpTo unit.Height
	// GivesUpStore gives up whatever the cold store holds and does not show. The blocks that it shows need GivenUpTo.
	GivesUpStore bool
}

// A Request has a go-ahead or a commit to heed, or else asks for the Sources' MovedFiles. It reaches a validator through
// its data folder, so it takes the right to write there, and not merely the reach of the admin port.
type Request struct {
	GoAhead       *GoAhead
	Commit, Seats []byte
}

// A Validator is a running one, as its operator reaches it.
type Validator struct {
	Admin  string // the address of its admin port
	Data   string // its data folder
	Copies func() []string
	Store  func() (coldstore.Backend, error) // which is nil if the settings name none
}

// Wanted returns the go-ahead that the validator asks for, if it has heard all its peers.
func (v Validator) Wanted(ctx context.Context) (g GoAhead, isWanted bool) {
	r, err := health.Fetch(ctx, v.Admin)
	return GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}, err == nil && r.Ledger.AllInDoubt
}

// Give searches for later blocks, and gives the go-ahead unless that finds any which it does not give up. It returns nil
// once the validator has it on record. After any error but [mailbox.ErrNoAnswer], it has not been taken and never will be.
func (v Validator) Give(ctx context.Context, g GoAhead) error {
	r, found, err := v.Survey(ctx)
	if err != nil {
		return err
	}
	// The validator may change before it gets the request, so nothing is sent that the search was not for.
	switch l := r.Ledger; {
	case l.Height != g.Height || l.Root != g.Root:
		return fmt.Errorf("this validator's newest block is %d, with the root %s", l.Height, l.Root)
	case !l.InDoubt && l.SignedAt > 0:
		return fmt.Errorf("this validator has signed at height %d, so block %d was decided", l.SignedAt, l.SignedAt-1)
	case !l.InDoubt:
		return errors.New("this validator has forgotten nothing, and needs no go-ahead")
	}
	if err := g.covers(found); err != nil {
		return err
	}
	return v.ask(ctx, Request{GoAhead: &g}, nil)
}

// Survey has a validator in doubt shown the later blocks that its sources hold. It returns those, and the validator's report after that.
func (v Validator) Survey(ctx context.Context) (r health.Report, found []Finding, err error) {
	if r, err = v.awaitReport(ctx); err != nil || !r.Ledger.InDoubt {
		return r, nil, err
	}
	backend, err := v.Store()
	if err != nil {
		return r, nil, err
	}
	in := Sources{Copies: v.Copies(), Scratch: v.Data}
	if in.Store, _ = backend.(coldstore.Lister); in.Store != nil {
		_ = v.ask(ctx, Request{}, &in.MovedFiles) // They only shorten the search.
	}
	if found = Search(ctx, in, &r); len(found) == 0 {
		return r, nil, nil
	}
	for _, f := range found {
		if f.Commit != nil {
			_ = v.ask(ctx, Request{Commit: f.Commit, Seats: f.Seats}, nil) // One that it cannot check still stops a go-ahead.
		}
	}
	if since, err := health.Fetch(ctx, v.Admin); err == nil && since.Ledger.Height == r.Ledger.Height && since.Ledger.Root == r.Ledger.Root {
		r = since
	}
	return r, found, nil
}

// awaitReport returns once the validator has started, and its running peers have had time to answer it.
func (v Validator) awaitReport(ctx context.Context) (r health.Report, err error) {
	for deadline := time.Now().Add(patience); ; {
		if r, err = health.Fetch(ctx, v.Admin); err != nil {
			return r, fmt.Errorf("the validator must be running: %w", err)
		}
		hasLooked := !r.Storage.HasStore || r.Storage.Surveyed || r.Storage.Unchecked
		isOverdue := time.Now().After(deadline)
		if r.Ledger.Listening && time.Now().After(deadline.Add(2*signguard.PeersWait)) {
			return r, errors.New("the validator keeps starting again, and has not heard its peers: see its log")
		}
		if !r.Ledger.Listening && (r.Started && hasLooked || isOverdue) {
			break
		}
		if err := watch.Sleep(ctx, patience/50); err != nil {
			return r, err
		}
	}
	if !r.Started {
		return r, errors.New("the validator has not started: " + r.WhyNotVoting())
	}
	return r, nil
}

func (v Validator) ask(ctx context.Context, request Request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return mailbox.Ask(ctx, v.Data, request, answer)
}

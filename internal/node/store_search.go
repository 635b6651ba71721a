package node

// This file searches the cold store for later blocks, anew for each decision that rests on it.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	searchStoreEvery = time.Second
	// searchWait is how long a go-ahead waits for the search of the store. Its giver waits longer.
	searchWait = 5 * time.Second
	// findingKeeps is how long a search that outlasted one go-ahead serves for the next.
	findingKeeps = time.Minute
	// searchDir is in the data folder while the search lasts.
	searchDir = "store-search"
)

var errStoreUnsearched = errors.New("it is still being read")

// A storeFinding is the result of one search. The engine has been shown the newest block, and judges that itself.
type storeFinding struct {
	unheeded unit.Height // how far the store reaches, if the engine heeds no block so high
	unread   error       // why it may reach further
	ended    time.Time
}

// A searchQueue lets one goroutine ask runSearches for searches.
type searchQueue struct {
	wanted    chan struct{}
	found     chan storeFinding
	isPending bool
}

func newSearchQueue() *searchQueue {
	return &searchQueue{wanted: make(chan struct{}, 1), found: make(chan storeFinding, 1)}
}

// ask returns a finding that no go-ahead has used. A search that takes too long goes on, for the next call.
func (q *searchQueue) ask(ctx context.Context) storeFinding {
	ctx, cancel := context.WithTimeout(ctx, searchWait)
	defer cancel()
	for {
		if !q.isPending {
			q.wanted <- struct{}{}
			q.isPending = true
		}
		select {
		case found := <-q.found:
			q.isPending = false
			if time.Since(found.ended) < findingKeeps {
				return found
			}
		case <-ctx.Done():
			return storeFinding{unread: errStoreUnsearched}
		}
	}
}

// answer must follow each receipt from q.wanted.
func (q *searchQueue) answer(found storeFinding) {
	found.ended = time.Now()
	q.found <- found
}

// runSearches searches for each go-ahead of this validator's, and before it follows those of its peers. It also does so
// when it begins to wait for one, so that its status names any later block.
func (n *node) runSearches(ctx context.Context, succession *engine.Succession) error {
	hasRead, rest := false, searchStoreEvery
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.searches.wanted:
			n.searches.answer(n.searchStore(ctx, succession.Engine()))
		case <-time.After(rest):
			began, consensus := time.Now(), succession.Engine()
			if consensus.AwaitsSearch() {
				n.followGoAheads(ctx, consensus)
			} else if p := consensus.Progress(); !hasRead && (p.AllInDoubt || p.Shown > 0 || len(p.Unheard) > 0) {
				hasRead = n.searchStore(ctx, consensus).unread == nil
			}
			rest = max(searchStoreEvery, time.Since(began))
		}
	}
}

// followGoAheads lets the validator go on by its peers' go-aheads if it would take one that gives nothing up.
// Otherwise its status goes on asking for one, whose refusal says why.
func (n *node) followGoAheads(ctx context.Context, consensus *engine.Engine) {
	plain := GoAhead{Height: n.voter.Head.Load().Height}
	if n.checkSearched(n.searchStore(ctx, consensus), plain) == nil {
		consensus.Searched(uint64(plain.Height))
	}
}

// searchStore shows the engine the newest block of the cold store, if there is a store.
func (n *node) searchStore(ctx context.Context, consensus *engine.Engine) (found storeFinding) {
	backend, err := n.Settings.Store.Backend()
	store, hasStore := backend.(coldstore.Lister)
	if !hasStore {
		return storeFinding{unread: err}
	}
	// These come first, so that a store which is mounted meanwhile is not taken for an empty one.
	found.unread = cmp.Or(n.checkStoreIsWhole(ctx), n.checkStoreIsMarked(ctx, store))
	newest, reaches, err := archive.NewestStored(ctx, dataFolder(n.Dir).path(searchDir), store, n.archive.MovedFiles()...)
	if err != nil {
		return storeFinding{unheeded: reaches, unread: err}
	}
	isLater := newest != nil && newest.Height > n.voter.Head.Load().Height
	isChecked := isLater && n.show(consensus, newest.Commit, nil) == nil
	// The engine does not heed a block that was given up, below which the store may have true ones.
	if !isChecked || consensus.Progress().Shown < uint64(reaches) {
		found.unheeded = reaches
	}
	return found
}

// checkStoreIsWhole tells the store from an empty mount point, a wrong prefix or a copy that is under way.
func (n *node) checkStoreIsWhole(ctx context.Context) error {
	if n.archive.SurveyStore(ctx) != nil || n.archive.Usage().Lost > 0 {
		return errors.New("it does not give all that this validator moved there, as when it is down or not mounted")
	}
	return nil
}

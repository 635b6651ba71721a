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

var errStoreUnsearched = errors.New("the store is still being read")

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

// runSearches searches for each go-ahead of this validator's, and before it follows those of its peers. While it may need
// either, it also searches until it passes, so that its status and its peers know of any later block or any obstacle.
func (n *node) runSearches(ctx context.Context, succession *engine.Succession) error {
	hasPassed, rest := false, searchStoreEvery
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.searches.wanted:
			var found storeFinding
			found, hasPassed = n.searchAndTell(ctx, succession.Engine())
			n.searches.answer(found)
		case <-time.After(rest):
			began, consensus := time.Now(), succession.Engine()
			p, height := consensus.Progress(), n.voter.Head.Load().Height
			isAwaited := consensus.AwaitsSearch()
			if isAwaited || !hasPassed && (consensus.OwesSearch() || p.Shown > 0 || len(p.Unheard) > 0) {
				if !hasPassed && n.searchFailure.Load() == nil { // A store that hangs must not pass for one that has nothing.
					n.tellOfSearch(consensus, errStoreUnsearched)
				}
				if _, hasPassed = n.searchAndTell(ctx, consensus); hasPassed && isAwaited {
					consensus.Searched(uint64(height))
				}
			}
			rest = max(searchStoreEvery, time.Since(began))
		}
	}
}

// searchAndTell reports whether the finding would let a go-ahead pass that gives nothing up. The engine judges the blocks that it was shown.
func (n *node) searchAndTell(ctx context.Context, consensus *engine.Engine) (found storeFinding, passes bool) {
	found = n.searchStore(ctx, consensus)
	err := n.checkSearched(found, GoAhead{Height: n.voter.Head.Load().Height})
	n.tellOfSearch(consensus, err)
	return found, err == nil
}

// tellOfSearch passes a search's failure, or nil, to the status and to the peers.
func (n *node) tellOfSearch(consensus *engine.Engine, failure error) {
	consensus.SetSearchFails(failure != nil)
	if failure == nil {
		n.searchFailure.Store(nil)
	} else {
		n.searchFailure.Store(&failure)
	}
}

// searchStore shows the engine the newest block that it can read in the cold store, if there is a store.
func (n *node) searchStore(ctx context.Context, consensus *engine.Engine) (found storeFinding) {
	backend, err := n.Settings.Store.Backend()
	store, hasStore := backend.(coldstore.Lister)
	if !hasStore {
		if err == nil && len(n.archive.MovedFiles()) > 0 {
			err = errors.New("this validator has moved files to one, but its settings have no store.location")
		}
		return storeFinding{unread: err}
	}
	// These come first, so that a store which is mounted meanwhile is not taken for an empty one.
	found.unread = cmp.Or(n.checkStoreIsWhole(ctx), n.checkStoreIsKnown(ctx, store))
	newest, reaches, err := archive.NewestStored(ctx, dataFolder(n.Dir).path(searchDir), store, n.archive.MovedFiles()...)
	found.unread = cmp.Or(err, found.unread)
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

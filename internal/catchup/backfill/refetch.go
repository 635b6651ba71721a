package backfill

// This file fetches again the blocks and endings that the node's cold store has lost. The node votes meanwhile,
// since it has all that is recent, but does not say that it is ready.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A refetch goes in rounds. In each, every peer is asked for all that is lost.
type refetch struct {
	errands   []errand // of the round in hand, the next first
	lost      int      // how many files were lost when that began
	wasSilent bool     // Some peer has not answered in it.
	notBefore time.Time
	sought    int // how many files are lost although every peer has been asked
}

// An errand is one peer's share of one part.
type errand struct {
	*search
	*lender
}

// refetchSome gives one peer its turn, and reports whether one was due.
func (b *Backfill) refetchSome(ctx context.Context) (stepped bool, err error) {
	r := &b.refetch
	lost := b.archive.Usage().Lost
	r.sought = min(r.sought, lost)
	if len(r.errands) == 0 {
		isNews := lost > r.sought && !r.wasSilent
		if lost == 0 || !isNews && time.Now().Before(r.notBefore) {
			return false, nil
		}
		b.beginRefetch(lost)
	}
	if len(r.errands) > 0 {
		e := r.errands[0]
		if _, err := b.borrow(ctx, e.search, e.lender); errors.Is(err, coldstore.ErrUnavailable) {
			e.isSilent = true
		} else if err != nil {
			return false, err
		}
		r.wasSilent = r.wasSilent || e.isSilent
		r.errands = slices.DeleteFunc(append(r.errands[1:], e), func(e errand) bool { return e.left == 0 || e.isSilent })
	}
	if len(r.errands) > 0 {
		return true, nil
	}
	return false, b.endRefetch()
}

func (b *Backfill) beginRefetch(lost int) {
	r := &b.refetch
	r.lost, r.wasSilent = lost, false
	for _, part := range []archive.Part{archive.Blocks, archive.Endings} {
		for _, peer := range b.sources() {
			l := &lender{kind: aPeer, fetch: b.peerSource(peer), left: uint64(b.archive.Height())}
			r.errands = append(r.errands, errand{&search{part: part, isRefetch: true}, l})
		}
	}
}

func (b *Backfill) endRefetch() error {
	r := &b.refetch
	before := b.archive.Usage().Lost
	if err := b.archive.ForgetReplaced(); err != nil && !errors.Is(err, coldstore.ErrUnavailable) {
		return err
	}
	replaced := max(before-b.archive.Usage().Lost, 0)
	if replaced > 0 {
		b.Logger.Info("fetched again what the cold store had lost", "files", replaced)
	}
	r.notBefore = time.Now().Add(storeRest)
	if !r.wasSilent {
		r.sought, r.notBefore = max(r.lost-replaced, 0), time.Now().Add(b.askAgainAfter)
	}
	return nil
}

// storeAgain is store for a refetch. Of a page's items it keeps only those that are lost.
func (b *Backfill) storeAgain(part archive.Part, top unit.Height, items page, trace ancestryCheck) (lie error) {
	var records []*archive.Record
	endings := map[unit.Height][]byte{}
	for i := 0; i < len(items) && len(items[i]) > 0; i++ {
		h, item := top-unit.Height(i), items[i]
		isLost, err := b.archive.IsLost(part, h)
		if err != nil {
			return err
		}
		if isLost && part == archive.Blocks {
			record, err := b.checkBlock(part, h, item, trace)
			if err != nil {
				lie = falseItem(uint64(h), err)
				break
			}
			records = append(records, record)
		} else if isLost {
			own, _ := b.archive.EndingsHash(h) // The archive reports its own damage.
			if hash := unit.Sum(item); !bytes.Equal(own, hash[:]) {
				lie = falseItem(uint64(h), errors.New("it has another hash"))
				break
			}
			endings[h] = item
		}
	}
	if part == archive.Endings {
		return cmp.Or(b.archive.RefillEndings(endings), lie)
	}
	return cmp.Or(b.archive.RefillBlocks(records), lie)
}

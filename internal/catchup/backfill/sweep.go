package backfill

// This file goes on below a receipt or a block that no peer gives. Peers may still have older ones, and those would
// be lost too once their disks had been replaced. So each peer is asked where its own resume, and then for those.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A sweep is the part of a search that goes on below its next item.
type sweep struct {
	left     []uint64       // by peer: the highest number about which it has yet to be asked, or 0
	reached  uint64         // where the last page that it stored began. Unlike left, no mere claim moves it.
	turn     unit.Validator // who was asked last
	wentLast bool           // The search's last question was the sweep's.
}

// beginSweep has every peer asked what it holds, from the number top downwards.
func (b *Backfill) beginSweep(s *search, top uint64) {
	s.sweep = &sweep{left: make([]uint64, b.peers), reached: top, turn: s.turn}
	for _, peer := range b.sources() {
		s.sweep.left[peer] = top
	}
}

// highest is the highest number that some peer has yet to be asked about, or 0.
func (w *sweep) highest() uint64 { return slices.Max(w.left) }

func (s *search) isSweeping() bool { return s.sweep != nil && s.sweep.highest() != 0 }

// sweep takes one step down through what the peer whose turn it is has. Each answer stores an item, passes over some
// that are here already, or ends that peer's part. A peer that gives none holds up only its own part.
func (b *Backfill) sweep(ctx context.Context, s *search) error {
	peer, found := b.nextSweptPeer(s.sweep, time.Now())
	if !found {
		return watch.Sleep(ctx, pageGap)
	}
	if !slices.Contains(b.sources(), peer) {
		s.sweep.left[peer] = 0 // It has retired since the sweep began.
		return nil
	}
	began := time.Now()
	defer func() { b.restIfSlow(peer, began, time.Now()) }()

	step, err := b.stepDown(ctx, s, b.peerSource(peer), s.sweep.left[peer])
	s.sweep.left[peer] = step.left
	if step.isRefused() {
		s.sweep.left[peer] = 0
	} else if step.gotPage {
		s.sweep.reached = step.left
	}
	return err
}

// A sweepStep is what has come of one turn of a source.
type sweepStep struct {
	left     uint64 // The source has nothing above this that is lacking. A page begins here.
	isSilent bool
	gotPage  bool
	items    page
	lie      error // why an item of the page was not stored
}

// isRefused reports whether the source has not given, or not truly, what it said that it has.
func (s sweepStep) isRefused() bool {
	return s.gotPage && (len(s.items) == 0 || len(s.items[0]) == 0 || s.lie != nil)
}

// stepDown asks a source for its highest item up to top. If that one is lacking here, it stores a page from there on.
func (b *Backfill) stepDown(ctx context.Context, s *search, fetch pageSource, top uint64) (sweepStep, error) {
	located, answered := fetch(ctx, getPage{Part: s.part, Locate: true, From: 1, To: top})
	if !answered {
		return sweepStep{left: top, isSilent: true}, nil
	}
	var held uint64
	if len(located) == 1 {
		held = min(wire.Uint[uint64](wire.NewReader(located[0])), top)
	}
	first, last, err := b.soughtUpTo(s, held)
	if err != nil || last == 0 || last < held {
		return sweepStep{left: last}, err
	}

	items, answered := fetch(ctx, getPage{Part: s.part, From: first, To: last})
	if !answered {
		return sweepStep{left: last, isSilent: true}, nil
	}
	step := sweepStep{left: last, gotPage: true, items: items[:min(uint64(len(items)), last-first+1)]}
	err = b.store(ctx, s, last, step.items, fetch)
	if untied, isUntied := errors.AsType[untiedError](err); isUntied {
		return sweepStep{left: untied.nextToTry(s.part)}, nil
	} else if errors.Is(err, errFalseHistory) {
		step.lie, err = err, nil
	}
	return step, err
}

// nextToTry is the highest number under an untied item at which its source may have a tied one, or 0.
func (e untiedError) nextToTry(part archive.Part) uint64 {
	if part == archive.Receipts && e.below != 0 {
		return e.record.Withdrawals[0].Number - 1
	}
	return uint64(e.below)
}

func (b *Backfill) nextSweptPeer(w *sweep, now time.Time) (_ unit.Validator, found bool) {
	var unfinished []unit.Validator
	for peer, left := range w.left {
		if left != 0 {
			unfinished = append(unfinished, unit.Validator(peer))
		}
	}
	w.turn, found = b.ranking.NextInTurn(unfinished, w.turn, now)
	return w.turn, found
}

// soughtUpTo is lackingUpTo, or for a refetch the same of what is lost.
func (b *Backfill) soughtUpTo(s *search, top uint64) (first, last uint64, err error) {
	if s.isRefetch {
		return b.archive.LostUpTo(s.part, top)
	}
	return b.lackingUpTo(s.part, top)
}

// lackingUpTo returns the highest number, up to top, of an item that is to be kept and is not here, or else 0.
// It also returns the lowest that is worth asking for with it.
func (b *Backfill) lackingUpTo(part archive.Part, top uint64) (first, last uint64, err error) {
	if part == archive.Receipts {
		last, err = b.archive.LackingReceipt(b.searchFor(part).soughtTo+1, top)
		return 1, last, err
	}
	if comesFromTheBook(part) {
		last, err = b.lackingFromBookUpTo(b.searchFor(part), top)
		return 1, last, err
	}
	if part == archive.Records {
		return b.lackingRecordsUpTo(top)
	}
	keptFrom := b.archive.KeptFrom()
	gap, found, err := b.archive.GapUpTo(unit.Height(top))
	if err != nil || !found || unit.Height(top) < keptFrom {
		return 0, 0, err
	}
	return uint64(max(gap.From, keptFrom)), min(uint64(gap.To), top), nil
}

// reopenFor precedes the storing of blocks, whose heights go down. If a search has passed over one of them for want of
// its record, it goes back below them, as do the searches that build on it.
func (b *Backfill) reopenFor(records []*archive.Record) error {
	reopens := false
	for _, s := range b.searches {
		wasMissed := func(r *archive.Record) bool {
			return s.hasPassed(uint64(r.Height)) && hasItem(s.part, r) && !b.isTooOld(s.part, r)
		}
		reopens = reopens || comesFromTheBook(s.part) && slices.ContainsFunc(records, wasMissed)
		if !reopens {
			continue
		}
		below := uint64(records[len(records)-1].Height) - 1
		s.soughtTo = min(s.soughtTo, below)
		s.top, s.next = s.soughtTo, s.soughtTo
		s.toNote = min(s.toNote, below)
		noted, err := b.archive.SoughtTo(s.part)
		if err == nil && noted > below {
			err = b.archive.SetSoughtTo(s.part, below)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasPassed reports whether a search has gone by a number, in this pass or an earlier one.
func (s *search) hasPassed(number uint64) bool {
	return number <= s.soughtTo || s.next < number && number <= s.top
}

package recovery

// This file goes on below a receipt or a block that no peer has. Peers may still have older ones, and those would
// be lost too once their disks had been replaced. So each peer is asked where its own resume, and then for those.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/archive"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// beginSweep follows the finding that no peer has a search's next item.
func (b *Backfill) beginSweep(s *search) {
	s.sweep = make([]uint64, b.peers)
	for peer := range s.sweep {
		if peer != int(b.Self) {
			s.sweep[peer] = s.next - 1
		}
	}
}

// sweptTo is the highest number that some peer has yet to be asked about, or 0. A sweep must have begun.
func (s *search) sweptTo() uint64 { return slices.Max(s.sweep) }

func (s *search) isSweeping() bool { return !s.goneSince.IsZero() && s.sweptTo() != 0 }

// sweep takes one step down through what the peer whose turn it is has. Each step stores an item, passes over some
// that are here already, or ends that peer's part. So a liar cannot make it last.
func (b *Backfill) sweep(ctx context.Context, s *search) error {
	peer, found := b.nextSweptPeer(s)
	if !found {
		return watch.Sleep(ctx, pageGap)
	}
	began := time.Now()
	defer func() { b.restIfSlow(peer, began, time.Now()) }()

	located, answered := b.fetch(ctx, peer, getPage{Part: s.part, Locate: true, From: 1, To: s.sweep[peer]})
	if !answered {
		return nil
	}
	var held uint64
	if len(located) == 1 {
		held = min(wire.Uint[uint64](wire.NewReader(located[0])), s.sweep[peer])
	}
	first, last, err := b.lackingUpTo(s.part, held)
	s.sweep[peer] = last
	if err != nil || last == 0 || last < held {
		return err
	}

	items, answered := b.fetch(ctx, peer, getPage{Part: s.part, From: first, To: last})
	if !answered {
		return nil
	}
	items = items[:min(uint64(len(items)), last-first+1)]
	err = b.store(s, last, items)
	if len(items) == 0 || len(items[0]) == 0 || errors.Is(err, errFalseHistory) {
		s.sweep[peer] = 0
		return nil
	}
	return err
}

func (b *Backfill) nextSweptPeer(s *search) (unit.Validator, bool) {
	for range b.peers {
		peer, found := b.nextPeer(s, time.Now())
		if found && s.sweep[peer] != 0 {
			return peer, true
		}
	}
	return 0, false
}

// lackingUpTo returns the highest number, up to top, of an item that is to be kept and is not here, or else 0.
// It also returns the lowest that is worth asking for with it.
func (b *Backfill) lackingUpTo(part archive.Part, top uint64) (first, last uint64, err error) {
	if part == archive.Receipts {
		last, err = b.archive.LackingReceipt(1, top)
		return 1, last, err
	}
	keptFrom := b.archive.KeptFrom()
	gap, found, err := b.archive.GapUpTo(unit.Height(top))
	if err != nil || !found || unit.Height(top) < keptFrom {
		return 0, 0, err
	}
	return uint64(max(gap.From, keptFrom)), min(uint64(gap.To), top), nil
}

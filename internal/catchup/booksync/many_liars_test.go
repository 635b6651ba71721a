package booksync

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	siegeValidators, siegeLiars = 60, 19
	// The besieged validator has pruned its first block. Each later one has a cut, and the anchors are at the second.
	siegeAnchor, siegeHead = 2, 5
)

// A siege is one validator of 60 with no book. All its peers say that they have none, and some offer copies all the same.
type siege struct {
	mesh.Network
	*Service
	t         *testing.T
	cfg       Config
	began     time.Time
	consented atomic.Bool
	donors    map[int]*siegeDonor

	anchorLedger, anchorBook bytes.Buffer
}

// A siegeDonor offers a copy from some time on, and sends a chunk every pace.
type siegeDonor struct {
	from   time.Duration
	anchor unit.Height
	copy   *transfer.Shelf
	pace   time.Duration
	sends  uint32 // how many of the chunks
	gets   chan transfer.Get

	names    unit.Hash     // the certificate, in its offers
	writes   time.Duration // until when it only promises the copy
	restarts time.Duration // until when it offers the copy under a height that it does not serve
}

func (*siege) Handle(mesh.Kind, func(int, []byte)) {}

func (*siege) LastHeard(int) time.Time { return time.Now() }

func (s *siege) Broadcast(kind mesh.Kind, _ []byte) {
	if kind == mesh.KindBookless {
		s.consented.Store(true)
	}
}

func (s *siege) Send(to int, kind mesh.Kind, msg []byte) bool {
	d := s.donors[to]
	switch {
	case kind == mesh.KindWant && to != 0:
		s.seeker.OnOffer(unit.Validator(to), &transfer.Offer{})
		if d != nil && time.Since(s.began) >= d.from {
			root := s.cfg.Head.Load().State.Root()
			offer := &copyOffer{Anchor: d.anchor, Ledger: root, Certificate: d.names}
			if time.Since(s.began) >= d.writes {
				offer.Copy = d.copy.Checkpoints()[0]
			}
			if time.Since(s.began) < d.restarts {
				offer.Copy.Height++
			}
			s.seeker.copies.onCopyOffer(unit.Validator(to), offer)
		}
	case kind == mesh.KindCopyGet:
		g, _ := wire.Decode[transfer.Get](msg)
		select {
		case d.gets <- *g:
		default:
		}
	}
	return true
}

func newSiege(t *testing.T) *siege {
	g, quiet := signingGenesis(siegeValidators, 1), slog.New(slog.DiscardHandler)
	s := &siege{t: t, donors: map[int]*siegeDonor{}}
	state, matcher := ledger.New(g), match.New(g)
	blocks := map[unit.Height][][]byte{}
	for height := unit.Height(1); height <= siegeHead; height++ {
		span := spanOf(charter.Founding(g), nil, nil)
		result := matcher.Run(state, replica.InputOf(height, state.Time()+unit.Second, state.Cut(), span))
		matcher.Commit()
		state, blocks[height] = result.State, block.Txs(&result.Header, result.EncodedBody, nil)
		if height == siegeAnchor {
			book := matcher.Checkpoint()
			_, err := book.WriteTo(&s.anchorBook)
			book.Release()
			s.check(errors.Join(err, statesync.WriteLedger(&s.anchorLedger, state)))
		}
	}
	s.cfg = Config{
		Node:    peering.Node{Genesis: g, Key: testkit.ValidatorKey(0), Control: s, Orders: s, Dir: t.TempDir(), Logger: quiet, Head: watch.New(voter.Head{Height: siegeHead, State: state}), Replica: replica.New(replica.Config{Lanes: noLanes{}, Logger: quiet}, siegeHead, state)},
		Anchors: newAnchors(t), Blocks: func(height unit.Height) ([][]byte, error) {
			if height == 1 {
				return nil, errors.New("not kept")
			}
			return blocks[height], nil
		},
	}
	s.Service = New(s.cfg)
	return s
}

func (s *siege) check(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

// copyOf is a copy with that book, which f+1 have signed, and those sections of batches.
func (s *siege) copyOf(book []byte, batches ...[]byte) *transfer.Shelf {
	return s.copySignedFrom(0, book, batches...)
}

// copySignedFrom is copyOf with the f+1 signers whose numbers begin at first.
func (s *siege) copySignedFrom(first int, book []byte, batches ...[]byte) *transfer.Shelf {
	return s.copySignedBy(first, first+siegeLiars, book, batches...)
}

func (s *siege) copySignedBy(first, last int, book []byte, batches ...[]byte) *transfer.Shelf {
	signed := chunked(s.t, book)
	anchor := &certified{Checkpoint: transfer.Checkpoint{Height: siegeAnchor, Chunks: signed.Chunks}}
	for v := first; v <= last; v++ {
		endorsement := signature.Sign(testkit.ValidatorKey(v), anchorMessage(s.cfg.Genesis.ChainID, anchor.Checkpoint))
		anchor.Signers = append(anchor.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: endorsement})
	}
	var endOfSteps []byte
	holding := transfer.NewShelf(s.cfg.Node, mesh.KindCopyChunk)
	item, err := holding.Write(siegeHead, func(w io.Writer) (err error) {
		for _, section := range append([][]byte{anchor.Append(nil), s.anchorLedger.Bytes(), book, endOfSteps}, batches...) {
			err = errors.Join(err, writeSection(w, section))
		}
		return err
	})
	s.check(err)
	holding.Restock(item)
	s.t.Cleanup(holding.Close)
	return holding
}

// offer adds a donor that sends all of a copy, a little faster than it must.
func (s *siege) offer(from time.Duration, of *transfer.Shelf) *siegeDonor {
	d := &siegeDonor{from: from, anchor: siegeAnchor, copy: of, pace: copyPace * 9 / 10, sends: of.Checkpoints()[0].Chunks.Count, gets: make(chan transfer.Get, transfer.Window)}
	s.donors[len(s.donors)+1] = d
	return d
}

// tease adds a liar that sends all of a copy but its last chunk.
func (s *siege) tease(from time.Duration, of *transfer.Shelf) { s.offer(from, of).sends-- }

func (s *siege) serve(ctx context.Context, v int, d *siegeDonor) {
	var next uint32
	for {
		select {
		case g := <-d.gets:
			isInOrder := g.Index == next || g.Index == 0
			if !isInOrder || g.Index >= d.sends || watch.Sleep(ctx, d.pace) != nil {
				continue
			}
			if c, err := wire.Decode[transfer.Chunk](d.copy.Chunk(&g)); err == nil {
				s.seeker.copies.onChunk(unit.Validator(v), c)
			}
			next = g.Index + 1
		case <-ctx.Done():
			return
		}
	}
}

func (s *siege) hasBook() bool { return s.cfg.Replica.Position.Load().HasBook }

// run returns how long it takes for the validator to get a book, or to consent to a reset.
func (s *siege) run() time.Duration {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	s.began = time.Now()
	for v, d := range s.donors {
		running.Go(func() { s.serve(ctx, v, d) })
	}
	running.Go(func() { _ = s.seeker.run(ctx, func() bool { return false }) })
	for !s.consented.Load() && !s.hasBook() && time.Since(s.began) < time.Hour {
		time.Sleep(peering.AskEvery)
	}
	return time.Since(s.began)
}

// longestTry is how long a donor of a copy with that many chunks can keep a seeker waiting, until it is next looked at.
func longestTry(chunks int) time.Duration {
	return copySlack + time.Duration(chunks)*copyPace + 4*peering.AskEvery
}

// Bug 130. The liars have a true copy, so nothing in what they send gives them away.
func TestManyLiarsPutOffAResetForNoLongerThanTwo(t *testing.T) {
	const chunks = 8
	for _, liars := range []int{siegeLiars, 2} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t)
			large := s.copyOf(make([]byte, chunks*transfer.ChunkBytes))
			for range liars {
				s.tease(0, large)
			}
			took := s.run()
			if took < copyTries*copySlack || took > (1+copyTries)*longestTry(chunks) {
				t.Errorf("%d liars: it consents to a reset after %v", liars, took)
			}
		})
	}
}

// Bug 130. One liar has the validator wait for blocks that it has pruned. Each of the others offers as the last is failing.
func TestLiarsGainNothingByKeepingTheirOffersBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		small := s.copyOf(s.anchorBook.Bytes())
		s.offer(0, small).anchor = 0
		s.tease(0, small)
		for i := range time.Duration(siegeLiars - 2) {
			s.tease(blocksWait+i*(copyTries*copySlack-time.Second), small)
		}
		if took := s.run(); took < blocksWait || took > blocksWait+(1+copyTries)*longestTry(1)+noBooksWait {
			t.Errorf("it consents to a reset after %v", took)
		}
	})
}

// Bug 130. The honest holder offers last, and is as slow as it may be. The liars' false batches come before its true ones.
func TestASlowHonestCopyIsTakenAmongLiars(t *testing.T) {
	const chunks = 8
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		book, junk := s.anchorBook.Bytes(), wire.AppendBytes(nil, []byte("not a batch"))
		large := s.copyOf(make([]byte, chunks*transfer.ChunkBytes))
		for range siegeLiars - 2 {
			s.tease(0, large)
		}
		s.offer(time.Second, s.copyOf(book, nil, junk, junk))
		s.offer(time.Second, s.copyOf(book, junk, nil, nil)).pace = 2 * time.Second
		s.offer(2*time.Second, s.copyOf(book, nil, nil, nil)).pace = copySlack - peering.AskEvery
		took := s.run()
		if !s.hasBook() || s.consented.Load() || took > longestTry(chunks)+longestTry(1) {
			t.Errorf("after %v it has a book: %t, and has consented to a reset: %t", took, s.hasBook(), s.consented.Load())
		}
	})
}

// Until its last chunk, this liar cannot be told from the last honest holder on a slow link. So it is waited for,
// but only for its two tries at 1 MB/s.
func TestALiarWithATrueCopyPutsOffAResetOnlyForItsDownloads(t *testing.T) {
	for _, size := range []int{32 * transfer.ChunkBytes, 96 * transfer.ChunkBytes} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t)
			s.tease(0, s.copyOf(make([]byte, size)))
			download := time.Duration(size) * time.Microsecond
			if took := s.run(); took > 15*time.Second+2*download {
				t.Errorf("it consents to a reset only after %v, though a download takes %v", took, download)
			}
		})
	}
}

package booksync

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/reset"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A stall is one validator of four with no book. Two peers have none either, and the fourth lies.
type stall struct {
	mesh.Network
	*Service
	head     voter.Head
	consents atomic.Int64 // the time of the last

	// The liar offers copy while offering is set, and sends a chunk of it for each get, just often enough.
	offering atomic.Bool
	copy     *transfer.Shelf
	gets     chan transfer.Get
}

const stallsLiar = 3

func (*stall) Handle(mesh.Kind, func(int, []byte)) {}

func (*stall) LastHeard(int) time.Time { return time.Now() }

func (s *stall) Broadcast(kind mesh.Kind, _ []byte) {
	if kind == mesh.KindBookless {
		s.consents.Store(time.Now().UnixNano())
	}
}

func (s *stall) Send(to int, kind mesh.Kind, msg []byte) bool {
	switch {
	case kind == mesh.KindWant && to != 0:
		s.seeker.OnOffer(unit.Validator(to), &transfer.Offer{})
		if to == stallsLiar && s.offering.Load() {
			s.seeker.copies.onCopyOffer(stallsLiar, &copyOffer{Ledger: s.head.State.Root(), Copy: s.copy.Checkpoints()[0]})
		}
	case kind == mesh.KindCopyGet:
		g, _ := wire.Decode[transfer.Get](msg)
		select {
		case s.gets <- *g:
		default:
		}
	}
	return true
}

func (s *stall) drip(t *testing.T) {
	var next uint32
	for {
		select {
		case g := <-s.gets:
			if g.Index != next && g.Index != 0 {
				continue
			}
			_ = watch.Sleep(t.Context(), copyPace*9/10)
			if c, err := wire.Decode[transfer.Chunk](s.copy.Chunk(&g)); err == nil {
				s.seeker.copies.onChunk(stallsLiar, c)
			}
			next = g.Index + 1
		case <-t.Context().Done():
			return
		}
	}
}

func (s *stall) isConsenting() bool {
	return time.Since(time.Unix(0, s.consents.Load())) < reset.WordLife
}

// newStall gives the liar a copy that needs no signature, since it begins at genesis, and whose ledger is 32 MiB of junk.
func newStall(t *testing.T) *stall {
	g, quiet := testkit.Genesis(4, 1), slog.New(slog.DiscardHandler)
	blank := ledger.New(g)
	traded := match.New(g).Run(blank, match.Input{Height: 1, Time: blank.Time() + unit.Second, Cut: blank.Cut()})
	s := &stall{head: voter.Head{Height: 1, State: traded.State}, gets: make(chan transfer.Get, transfer.Window)}
	cfg := Config{
		Node:    peering.Node{Genesis: g, Key: testkit.ValidatorKey(0), Control: s, Orders: s, Head: watch.New(s.head), Dir: t.TempDir(), Logger: quiet, Replica: replica.New(replica.Config{Lanes: noLanes{}, Logger: quiet}, 1, traded.State)},
		Anchors: newAnchors(t), Blocks: func(unit.Height) ([][]byte, error) { return block.Txs(&traded.Header, traded.EncodedBody, nil), nil },
	}
	s.Service = New(cfg)

	const junkBytes = 32 << 20
	var junk bytes.Buffer
	_ = writeSection(&junk, new(certified).Append(nil))
	junk.Write(binary.AppendUvarint(nil, junkBytes))
	junk.Write(make([]byte, junkBytes))
	s.copy = transfer.NewShelf(cfg.Node, mesh.KindCopyChunk)
	t.Cleanup(s.copy.Close)
	item, err := s.copy.Write(1, func(w io.Writer) error { _, err := junk.WriteTo(w); return err })
	if err != nil {
		t.Fatal(err)
	}
	s.copy.Restock(item)
	return s
}

func (s *stall) start(t *testing.T) {
	go s.drip(t)
	go s.seeker.run(t.Context(), func() bool { return false })
}

func TestJunkDoesNotPutOffAResetForLongerThanATrueCopyWould(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStall(t)
		s.offering.Store(true)
		s.start(t)
		time.Sleep(copySlack)
		if s.isConsenting() {
			t.Error("it consents before it has tried the copy")
		}
		time.Sleep(copyTries*copySlack + noBooksWait)
		if !s.isConsenting() {
			t.Error("a liar with no book is still putting the reset off")
		}
	})
}

// A reset needs the consent of a quorum at one time, so liars would otherwise spend their tries on one validator after another.
func TestAnOfferOfACopyTakesBackNoConsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStall(t)
		s.start(t)
		time.Sleep(2 * noBooksWait)
		s.offering.Store(true)
		for waited := time.Duration(0); waited < 2*copyTries*copySlack; waited += peering.AskEvery {
			if !s.isConsenting() {
				t.Fatalf("it does not consent %v after the offer", waited)
			}
			time.Sleep(peering.AskEvery)
		}
	})
}

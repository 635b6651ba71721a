package transfer

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	peakChunks = 800
	never      = time.Hour
)

// donors answers each get for a book of the peak's size after the time that delay gives.
type donors struct {
	mesh.Network
	*Finder
	tree  merkle.Tree
	delay func(donor unit.Validator, index uint32) time.Duration
}

func newDonors(delay func(unit.Validator, uint32) time.Duration) *donors {
	d := &donors{tree: merkle.Build(peakChunks, func(int) unit.Hash { return merkle.Leaf([]byte{1}) }), delay: delay}
	d.Finder = NewFinder(peering.Node{Control: d}, mesh.KindGet)
	return d
}

func (d *donors) book() Checkpoint { return Checkpoint{8, block.ListOf(d.tree)} }

func (d *donors) Send(to int, _ mesh.Kind, msg []byte) bool {
	g, _ := wire.Decode[Get](msg)
	if delay := d.delay(unit.Validator(to), g.Index); delay != never {
		time.AfterFunc(delay, func() { d.OnChunk(unit.Validator(to), &Chunk{*g, []byte{1}, d.tree.AppendPath(nil, int(g.Index))}) })
	}
	return true
}

func (d *donors) timeFetch(t *testing.T, from []unit.Validator) (time.Duration, error) {
	began := time.Now()
	err := d.Fetch(t.Context(), d.book(), from, func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err })
	took := time.Since(began)
	t.Logf("took %v: %v", took, err)
	time.Sleep(time.Minute) // for the answers still to come
	return took, err
}

// Only liars have it any more, and they send a chunk just often enough to be waited for.
func TestADrippedDownloadIsGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		d := newDonors(func(_ unit.Validator, index uint32) time.Duration {
			if due := time.Until(began.Add(time.Duration(index+1) * 10 * time.Second)); due < time.Minute {
				return due
			}
			return never
		})
		if took, err := d.timeFetch(t, validators(0, 19)); err == nil || took > 25*time.Second {
			t.Error("the liars held it for too long")
		}
	})
}

func TestASlowLinkGetsABookInTheEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex // a download that has been given up may still be asking
		var free time.Time
		d := newDonors(func(unit.Validator, uint32) time.Duration { // 4 MB/s, whoever sends
			mu.Lock()
			defer mu.Unlock()
			free = time.Now().Add(max(time.Until(free), 0) + 125*time.Millisecond)
			return time.Until(free)
		})
		for range 3 {
			if _, err := d.timeFetch(t, validators(0, 20)); err == nil {
				return
			}
		}
		t.Error("three tries failed")
	})
}

// The liars are near, and quick with most chunks, so that they are trusted with the rest.
func TestLiarsCannotPassAChunkAmongThemselves(t *testing.T) {
	for name, c := range map[string]struct {
		every uint32
		delay time.Duration
	}{
		"one never":          {peakChunks / 2, never},
		"one late":           {peakChunks / 2, 700 * time.Millisecond},
		"one a window never": {Window, never},
		"one a window late":  {Window, 700 * time.Millisecond},
		"all just in time":   {1, 490 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				d := newDonors(func(donor unit.Validator, index uint32) time.Duration {
					switch {
					case donor == 19:
						return 100 * time.Millisecond
					case index%c.every == c.every-1:
						return c.delay
					}
					return time.Millisecond
				})
				if took, err := d.timeFetch(t, validators(0, 20)); err != nil || took > 10*time.Second {
					t.Error("the liars held it for too long")
				}
			})
		})
	}
}

// The liars made sure to be among the first 20 to offer it, and the one honest donor has gone.
func TestDonorsThatOfferLaterJoinTheDownload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDonors(func(donor unit.Validator, _ uint32) time.Duration {
			if donor < 20 {
				return never
			}
			return 10 * time.Millisecond
		})
		time.AfterFunc(time.Second, func() { d.OnOffer(20, &Offer{true, []Checkpoint{d.book()}}) })
		if took, err := d.timeFetch(t, validators(0, 20)); err != nil || took > 5*time.Second {
			t.Error("the late donor was not used")
		}
	})
}

func TestAPeerCannotGetChunksForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		out := meshtest.Outlet{Sent: map[int]int{}}
		s := NewShelf(peering.Node{Genesis: testkit.Genesis(4, 1), Orders: out, Dir: t.TempDir()}, mesh.KindChunk)
		defer s.Close()
		item, err := s.Write(8, func(w io.Writer) error { _, err := w.Write([]byte("book")); return err })
		if err != nil {
			t.Fatal(err)
		}
		s.Restock(item)
		for range 2 * chunkBurst {
			s.OnGet(1, &Get{8, 0})
		}
		if s.OnGet(2, &Get{8, 0}); out.Sent[1] != chunkBurst || out.Sent[2] != 1 {
			t.Errorf("chunks sent, by peer: %v", out.Sent)
		}
	})
}

// Bug 141. With fewer chunks than donors, most donors are asked for nothing at first, and the honest one may be the last.
func TestLiarsCannotTakeTurnsWithAShortDownload(t *testing.T) {
	for chunks := 1; chunks <= 4; chunks++ {
		bubble.Test(t, func(t *testing.T) {
			d := newDonors(func(donor unit.Validator, _ uint32) time.Duration {
				if donor == 19 {
					return 100 * time.Millisecond
				}
				return never
			})
			d.tree = merkle.Build(chunks, func(int) unit.Hash { return merkle.Leaf([]byte{1}) })
			time.AfterFunc(time.Millisecond, func() { d.OnOffer(19, &Offer{true, []Checkpoint{d.book()}}) })
			if took, err := d.timeFetch(t, validators(0, 19)); err != nil || took > 5*time.Second {
				t.Errorf("the liars held %d chunks for too long", chunks)
			}
		})
	}
}

// Liars add their signatures to an honest holder's, and pass them on only once it has discarded that checkpoint.
// Trading has stopped, so its newest checkpoint has the same bytes, and the trick only gives the seeker the book.
func TestAHolderServesADiscardedCheckpointWhileTheBookIsUnchanged(t *testing.T) {
	s := NewShelf(peering.Node{Genesis: testkit.Genesis(4, 1), Dir: t.TempDir()}, mesh.KindChunk)
	defer s.Close()
	stock := func(height unit.Height, book string) {
		item, err := s.Write(height, func(w io.Writer) error { _, err := io.WriteString(w, book); return err })
		if err != nil {
			t.Fatal(err)
		}
		s.Restock(item)
	}
	const beforeTheStall, inTheStall = 2, 4
	stock(beforeTheStall, "an older book")
	stock(inTheStall, "the book")
	signed := s.Checkpoints()[1]
	for i := range unit.Height(2 * keptCheckpoints) {
		stock(inTheStall+2*(i+1), "the book")
	}

	c, err := wire.Decode[Chunk](s.Chunk(&Get{Height: inTheStall}))
	if err != nil || c.Height != signed.Height || !signed.Chunks.Holds(0, c.Data, c.Path) {
		t.Errorf("the checkpoint that was signed is not served: %v", err)
	}
	if s.Chunk(&Get{Height: beforeTheStall}) != nil {
		t.Error("another book's checkpoint is served from this one")
	}
}

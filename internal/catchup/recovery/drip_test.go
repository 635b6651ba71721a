package recovery

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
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
	*finder
	tree  merkle.Tree
	delay func(donor unit.Validator, index uint32) time.Duration
}

func newDonors(delay func(unit.Validator, uint32) time.Duration) *donors {
	d := &donors{tree: merkle.Build(peakChunks, func(int) unit.Hash { return merkle.Leaf([]byte{1}) }), delay: delay}
	d.finder = newFinder(Config{Control: d}, mesh.KindGet)
	return d
}

func (d *donors) book() checkpoint { return checkpoint{8, block.ListOf(d.tree)} }

func (d *donors) Send(to int, _ mesh.Kind, msg []byte) bool {
	g, _ := wire.Decode[get](msg)
	if delay := d.delay(unit.Validator(to), g.Index); delay != never {
		time.AfterFunc(delay, func() { d.onChunk(unit.Validator(to), &chunk{*g, []byte{1}, d.tree.AppendPath(nil, int(g.Index))}) })
	}
	return true
}

func (d *donors) timeFetch(t *testing.T, from []unit.Validator) (time.Duration, error) {
	began := time.Now()
	err := d.fetch(t.Context(), d.book(), from, func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err })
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
		"one a window never": {window, never},
		"one a window late":  {window, 700 * time.Millisecond},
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
		time.AfterFunc(time.Second, func() { d.onOffer(20, &offer{true, []checkpoint{d.book()}}) })
		if took, err := d.timeFetch(t, validators(0, 20)); err != nil || took > 5*time.Second {
			t.Error("the late donor was not used")
		}
	})
}

// outlet counts the messages sent to each peer.
type outlet struct {
	mesh.Network
	sent map[int]int
}

func (outlet) Queued(int) int { return 0 }

// Send counts all but the signatures that go with an offer.
func (o outlet) Send(to int, kind mesh.Kind, _ []byte) bool {
	if kind != mesh.KindAttestation {
		o.sent[to]++
	}
	return true
}

func TestAPeerCannotGetChunksForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		out := outlet{sent: map[int]int{}}
		s := newShelf(Config{Genesis: testkit.Genesis(4, 1), Orders: out, Dir: t.TempDir()}, mesh.KindChunk)
		defer s.close()
		item, err := s.write(8, func(w io.Writer) error { _, err := w.Write([]byte("book")); return err })
		if err != nil {
			t.Fatal(err)
		}
		s.restock(item)
		for range 2 * chunkBurst {
			s.onGet(1, &get{8, 0})
		}
		if s.onGet(2, &get{8, 0}); out.sent[1] != chunkBurst || out.sent[2] != 1 {
			t.Errorf("chunks sent, by peer: %v", out.sent)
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
			time.AfterFunc(time.Millisecond, func() { d.onOffer(19, &offer{true, []checkpoint{d.book()}}) })
			if took, err := d.timeFetch(t, validators(0, 19)); err != nil || took > 5*time.Second {
				t.Errorf("the liars held %d chunks for too long", chunks)
			}
		})
	}
}

package transfer

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	peakChunks = 800
	never      = time.Hour
	self       = 59
)

// donors are the peers of a fetcher among 60 validators. They answer each get after the time that delay gives.
type donors struct {
	mesh.Network
	*Fetcher
	t     *testing.T
	file  *File
	ended chan error
	chunk func(donor unit.Validator, g *Get) *Chunk
	delay func(donor unit.Validator, g *Get) time.Duration

	mu   sync.Mutex
	sent [self]int
}

// newDonors have a file of so many chunks, each of one byte.
func newDonors(t *testing.T, chunks int, delay func(unit.Validator, *Get) time.Duration) *donors {
	d := &donors{t: t, ended: make(chan error, self), delay: delay, file: NewFile(8, nil, slices.Repeat([]unit.Hash{merkle.Leaf([]byte{1})}, chunks))}
	d.chunk = func(_ unit.Validator, g *Get) *Chunk {
		return &Chunk{g.Height, g.Index, []byte{1}, d.file.tree.AppendPath(nil, int(g.Index))}
	}
	d.Fetcher = NewFetcher(peering.Node{Genesis: testkit.Genesis(self+1, 1), Self: self, Control: d, Logger: slog.New(slog.DiscardHandler)}, mesh.KindGet)
	t.Cleanup(func() { d.Stop(); time.Sleep(10 * time.Minute) }) // for the answers still to come
	return d
}

func (d *donors) Send(to int, _ mesh.Kind, msg []byte) bool {
	g, _ := wire.Decode[Get](msg)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sent[to]++
	if v, delay := unit.Validator(to), d.delay(unit.Validator(to), g); delay != never {
		time.AfterFunc(delay, func() { d.OnChunk(v, d.chunk(v, g)) })
	}
	return true
}

// offer has some validators offer the file as that of a height.
func (d *donors) offer(height unit.Height, from, to unit.Validator) {
	for v := from; v < to; v++ {
		d.OnOffer(v, &Offer{true, []Listing{{Name: Name{height, d.file.Chunks}}}})
	}
}

type nowhere struct{}

func (nowhere) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }

// timeFetch returns once a try has ended.
func (d *donors) timeFetch(to io.WriterAt) (took time.Duration, err error) {
	began := time.Now()
	for {
		d.Begin(d.t.Context(), d.Survey(), true, func(ctx context.Context, try *Try) error {
			d.ended <- try.Download(ctx, Part{To: try.Chunks.Count}, to)
			return nil
		})
		select {
		case err := <-d.ended:
			d.mu.Lock()
			defer d.mu.Unlock()
			d.t.Logf("took %v: %v; gets by donor: %v", time.Since(began), err, d.sent)
			return time.Since(began), err
		case <-time.After(peering.AskEvery):
		}
	}
}

func (d *donors) requireFetchWithin(limit time.Duration) {
	began := time.Now()
	for _, err := d.timeFetch(nowhere{}); err != nil && time.Since(began) < limit; {
		_, err = d.timeFetch(nowhere{})
	}
	require.Less(d.t, time.Since(began), limit)
}

// Of the f+1 who offered it, f were liars and have left, and the honest one has crashed.
func TestADownloadWhoseDonorsAreAllGoneEndsSoon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDonors(t, 1, func(unit.Validator, *Get) time.Duration { return never })
		d.offer(8, 0, 20)
		took, err := d.timeFetch(nowhere{})
		require.Error(t, err)
		require.Less(t, took, 6*time.Second)
	})
}

// Each donor sends 40 MB/s.
func TestDownloadIsSpreadOverTheNearDonors(t *testing.T) {
	const chunks, near, far, silent = 2000, 8, 14, 19
	const perChunk = 13 * time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		var free [self]time.Time
		d := newDonors(t, chunks, func(v unit.Validator, _ *Get) time.Duration {
			roundTrip := 2 * time.Millisecond
			if v >= near+far {
				return never
			} else if v >= near {
				roundTrip = 150 * time.Millisecond
			}
			free[v] = time.Now().Add(max(time.Until(free[v]), 0) + perChunk)
			return time.Until(free[v]) + roundTrip
		})
		d.offer(8, 0, near+far+silent)
		d.requireFetchWithin(5 * time.Second)
		require.LessOrEqual(t, slices.Max(d.sent[:]), chunks/near, "too much from one donor")
		require.LessOrEqual(t, slices.Max(d.sent[near+far:]), inFlight/(near+far+silent), "too much faith in the silent")
	})
}

// Two of three donors are faulty: one is silent and one alters its chunks.
func TestDownloadOutlastsBadDonors(t *testing.T) {
	book := make([]byte, 40*ChunkBytes+123)
	rand.NewChaCha8([32]byte{}).Read(book)
	bubble.Test(t, func(t *testing.T) {
		d := newDonors(t, 1, func(v unit.Validator, _ *Get) time.Duration {
			return []time.Duration{never, time.Millisecond, rand.N(100 * time.Millisecond)}[v]
		})
		d.file = fileOf(t, book)
		d.chunk = func(v unit.Validator, g *Get) *Chunk {
			c, _ := d.file.chunk(g.Index)
			if v == 1 && len(c.Data) > 0 {
				c.Data[0]++
			}
			return &c
		}
		d.offer(8, 0, 3)
		into, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		defer into.Close()
		took, err := d.timeFetch(into)
		require.NoError(t, err)
		require.Less(t, took, 5*time.Second)
		got, err := io.ReadAll(into)
		require.True(t, err == nil && bytes.Equal(got, book), "it has the wrong bytes: %v", err)
	})
}

func fileOf(t *testing.T, contents []byte) *File {
	file, err := WriteFile(t.TempDir(), 8, func(w io.Writer) error { _, err := w.Write(bytes.Clone(contents)); return err })
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// Only liars have the first any more, and they send a chunk just often enough to be waited for.
func TestADrippedDownloadDoesNotHoldUpTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDonors(t, peakChunks, func(_ unit.Validator, g *Get) time.Duration {
			if g.Height == 8 {
				return min(time.Duration(g.Index+1)*4*time.Second, time.Minute)
			}
			return 50 * time.Millisecond
		})
		d.offer(8, 0, 20)
		time.AfterFunc(3*time.Second, func() { d.offer(16, 19, 39) })
		d.requireFetchWithin(10 * time.Second)
	})
}

// The link takes 4 MB/s, whoever sends. Donors offer a newer file every 4 s.
func TestASlowLinkGetsAFileInTheEnd(t *testing.T) {
	const perChunk = 125 * time.Millisecond
	for moving, limit := range map[bool]time.Duration{false: peakChunks * perChunk * 3 / 2, true: 6 * peakChunks * perChunk} {
		bubble.Test(t, func(t *testing.T) {
			var free time.Time
			var queued [self][]time.Time
			d := newDonors(t, peakChunks, func(v unit.Validator, _ *Get) time.Duration {
				if queued[v] = slices.DeleteFunc(queued[v], time.Now().After); len(queued[v]) > mostOwed {
					return never
				}
				free = time.Now().Add(max(time.Until(free), 0) + perChunk)
				queued[v] = append(queued[v], free)
				return time.Until(free)
			})
			for i := range unit.Height(100) {
				time.AfterFunc(time.Duration(i)*4*time.Second, func() { d.offer(8+map[bool]unit.Height{true: i}[moving], 0, 20) })
			}
			d.requireFetchWithin(limit)
		})
	}
}

// The liars are near, and quick with most chunks, so that they are trusted with the rest.
func TestLiarsCannotPassAChunkAmongThemselves(t *testing.T) {
	for name, c := range map[string]struct {
		every uint32
		delay time.Duration
	}{
		"one never":          {peakChunks / 2, never},
		"one late":           {peakChunks / 2, 700 * time.Millisecond},
		"one a window never": {inFlight, never},
		"one a window late":  {inFlight, 700 * time.Millisecond},
		"all just in time":   {1, 490 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				d := newDonors(t, peakChunks, func(donor unit.Validator, g *Get) time.Duration {
					switch {
					case donor == 19:
						return 100 * time.Millisecond
					case g.Index%c.every == c.every-1:
						return c.delay
					}
					return time.Millisecond
				})
				d.offer(8, 0, 20)
				d.requireFetchWithin(10 * time.Second)
			})
		})
	}
}

// Bug 141. The liars made sure to be the first to offer it. With fewer chunks than donors, the honest one may be asked last.
func TestDonorsThatOfferLaterJoinTheDownload(t *testing.T) {
	for _, chunks := range []int{1, 2, 3, 4, peakChunks} {
		bubble.Test(t, func(t *testing.T) {
			d := newDonors(t, chunks, func(donor unit.Validator, _ *Get) time.Duration {
				if donor < 20 {
					return never
				}
				return 10 * time.Millisecond
			})
			d.offer(8, 0, 20)
			time.AfterFunc(time.Second, func() { d.offer(8, 20, 21) })
			d.requireFetchWithin(5 * time.Second)
		})
	}
}

func TestOnlyWhatAThirdOffersIsFetchedUnlessAllMayRace(t *testing.T) {
	for name, c := range map[string]struct {
		honest  unit.Validator
		mayRace bool
		want    int
	}{
		"f+1 offer one":            {20, true, 1},
		"f do":                     {19, false, 0},
		"f do, and it is pressing": {19, true, 20},
	} {
		bubble.Test(t, func(t *testing.T) {
			d := newDonors(t, 1, nil)
			d.offer(8, 19, 19+c.honest)
			for round := range unit.Height(2) {
				for liar := range unit.Validator(19) {
					d.offer(100*(round+1)+unit.Height(liar), liar, liar+1)
				}
				d.Begin(t.Context(), d.Survey(), c.mayRace, func(ctx context.Context, _ *Try) error { <-ctx.Done(); return nil })
				synctest.Wait()
				require.Len(t, d.Tries(), c.want, name)
			}
			require.Equal(t, c.want > 0, slices.ContainsFunc(d.Tries(), func(try *Try) bool { return try.Height == 8 }), name)
		})
	}
}

// Bug 2667. All but one have lost their disks, and offer the empty book of the genesis.
func TestTheSnapshotOfThoseWithNoBookDoesNotHoldUpASurvivors(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDonors(t, 1, nil)
		d.NeedsBook = true
		for v := range unit.Validator(self) {
			d.OnOffer(v, &Offer{Listings: []Listing{{}}})
		}
		d.offer(512, 0, 1)
		for range 2 {
			d.Begin(t.Context(), d.Survey(), true, func(ctx context.Context, _ *Try) error { <-ctx.Done(); return nil })
		}
		require.True(t, slices.ContainsFunc(d.Tries(), func(try *Try) bool { return try.Height == 512 }))
		require.Len(t, d.Tries(), 2)
	})
}

func TestAPeerCannotGetChunksForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		out := meshtest.Outlet{Sent: map[int]int{}}
		s := NewShelf(peering.Node{Genesis: testkit.Genesis(4, 1), Orders: out}, mesh.KindChunk)
		s.Stock(fileOf(t, []byte("book")))
		s.gets[1].AllowN(time.Now(), chunkBurst-10)
		for range 20 {
			s.OnGet(1, &Get{Height: 8})
		}
		if s.OnGet(2, &Get{Height: 8}); out.Sent[1] != 10 || out.Sent[2] != 1 {
			t.Errorf("chunks sent, by peer: %v", out.Sent)
		}
	})
}

package recovery

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// surveyOf is sixty validators, of which each group in turn gives one answer.
func surveyOf(groups ...group) survey {
	s := survey{slices.Repeat(genesis.Validators{{Power: 1}}, 60), map[unit.Validator]*offer{}}
	for _, g := range groups {
		for range g.count {
			s.offers[unit.Validator(len(s.offers))] = &g.offer
		}
	}
	return s
}

type group struct {
	count int
	offer offer
}

func holding(cs ...checkpoint) offer { return offer{true, cs} }

func TestOnlyFPlusOneCanVouchForACheckpoint(t *testing.T) {
	old, honest := checkpoint{8, block.List{Count: 1}}, checkpoint{16, block.List{Count: 2}}
	forged := checkpoint{24, block.List{Count: 3}}
	liars := group{19, holding(forged, forged, forged)}
	any := func(unit.Height) bool { return true }

	if best, donors := surveyOf(liars, group{19, holding(honest)}).best(any); donors != nil {
		t.Errorf("19 were believed about %v", best)
	}
	s := surveyOf(liars, group{20, holding(old, honest)})
	if best, donors := s.best(any); best != honest || len(donors) != 20 {
		t.Errorf("chose %v from %d donors, want %v from 20", best, len(donors), honest)
	}
	if best, _ := s.best(func(h unit.Height) bool { return h == old.Height }); best != old {
		t.Errorf("chose %v, though only %v is usable", best, old)
	}
}

func TestSilenceIsNoGroundForAReset(t *testing.T) {
	if surveyOf(group{40, offer{}}).hopeless() {
		t.Error("hopeless while 20 that may have books are yet to answer")
	}
	if !surveyOf(group{41, offer{}}, group{19, holding()}).hopeless() {
		t.Error("19 liars who claim a book prevent a reset")
	}
}

// Each donor sends 40 MB/s, and the reader takes no time.
func TestDownloadIsSpreadOverTheNearDonors(t *testing.T) {
	const chunks, near, far, silent = 2000, 8, 14, 19
	const perChunk = 13 * time.Millisecond
	tree := merkle.Build(chunks, func(int) unit.Hash { return merkle.Leaf([]byte{1}) })
	var donors []unit.Validator
	for v := range near + far + silent {
		donors = append(donors, unit.Validator(v))
	}
	bubble.Test(t, func(t *testing.T) {
		var d *download
		free, sent := make([]time.Time, len(donors)), make([]int, len(donors))
		d = newDownload(t.Context(), checkpoint{8, block.ListOf(tree)}, donors, func(v unit.Validator, g get) {
			roundTrip := 2 * time.Millisecond
			if sent[v]++; v >= near+far {
				return
			} else if v >= near {
				roundTrip = 150 * time.Millisecond
			}
			free[v] = time.Now().Add(max(time.Until(free[v]), 0) + perChunk)
			time.AfterFunc(time.Until(free[v])+roundTrip, func() { d.receive(v, &chunk{g, []byte{1}, tree.AppendPath(nil, int(g.Index))}) })
		})
		began := time.Now()
		if n, err := io.Copy(io.Discard, d); n != chunks || err != nil {
			t.Fatalf("read %d chunks: %v", n, err)
		}
		took := time.Since(began)
		t.Logf("took %v; chunks by donor: %v", took, sent)
		if took > 5*time.Second || slices.Max(sent) > chunks/near || slices.Max(sent[near+far:]) > 2 {
			t.Error("too slow, too much from one donor, or too much faith in the silent")
		}
		time.Sleep(time.Second)
	})
}

// Two of three donors are faulty: one is silent and one alters its chunks.
func TestDownloadOutlastsBadDonors(t *testing.T) {
	book := make([]byte, 40*chunkBytes+123)
	rand.NewChaCha8([32]byte{}).Read(book)
	c, tree := shelve(t, book)
	bubble.Test(t, func(t *testing.T) {
		var d *download
		d = newDownload(t.Context(), c, []unit.Validator{0, 1, 2}, func(donor unit.Validator, g get) {
			start := int(g.Index) * chunkBytes
			reply := chunk{g, slices.Clone(book[start:min(start+chunkBytes, len(book))]), tree.AppendPath(nil, int(g.Index))}
			switch donor {
			case 0:
				return
			case 1:
				reply.Data[0]++
			}
			time.AfterFunc(rand.N(100*time.Millisecond), func() { d.receive(donor, &reply) })
		})
		began := time.Now()
		got, err := io.ReadAll(d)
		if err != nil || !bytes.Equal(got, book) {
			t.Fatalf("read %d bytes of %d, or the wrong ones: %v", len(got), len(book), err)
		}
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("bad donors cost %v of simulated time", took)
		}
		time.Sleep(time.Second)
	})
}

func TestDownloadGivesUpOnSilence(t *testing.T) {
	c, _ := shelve(t, []byte("book"))
	bubble.Test(t, func(t *testing.T) {
		if _, err := io.ReadAll(newDownload(t.Context(), c, []unit.Validator{0}, func(unit.Validator, get) {})); err == nil {
			t.Fatal("a download from nobody succeeded")
		}
	})
}

func shelve(t *testing.T, book []byte) (checkpoint, merkle.Tree) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w := &chunker{file: file}
	for piece := range slices.Chunk(book, 100_003) {
		if _, err := w.Write(piece); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.finish(); err != nil {
		t.Fatal(err)
	}
	tree := merkle.Build(len(w.leaves), func(i int) unit.Hash { return w.leaves[i] })
	return checkpoint{8, block.ListOf(tree)}, tree
}

func FuzzMessages(f *testing.F) {
	f.Add((&offer{true, []checkpoint{{Height: 8}}}).Append(nil))
	f.Add((&chunk{get{8, 1}, []byte("data"), make([]unit.Hash, 2)}).Append(nil))
	f.Add((&bookless{}).Append(nil))
	f.Add((&page{[]byte("record")}).Append(nil))
	f.Add((&piece{getPage{To: 8}, true, []byte("page")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		testkit.Canonical[want](t, b)
		testkit.Canonical[offer](t, b)
		testkit.Canonical[get](t, b)
		testkit.Canonical[chunk](t, b)
		testkit.Canonical[bookless](t, b)
		testkit.Canonical[getPage](t, b)
		testkit.Canonical[page](t, b)
		testkit.Canonical[piece](t, b)
	})
}

func TestABookThatKeepsFallingBehindIsReplacedLessAndLessOften(t *testing.T) {
	var r rest
	now := time.Now()
	for i := range 8 {
		r.begin(now)
		if got, want := r.until.Sub(now), min(firstRest<<i, longestRest); got != want {
			t.Fatalf("checkpoint %d must last %v, want %v", i, got, want)
		}
		now = r.until.Add(leapAfter)
	}
	if r.begin(now.Add(time.Hour)); r.span != firstRest {
		t.Errorf("after a good hour, the next must last %v", r.span)
	}
}

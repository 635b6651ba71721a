package transfer

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Of the f+1 who offered a checkpoint, f were liars and have left, and the honest one has crashed.
func TestADownloadWhoseDonorsAreAllGoneEndsSoon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var c Checkpoint
		c.Height, c.Chunks.Count = 1, 1
		began := time.Now()
		_, err := newDownload(t.Context(), c, []unit.Validator{0, 1}, func(unit.Validator, Get) {}).Read(make([]byte, 1))
		if took := time.Since(began); err == nil || took > 6*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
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
		var d *Download
		free, sent := make([]time.Time, len(donors)), make([]int, len(donors))
		d = newDownload(t.Context(), Checkpoint{8, block.ListOf(tree)}, donors, func(v unit.Validator, g Get) {
			roundTrip := 2 * time.Millisecond
			if sent[v]++; v >= near+far {
				return
			} else if v >= near {
				roundTrip = 150 * time.Millisecond
			}
			free[v] = time.Now().Add(max(time.Until(free[v]), 0) + perChunk)
			time.AfterFunc(time.Until(free[v])+roundTrip, func() { d.Receive(v, &Chunk{g, []byte{1}, tree.AppendPath(nil, int(g.Index))}) })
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
	book := make([]byte, 40*ChunkBytes+123)
	rand.NewChaCha8([32]byte{}).Read(book)
	c, tree := shelve(t, book)
	bubble.Test(t, func(t *testing.T) {
		var d *Download
		d = newDownload(t.Context(), c, []unit.Validator{0, 1, 2}, func(donor unit.Validator, g Get) {
			start := int(g.Index) * ChunkBytes
			reply := Chunk{g, slices.Clone(book[start:min(start+ChunkBytes, len(book))]), tree.AppendPath(nil, int(g.Index))}
			switch donor {
			case 0:
				return
			case 1:
				reply.Data[0]++
			}
			time.AfterFunc(rand.N(100*time.Millisecond), func() { d.Receive(donor, &reply) })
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
		if _, err := io.ReadAll(newDownload(t.Context(), c, []unit.Validator{0}, func(unit.Validator, Get) {})); err == nil {
			t.Fatal("a download from nobody succeeded")
		}
	})
}

func shelve(t *testing.T, book []byte) (Checkpoint, merkle.Tree) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w := NewChunker(file)
	for piece := range slices.Chunk(book, 100_003) {
		if _, err := w.Write(piece); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	tree := merkle.Build(len(w.leaves), func(i int) unit.Hash { return w.leaves[i] })
	return Checkpoint{8, block.ListOf(tree)}, tree
}

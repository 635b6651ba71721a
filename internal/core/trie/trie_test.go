package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

type text string

func (v text) AppendTo(b []byte) []byte { return append(b, v...) }

type model map[string]text

func (m model) keys() []string { return slices.Sorted(maps.Keys(m)) }

// root follows the package comment, and shares no code with the trie.
func (m model) root(keys []string) [32]byte {
	switch len(keys) {
	case 0:
		return [32]byte{}
	case 1:
		return sha256.Sum256(fmt.Appendf(nil, "\x00%c%s%s", len(keys[0]), keys[0], m[keys[0]]))
	}
	for i := 0; ; i++ {
		for j := range 9 {
			split := slices.IndexFunc(keys, func(k string) bool {
				return i < len(k) && (j == 0 || k[i]&(0x80>>(j-1)) != 0)
			})
			if split > 0 {
				left, right := m.root(keys[:split]), m.root(keys[split:])
				head := binary.BigEndian.AppendUint32([]byte{1}, uint32(16*i+j))
				return sha256.Sum256(slices.Concat(head, left[:], right[:]))
			}
		}
	}
}

// randomKey often repeats, and often is a prefix of another or ends in zeros.
func randomKey(r *rand.Rand) []byte {
	key := make([]byte, r.IntN(6))
	for i := range key {
		key[i] = []byte{0, 1, 0x80, 0xff}[r.IntN(4)]
	}
	return key
}

func editBoth(t *testing.T, r *rand.Rand, e *Editor[text], m model) {
	deleteShare := r.Float64()
	for range []int{0, 1, 10, 2000}[r.IntN(4)] {
		key := randomKey(r)
		want, had := m[string(key)]
		if got, ok := e.Get(key); got != want || ok != had {
			t.Fatalf("Get(%x) = %q, %v; want %q, %v", key, got, ok, want, had)
		}
		if r.Float64() < deleteShare {
			if e.Delete(key) != had {
				t.Fatalf("Delete(%x) = %v", key, !had)
			}
			delete(m, string(key))
		} else {
			value := text(fmt.Sprint(r.IntN(3)))
			e.Set(key, value)
			m[string(key)] = value
		}
		clear(key) // the trie must have kept its own copy
	}
}

func checkContents(t *testing.T, tr Trie[text], m model, from []byte) {
	keys := m.keys()
	if tr.Len() != len(m) || tr.Root() != m.root(keys) {
		t.Errorf("got %d keys and root %x, want %d and %x", tr.Len(), tr.Root(), len(m), m.root(keys))
	}
	var got []string
	for k, v := range tr.Range(from) {
		if got = append(got, string(k)); v != m[string(k)] {
			t.Errorf("Range gave %x = %q, want %q", k, v, m[string(k)])
		}
	}
	if start, _ := slices.BinarySearch(keys, string(from)); !slices.Equal(got, keys[start:]) {
		t.Errorf("Range(%x) = %x, want %x", from, got, keys[start:])
	}
}

func checkChanges(t *testing.T, old, next Trie[text], was, now model) {
	either := maps.Clone(was)
	maps.Copy(either, now)
	var got, want []string
	for _, k := range either.keys() {
		if v, ok := now[k]; v != was[k] {
			want = append(want, fmt.Sprintf("%x=%s %v", k, v, !ok))
		}
	}
	for c := range next.ChangesSince(old) {
		got = append(got, fmt.Sprintf("%x=%s %v", c.Key, c.Value, c.Deleted))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("changes = %v, want %v", got, want)
	}
}

// Versions branch from random ancestors while other goroutines read those.
func TestEveryVersionAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	tries, models := []Trie[text]{{}}, []model{{}}
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 100 {
		parent := r.IntN(len(tries))
		e, m := tries[parent].Edit(), maps.Clone(models[parent])
		for range 2 { // an editor outlives its Freeze
			editBoth(t, r, e, m)
			tr, frozen, from, other := e.Freeze(), maps.Clone(m), randomKey(r), r.IntN(len(tries))
			readers.Go(func() { checkContents(t, tr, frozen, from) })
			checkChanges(t, tries[parent], tr, models[parent], m)
			checkChanges(t, tries[other], tr, models[other], m)
			tries, models = append(tries, tr), append(models, frozen)
		}
	}
	for i := range tries {
		checkContents(t, tries[i], models[i], nil)
	}
}

func TestDeletingEverythingGivesTheEmptyRoot(t *testing.T) {
	e := Trie[text]{}.Edit()
	keys := []string{"", "a", "ab", "b"}
	for _, k := range keys {
		e.Set([]byte(k), "v")
	}
	full := e.Freeze()
	for _, k := range keys {
		e.Delete([]byte(k))
	}
	checkContents(t, e.Freeze(), model{}, nil)
	checkChanges(t, full, e.Freeze(), model{"": "v", "a": "v", "ab": "v", "b": "v"}, model{})
}

func TestLoopsMayStopEarly(t *testing.T) {
	e := Trie[text]{}.Edit()
	for i := range 16 {
		e.Set([]byte{byte(i)}, "v")
	}
	for stop := byte(3); stop < 16; stop++ {
		last := byte(0)
		for k := range e.Range([]byte{3}) {
			if last = k[0]; last == stop {
				break
			}
		}
		for c := range e.Freeze().ChangesSince(Trie[text]{}) {
			if last = max(last, c.Key[0]); c.Key[0] == stop {
				break
			}
		}
		if last != stop {
			t.Errorf("stopped at %d, want %d", last, stop)
		}
	}
}

// BenchmarkPeakBlock edits and hashes what one block changes at peak load. Its
// keys are uniformly random, which shares the fewest paths.
func BenchmarkPeakBlock(b *testing.B) {
	for _, c := range []struct {
		name                   string
		keys, edits, valueSize int
	}{{"accounts", 20_000, 3_000, 100}, {"filled", 200_000, 4_000, 8}} {
		r := rand.New(rand.NewPCG(1, 2))
		keys, e := make([][32]byte, c.keys), Trie[text]{}.Edit()
		for i := range keys {
			keys[i] = sha256.Sum256(fmt.Append(nil, i))
			e.Set(keys[i][:], text(make([]byte, c.valueSize)))
		}
		block := func() Trie[text] {
			value := text(fmt.Sprintf("%0*d", c.valueSize, r.IntN(1e8)))
			for range c.edits {
				e.Set(keys[r.IntN(len(keys))][:], value)
			}
			return e.Freeze()
		}
		before, after := e.Freeze(), block()
		b.Run(c.name+"/edit", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				block()
			}
		})
		b.Run(c.name+"/changes", func(b *testing.B) {
			for b.Loop() {
				for range after.ChangesSince(before) {
				}
			}
		})
	}
}

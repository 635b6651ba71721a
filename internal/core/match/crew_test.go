package match

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func always(crew shard.Crew) func(int) shard.Crew { return func(int) shard.Crew { return crew } }

// rivals are Matchers that differ in their number of goroutines, and in the
// blocks that they try and drop. The first has one, and drops none.
type rivals struct {
	*testing.T
	*rand.Rand
	matchers []*Matcher
	state    *ledger.State
}

func newRivals(t *testing.T, g *genesis.Genesis, seed uint64) *rivals {
	v := &rivals{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), state: ledger.New(g)}
	for _, crew := range []shard.Crew{1, 2, 3, shard.Count} {
		m := New(g)
		m.crew, v.matchers = always(crew), append(v.matchers, m)
	}
	return v
}

// decoy is some of a block's envelopes, in another order.
func (v *rivals) decoy(in Input) Input {
	e := slices.Clone(in.Envelopes)
	v.Shuffle(len(e), func(i, j int) { e[i], e[j] = e[j], e[i] })
	in.Envelopes = e[:v.IntN(len(e)+1)]
	return in
}

// commit gives every rival a block, and requires the same result of all.
func (v *rivals) commit(in Input) *Result {
	want := v.matchers[0].Run(v.state, in)
	v.matchers[0].Commit()
	for i, m := range v.matchers[1:] {
		if v.IntN(3) == 0 {
			m.Run(v.state, v.decoy(in))
		}
		got := m.Run(v.state, in)
		if v.IntN(3) == 0 {
			later := v.decoy(in)
			later.Height, later.Time = in.Height+5, in.Time+unit.Second
			m.Stack(got.State, later)
		}
		m.Commit()
		parts := func(r *Result) []any { return []any{r.Header, r.Fills, r.Statements, r.Terms, r.Depth} }
		if !reflect.DeepEqual(parts(got), parts(want)) {
			v.Fatalf("height %d: rival %d made another block:\n got %+v\nwant %+v", in.Height, i+1, got.Header, want.Header)
		}
	}
	v.state = want.State
	return want
}

func (v *rivals) compareCheckpoints() {
	want := encode(v, v.matchers[0])
	for i, m := range v.matchers[1:] {
		if !bytes.Equal(encode(v, m), want) {
			v.Fatalf("rival %d has another book", i+1)
		}
	}
}

// These blocks use every rule, but have only an account or two in a shard.
func TestCrewsAgreeOnRandomBlocks(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			traffic := newTraffic(100 + seed)
			traffic.addWallets()
			v := newRivals(t, traffic.genesis, seed)
			for range 4 {
				for range 15 {
					traffic.advance()
					v.commit(traffic.block(v.state.Cut()))
				}
				v.compareCheckpoints()
			}
		})
	}
}

// These are long enough for the goroutines to overlap, on a book where each
// queue has orders of many shards. The price falls by a fifth on the way.
func TestCrewsAgreeOnACrowdedBook(t *testing.T) {
	f := newFloor(t, "count = 20_000", "count = 400", "count = 40\n", "count = 3\n", "rate = 120_000", "rate = 3_000",
		"resting_orders = 3_000_000", "resting_orders = 7_500", "life_s = 571", "life_s = 9",
		"[[phase]]", "[[event]]\nkind = \"price_jump\"\nat_s = 6.5\npercent = -20.0\n\n[[phase]]")
	v := newRivals(t, f.genesis, 0)
	f.state = v.state
	stream := f.Stream()
	var resting []*envelope.Envelope
	for request := range stream.Preload() {
		resting = append(resting, f.envelope(request.Account, f.timeOf(f.zero-1), request.Messages))
	}
	f.height = f.zero - 1
	v.commit(f.input(resting))
	f.flow(t, stream)
	seen := map[block.Status]int{}
	for range 9 {
		for _, s := range v.commit(f.second()).Statements {
			for _, o := range s.Outcomes {
				seen[o.Status]++
			}
		}
	}
	v.compareCheckpoints()
	if seen[block.Cancelled] < 5000 || seen[block.Filled] < 100 || seen[block.Dropped] < 1000 {
		t.Errorf("too little happened: %v", seen)
	}
}

// An order's evidence is stored before its turn, which may be to refuse it.
func TestOrdersThatDoNotRestLeaveNoEvidence(t *testing.T) {
	g, key := testkit.Genesis(1, 1), unit.Key{1}
	g.Accounts = []genesis.Account{{Address: key.Address(), Collateral: 1_000_000 * unit.USD}}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	order := testkit.Place(envelope.Order{TimeInForce: envelope.PostOnly, Price: 1000, Size: 100, Expiry: 99})
	replayed := unsigned(key, key.Address(), unit.ID(f.timeOf(1)), slices.Repeat([]envelope.Action{order}, 100)...)
	for height := range unit.Height(20) { // 10 MB in all
		f.follow(Input{Height: height + 1, Time: f.timeOf(1), Cut: f.state.Cut(), Envelopes: slices.Repeat([]*envelope.Envelope{replayed}, 30)})
	}
	if resting, mapped := f.matcher.Summary().Orders, f.matcher.book.Mapped(); resting != 100 || mapped > 0 {
		t.Errorf("%d orders rest, and the book has outgrown the heap by %d bytes", resting, mapped)
	}
}

// The arena never shrinks, and rooms that were freed cannot hold longer evidence.
// So the poor must not get it for more orders than they could have resting.
func TestAFloodFromPoorAccountsDoesNotGrowTheBook(t *testing.T) {
	g := testkit.Genesis(1, 1)
	var keys [shard.Count]unit.Key
	for key := (unit.Key{1}); len(g.Accounts) < shard.Count; key[1]++ {
		if i := shard.Of(key.Address()); keys[i] == (unit.Key{}) {
			keys[i], g.Accounts = key, append(g.Accounts, genesis.Account{Address: key.Address(), Collateral: g.Rules.MinDeposit})
		}
	}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	order := testkit.Place(envelope.Order{TimeInForce: envelope.PostOnly, Price: 99_000, Size: 2, Expiry: 99})
	for i, actions := range []int{1, 2, 4, 7} { // each with a longer proof
		in := Input{Height: unit.Height(i + 1), Time: f.timeOf(1), Cut: f.state.Cut()}
		for _, key := range keys {
			e := unsigned(key, key.Address(), unit.ID(in.Time), slices.Repeat([]envelope.Action{order}, actions)...)
			in.Envelopes = append(in.Envelopes, slices.Repeat([]*envelope.Envelope{e}, 2048/actions)...)
		}
		f.follow(in)
	}
	if resting, mapped := f.matcher.Summary().Orders, f.matcher.book.Mapped(); resting != 2*shard.Count || mapped > 0 {
		t.Errorf("%d orders rest, and the book has outgrown the heap by %d bytes", resting, mapped)
	}
}

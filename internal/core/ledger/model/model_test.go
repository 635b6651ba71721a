package model

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const blocksPerWorld = 100

var (
	blocks    = flag.Int("blocks", 24*blocksPerWorld, "how many random blocks to run")
	firstSeed = flag.Uint64("seed", 1, "the first world's seed; the others count up from it")
)

// needed are the cases without which a run has shown too little.
var needed = []string{
	"price: falls 90%", "price: rises tenfold", "price: stale", "funding: longs pay", "funding: shorts pay",
	"trade: with a rebate", "trade: isolated", "probe: refused: initial margin", "action: refused: not withdrawable",
	"liquidation: only a part is needed", "liquidation: the book is empty",
	"deleveraging: of a solvent pool",
	"bankruptcy: with a haircut", "bankruptcy: the fund pays", "bankruptcy: the loss is passed on",
	"bankruptcy: a surplus is given back",
	"probe: refused: stale", "probe: refused: drains a stale pool", "probe: refused: open interest", "action: refused: paused",
	"trade: a slice", "probe: refused: ahead of the schedule", "probe: refused: slippage", "probe: refused: TWAP is over",
	"fund: empty", "order: filled from a request", "view: free money in a pause",
	"exit: of a whole position fills", "exit: its position is closed by force",
}

func TestLedgerAgreesWithModel(t *testing.T) {
	var mu sync.Mutex
	total := tally{}
	t.Run("seed", func(t *testing.T) {
		for i := range (*blocks + blocksPerWorld - 1) / blocksPerWorld {
			seed := *firstSeed + uint64(i)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed)
				for range blocksPerWorld {
					w.step()
				}
				mu.Lock()
				defer mu.Unlock()
				for what, n := range w.x.seen {
					total[what] += n
				}
			})
		}
	})
	fmt.Printf("From seed %d:\n%v", *firstSeed, total) // not t.Log, which needs -v and so a line for each seed
	for _, what := range needed {
		if *blocks > blocksPerWorld && total[what] == 0 {
			t.Errorf("never happened: %s", what)
		}
	}
}

// Ordinary worlds seldom pass a loss from pool to pool. These begin with thinly backed, hedged pools
// and a gap in every price, so that losses go along chains and round rings.
func TestLedgerAgreesWithModelOnHedgedPools(t *testing.T) {
	total := tally{}
	for i := range uint64(*blocks / 8) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 1))}
			w := newWorldAt(t, seed, d, d.hedgedGenesis())
			w.x.seen = total
			for id, price := range w.traffic.prices {
				w.traffic.prices[id] = price/2 + unit.Ticks(d.IntN(int(price)))
			}
			w.step()
			w.step()
		})
	}
	for _, what := range []string{"bankruptcy: a second turn", "bankruptcy: a ring of payments"} {
		t.Logf("%d %s", total[what], what)
		if *blocks > blocksPerWorld && total[what] == 0 {
			t.Errorf("never happened: %s", what)
		}
	}
}

// In these worlds a block makes only one or two of a plan's fills, so most bankruptcies take several.
func TestLedgerAgreesWithModelWhileItSettles(t *testing.T) {
	total := tally{}
	for i := range uint64(*blocks / blocksPerWorld) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed)
			w.x.seen, w.x.share = total, 1+int(seed%2)
			w.state = w.state.WithSettlementShare(w.x.share)
			for range blocksPerWorld {
				w.step()
			}
		})
	}
	for _, what := range []string{"settling: others trade", "settling: a market drifts", "action: refused: settling"} {
		t.Logf("%d %s", total[what], what)
		if *blocks > blocksPerWorld && total[what] == 0 {
			t.Errorf("never happened: %s", what)
		}
	}
}

// tally counts how often each case arose.
type tally map[string]int

// count returns happened.
func (t tally) count(happened bool, what string) bool {
	if happened {
		t[what]++
	}
	return happened
}

func (t tally) verdict(what string, v verdict) {
	t.count(v == allowed, what+": allowed")
	t.count(v != allowed, what+": refused: "+string(v))
}

func (t tally) String() string {
	var b strings.Builder
	for _, what := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&b, "%9d  %s\n", t[what], what)
	}
	return b.String()
}

// A world is one genesis, and the real exchange beside the model.
type world struct {
	t       *testing.T
	seed    uint64
	x       *exchange
	traffic *traffic
	state   *ledger.State
	matcher *match.Matcher
	signers map[name]unit.Address // of every order sent

	hasOperators bool // who send decrees
	hasBackstops bool // whom decrees name
}

func newWorld(t *testing.T, seed uint64) *world {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	return newWorldAt(t, seed, d, d.genesis())
}

func newWorldAt(t *testing.T, seed uint64, d dice, g *genesis.Genesis) *world {
	if err := g.Validate(); err != nil {
		t.Fatal(err)
	}
	x := newExchange(g, tally{})
	x.share, x.closings = block.MaxBankruptcyFills, ledger.MaxClosingFills
	traffic := newTraffic(d, x)
	if seed%13 > 10 {
		traffic.bot = walletKey
	}
	return &world{t, seed, x, traffic, ledger.New(g), match.New(g), map[name]unit.Address{}, false, false}
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("block %d: %s\nreplay: go test ./internal/core/ledger/model -blocks %d -seed %d",
		w.x.height, fmt.Sprintf(format, args...), blocksPerWorld, w.seed)
}

func same[T comparable](w *world, what any, real, model T) {
	if real != model {
		w.t.Helper()
		w.failf("%v:\nledger %+v\nmodel  %+v", what, real, model)
	}
}

// step makes one block, has a voter check it, and holds it against the model.
func (w *world) step() {
	if w.seed%4 == 0 && w.x.height == blocksPerWorld-10 {
		w.traffic.now += 24 * 3600 * unit.Second
	}
	reports, envelopes := w.traffic.next()
	if w.hasOperators && w.x.decreed == nil {
		envelopes = append(envelopes, w.traffic.decree(w.state.Charters()))
	}
	if w.hasBackstops && w.x.decreed == nil && (w.x.height == 0 || w.traffic.oneIn(10)) {
		envelopes = append(envelopes, w.traffic.nameBackstop(w.state.Charters())...)
	}
	in := match.Input{Height: w.x.height + 1, Time: w.traffic.now, Cut: w.state.Cut(), Reports: reports, Envelopes: envelopes}
	guards := w.guards()
	made := w.matcher.Run(w.state, in)
	w.x.begin(in.Height, in.Time, reports, made.Body.Impacts)
	w.noteSizesInBook(made)
	w.matcher.Commit()
	w.vote(made)

	rest := w.followBankruptcies(made)
	w.followActions(envelopes, made)
	w.followFills(rest)
	w.checkGuards(guards, made)
	for _, x := range made.Body.Orders {
		w.x.seen.count(x.Request != nil, "order: filled from a request")
	}
	w.followDecree(&made.Body)
	w.x.end()
	w.traffic.learnListings()
	w.compareMarkets()
	w.compareAccounts()
	w.compareFunds()
	w.compareVaults()
	if !w.x.isSettling && !w.x.closingsWait { // A probe's draft would go on with those, or move the prices.
		w.probeTrade()
		w.probeWithdrawal()
	}
	w.x.seen.count(true, "blocks")
}

func (w *world) depth(id unit.Market, side unit.Side) []block.Level {
	bids, asks := w.matcher.Depth(id, 1000)
	if side == unit.Buy {
		return bids
	}
	return asks
}

// vote checks a block from its bytes, and moves on to the voter's state.
func (w *world) vote(made *match.Result) {
	b, err := block.Decode(testkit.Certify(w.x.g, made.Header, made.Body).Txs())
	if err != nil {
		w.failf("the block does not decode: %v", err)
	}
	checked, err := w.state.Check(w.x.height, b)
	if err != nil {
		w.failf("a voter refuses the block: %v", err)
	}
	w.state = checked.State
	if err := w.state.Audit(); err != nil {
		w.failf("audit: %v", err)
	}
}

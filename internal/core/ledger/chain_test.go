package ledger_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A chain makes blocks as a proposer would, with a book that is only a list,
// and puts each one through a voter, an audit and a disk.
type chain struct {
	t      testing.TB
	g      *genesis.Genesis
	state  *ledger.State
	height unit.Height
	nonce  unit.ID
	disk   map[string][]byte
	silent bool                        // validators send no reports
	absent []string                    // nor do those with these names
	misses map[string][]unit.Validator // the seats whose votes each does not get
	share  int                         // of a settlement, if it is not the usual one

	draft   *ledger.Draft
	book    []*order // oldest first
	evicted func(*order, refusal.Code)
}

type order struct {
	envelope.Excerpt
	left unit.Lots
}

func newChain(t testing.TB, g *genesis.Genesis) *chain {
	if err := g.Validate(); err != nil {
		t.Fatal(err)
	}
	c := &chain{t: t, g: g, state: ledger.New(g), disk: map[string][]byte{}, misses: map[string][]unit.Validator{}, evicted: func(*order, refusal.Code) {}}
	c.save(nil)
	return c
}

// open begins a block at least wait after the last. Markets with no price given are reported at their first.
func (c *chain) open(wait unit.Time, prices []unit.Ticks, impacts ...block.Impact) {
	now := c.state.Time() + max(wait, c.g.Rules.BlockInterval)
	var reports []block.Report
	if !c.silent {
		reports = testkit.Reports(c.g, now, prices...)
		reports = slices.DeleteFunc(reports, func(p block.Report) bool { return slices.Contains(c.absent, c.g.Validators[p.Validator].Name) })
		for i, p := range reports {
			if silent := c.misses[c.g.Validators[p.Validator].Name]; len(silent) > 0 {
				p.Prices = slices.Clone(p.Prices)
				p.NameSilent(silent)
				reports[i] = testkit.Report(int(p.Validator), now, p.Prices)
			}
		}
	}
	c.height++
	c.nonce = max(c.nonce, unit.ID(now))
	if c.share > 0 {
		c.state = c.state.WithSettlementShare(c.share)
	}
	c.draft = c.state.Begin(c.height, now, c.state.Cut())
	c.draft.Open(reports, impacts)
}

func (c *chain) sign(signer string, account unit.Address, action envelope.Action) *envelope.Excerpt {
	c.nonce++
	x := testkit.SignFor(testkit.Key(signer), account, c.nonce, action).Excerpt(0)
	return &x
}

func (c *chain) order(name string, o envelope.Order) *envelope.Excerpt {
	return c.sign(name, testkit.Address(name), testkit.Place(o))
}

// place matches x, and rests what is left if it may.
func (c *chain) place(x *envelope.Excerpt) refusal.Code {
	o, t := &x.Action.Order, c.draft.Trader(x.Account)
	if t == nil {
		return refusal.UnknownAccount
	}
	if code := c.draft.CheckOrder(t, x.ID(), o); code != refusal.None {
		return code
	}
	left, mark := o.Size, c.draft.Mark()
	var takerCode refusal.Code
	undo := map[*order]unit.Lots{}
	c.sweep(o.Market, o.Side, o.Price, func(maker *order) (size unit.Lots, code refusal.Code) {
		if size = min(left, maker.left); size > 0 {
			if code, takerCode = c.draft.Trade(&maker.Excerpt, x, size); code != refusal.None || takerCode != refusal.None {
				return 0, code
			}
		}
		left, undo[maker] = left-size, size
		return size, refusal.None
	})
	switch {
	case o.TimeInForce == envelope.FOK && left > 0:
		c.draft.Rollback(mark)
		for maker, size := range undo {
			maker.left += size
		}
		return refusal.NoLiquidity
	case o.TimeInForce.Rests() && takerCode == refusal.None:
		c.book = append(c.book, &order{*x, left})
	}
	return takerCode
}

// sweep offers take the makers that a taker would meet, until it takes nothing.
func (c *chain) sweep(m unit.Market, side unit.Side, limit unit.Ticks, take func(*order) (unit.Lots, refusal.Code)) {
	makers := slices.DeleteFunc(slices.Clone(c.book), func(maker *order) bool {
		o := &maker.Action.Order
		return maker.left == 0 || o.Market != m || o.Side == side || !side.Accepts(limit, o.Price)
	})
	slices.SortStableFunc(makers, func(a, b *order) int {
		return int(side.Signed(unit.Lots(a.Action.Order.Price - b.Action.Order.Price)))
	})
	for _, maker := range makers {
		size, code := take(maker)
		if maker.left -= size; code != refusal.None {
			c.evicted(maker, code)
			maker.left = 0
		} else if size == 0 {
			return
		}
	}
}

func (c *chain) seal() *ledger.Result {
	before := map[*order]unit.Lots{} // of the makers that tentative offers have met
	c.draft.Liquidate(func(l *ledger.Liquidation) {
		// Each fill sets a new limit, so Fill is left to refuse the makers beyond it.
		anyPrice := map[unit.Side]unit.Ticks{unit.Buy: math.MaxInt64, unit.Sell: 0}[l.Side]
		c.sweep(l.Market, l.Side, anyPrice, func(maker *order) (unit.Lots, refusal.Code) {
			if l.IsTentative {
				before[maker] = maker.left
			}
			return l.Fill(&maker.Excerpt, maker.left)
		})
	}, func(stand bool) {
		for maker, left := range before {
			if !stand {
				maker.left = left
			}
		}
		clear(before)
	})
	c.book = slices.DeleteFunc(c.book, func(o *order) bool { return o.left == 0 })
	return c.draft.Seal()
}

func (c *chain) commit(r *ledger.Result) *ledger.Result {
	c.t.Helper()
	checked, err := c.vote(r.Header, r.Body)
	if err != nil {
		c.t.Fatalf("a voter refuses honest block %d: %v", c.height, err)
	}
	if err := r.State.Audit(); err != nil {
		c.t.Fatalf("block %d: %v", c.height, err)
	}
	parent := c.state
	c.state = checked.State
	c.save(parent)
	return r
}

// vote certifies a block, sends it through its encoding, and checks it.
func (c *chain) vote(header block.Header, body block.Body) (*ledger.Result, error) {
	header.Body = unit.Sum(body.Append(nil))
	b, err := block.Decode(testkit.Certify(c.g, header, body).Txs())
	if err != nil {
		return nil, err
	}
	return c.state.Check(c.height, b)
}

// save writes the state's changes, and goes on from what loads back.
func (c *chain) save(parent *ledger.State) {
	c.state.Changes(parent, func(key, value []byte) {
		if c.disk[string(key)] = value; value == nil {
			delete(c.disk, string(key))
		}
	})
	loaded, err := load(c.g, c.disk)
	if err != nil || loaded.Root() != c.state.Root() {
		c.t.Fatalf("block %d does not load back: %v", c.height, err)
	}
	if c.height%2 == 0 {
		c.state = loaded
	}
}

func load(g *genesis.Genesis, disk map[string][]byte) (*ledger.State, error) {
	return ledger.Load(g, func(yield func(key, value []byte) bool) {
		for key, value := range maps.All(disk) {
			if !yield([]byte(key), value) {
				return
			}
		}
	})
}

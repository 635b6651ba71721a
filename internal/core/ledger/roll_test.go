package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Holders trade, and close their positions, before and after their turns. Meanwhile the ledger is reloaded, and the next payment falls due.
func TestTheRollCallsEachHolderOnceWithWhatItHeldAtThePayment(t *testing.T) {
	const markets, bystanders, traders = 60, 20_000, 40
	random := rand.New(rand.NewPCG(4, 5))
	g := testkit.Genesis(1, markets)
	held := map[unit.Address]unit.Lots{} // in market 0, which alone pays
	for i := range bystanders {
		a := genesis.Account{Address: numbered(i), Collateral: 1000 * unit.USD}
		for m := range unit.Market(markets) {
			a.Positions = append(a.Positions, genesis.Position{Market: m, Size: unit.Lots(1 - i%2*2)})
		}
		g.Accounts, held[a.Address] = append(g.Accounts, a), a.Positions[0].Size
	}
	var names []string
	for i := range traders {
		names = append(names, string(rune('A'+i)))
		a := holding(names[i], 1000*unit.USD, unit.Lots(2-i%2*4))
		if i < 10 {
			a.Positions = nil
		} else {
			held[a.Address] = a.Positions[0].Size
		}
		g.Accounts = append(g.Accounts, a)
	}
	c := &chain{g: g, state: ledger.New(g)}
	c.open(0, nil)
	c.state = c.draft.Seal().State
	var payment []ledger.FundingPaid
	for blocks := 0; blocks == 0 || c.state.IsCallingRoll(); blocks++ {
		var wait unit.Time
		if blocks == 0 || blocks == 2 {
			wait = g.Rules.FundingInterval
		}
		c.open(wait, nil, block.Impact{Bid: start + start/200})
		for range 8 {
			pair := random.Perm(traders)
			if a, b := c.draft.Trade(c.order(names[pair[0]], sell(2, start)), c.order(names[pair[1]], buy(2, start)), 2); a != refusal.None || b != refusal.None {
				t.Fatalf("block %d refuses a trade: %v, %v", blocks, a, b)
			}
		}
		r := c.draft.Seal()
		notes, err := ledger.DecodeNotes(r.ProvenNotes)
		if err != nil {
			t.Fatal(err)
		}
		if blocks == 0 {
			payment = notes.Funding
		}
		if notes.ContinuesRoll != (blocks > 0) || !slices.Equal(notes.Funding, payment) || payment[0].PerLot != r.State.Market(0).FundingTotal {
			t.Fatalf("block %d has another payment than the first", blocks)
		}
		if !slices.IsSortedFunc(notes.Holders, func(a, b ledger.Holder) int { return slices.Compare(a.Account[:], b.Account[:]) }) {
			t.Errorf("the holders of block %d are out of order", blocks)
		}
		for _, h := range notes.Holders {
			if !slices.Equal(h.Holdings, []ledger.Holding{{Size: held[h.Account]}}) {
				t.Fatalf("block %d calls %v with %v, and it has %d lots that are yet to be called", blocks, h.Account, h.Holdings, held[h.Account])
			}
			delete(held, h.Account)
		}
		if c.state = r.State; blocks == 1 {
			c.state = reloaded(c.state)
		}
		if c.state.Root() != r.State.Root() {
			t.Fatal("the reloaded ledger has another root")
		}
	}
	if len(held) > 0 || c.height < 5 {
		t.Errorf("%d holders were never called, in %d blocks", len(held), c.height)
	}
}

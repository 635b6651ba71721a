package checker

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In newTwoPositionStory, this is the limit of Eve's larger position in its turn.
const limitInItsTurn = 98_750

// newTwoPositionStory has Eve fall to half of her maintenance margin. Her larger position, in market 1, is
// offered first, and passes over a bid one tick beyond its limit. The smaller one is then sold, which leaves
// her still due, but with a limit that is wide enough for that bid.
func newTwoPositionStory(t *testing.T) *story {
	s := blankStory(t, func(g *genesis.Genesis) {
		g.Markets = testkit.Genesis(validators, 2).Markets
		eve, fay := &g.Accounts[1], &g.Accounts[2]
		eve.Collateral = 230 * unit.USD // of which no price may take the last
		eve.Positions = []genesis.Position{{Market: 0, Size: 200}, {Market: 1, Size: 1000}}
		fay.Positions = []genesis.Position{{Market: 0, Size: -200}, {Market: 1, Size: -1000}}
	})
	s.place("ben", "passed over", envelope.Order{Market: 1, Side: unit.Buy, Size: 100, Price: limitInItsTurn - 1})
	s.place("dee", "taken", envelope.Order{Market: 0, Side: unit.Buy, Size: 200, Price: 96_000})
	s.commit(96_000)
	return s
}

func TestAPositionIsJudgedByItsLimitInItsTurn(t *testing.T) {
	t.Parallel()
	s := newTwoPositionStory(t)
	s.commit(96_000)
	for market := range unit.Market(2) {
		if fills := s.blocks[market].Fills; len(fills) != 1 || fills[0].Market != market {
			t.Fatalf("block %d has the fills %+v, want one in market %d", market+1, fills, market)
		}
	}
	if v := must(s.tell().judge()); v.Findings[AllDue].Violations > 0 {
		t.Errorf("a bid beyond the limit had to be taken:\n%v", v)
	}
}

func TestABidAtTheLimitMayNotBePassedOver(t *testing.T) {
	t.Parallel()
	s := newTwoPositionStory(t)
	s.sent[0].Actions[0].Order.Price = limitInItsTurn
	v := must(s.tell().judge())
	if !strings.Contains(strings.Join(v.Findings[AllDue].Evidence, "\n"), "would take") {
		t.Errorf("want all_due broken, got\n%v", v)
	}
}

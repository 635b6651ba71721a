package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAPaymentThatWasCalledReceivedMustHaveAnOutcome(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		amount         unit.Micros
		answer         refusal.Code
		isRead, isLost bool
	}{
		"paid":               {10 * unit.USD, refusal.None, true, false},
		"refused by a block": {2_000 * unit.USD, refusal.None, true, false},
		"called received":    {10 * unit.USD, refusal.None, false, true},
		"in doubt":           {10 * unit.USD, refusal.UnknownOutcome, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := blankStory(t, func(g *genesis.Genesis) {
				g.Accounts = []genesis.Account{{Address: testkit.Address("ben"), Collateral: 1_000 * unit.USD}}
			})
			s.commit(100_000)
			payment := &envelope.AccountAction{Address: testkit.Address("cy"), Amount: c.amount}
			s.send("ben", "payment", envelope.Action{Kind: envelope.Transfer, Account: payment})
			if !c.isRead {
				s.read = len(s.sent)
			}
			s.commit(100_000)
			r := s.tell()
			item := record.Receipt{Request: r.sentAs("payment").Request, Refusal: c.answer}
			r.log = append(r.log, &record.Receipts{At: r.time(2), Validator: 1, Items: []record.Receipt{item}})
			evidence := strings.Join(must(r.judge()).Findings[Outcomes].Evidence, "\n")
			require.Equal(t, c.isLost, strings.Contains(evidence, "has no outcome"), evidence)
		})
	}
}

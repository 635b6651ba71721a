package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnIdleSessionIsNotSentItsNeighboursStatements(t *testing.T) {
	v := start(t, nil)
	var quotes []*envelope.Envelope
	for _, maker := range []string{"ana", "ben"} {
		for range 10 {
			var actions []envelope.Action
			for i := range unit.Ticks(100) {
				actions = append(actions, order(unit.Buy, 10, 90_000+i))
			}
			quotes = append(quotes, v.sign(maker, actions...))
		}
	}
	v.Commit(quotes...)
	sizeFor := func(account unit.Address) int {
		s := v.openSession(t, "account=%v&from=1", account)
		for {
			if update := s.next(); len(update.Statements) > 0 {
				return proto.Size(update.Statements[0])
			}
		}
	}
	ana := testkit.Address("ana")
	require.Greater(t, sizeFor(ana), 10_000)
	beside := ana
	beside[len(beside)-2] ^= 1
	for _, idle := range []unit.Address{{}, beside, {0: 255, 1: 255}} {
		require.Less(t, sizeFor(idle), 300)
	}
}

// Each statement nearly fills a page, and by a little less than the last, so that some page is full just after a fence.
func TestAStreamOfAllOutcomesHasEachFenceOnce(t *testing.T) {
	const outcomeBytes = 5
	v := start(t, nil)
	var statements []block.Statement
	outcomes := 0
	for i := range 10 {
		s := block.Statement{Account: unit.Address{0: byte(i), 19: 9}, First: uint32(outcomes)}
		s.Outcomes = make([]block.Outcome, outcomePageBytes/outcomeBytes-25*i)
		statements, outcomes = append(statements, s), outcomes+len(s.Outcomes)
	}
	v.invent(nil, block.Fenced(statements), nil)
	conn := must(client.NewConn(v.url, client.NewVerifier(v.Genesis)))
	for b, err := range conn.Outcomes(t.Context(), client.Subscription{From: client.Cursor{Height: 1}}) { // It refuses a gap or a repeat.
		require.NoError(t, err)
		require.Equal(t, outcomes, len(b.Outcomes))
		break
	}
}

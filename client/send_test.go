package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// "Sending the same envelope again, anywhere, is always safe." No ticket of a transfer that was done may say that it was refused.
func TestAnEnvelopeThatIsPostedAgainIsNotReportedRefusedOnceDone(t *testing.T) {
	for _, when := range []string{"before its outcome", "after its outcome", "after a restart"} {
		t.Run(when, func(t *testing.T) {
			chain := ordinaryChain()
			c := connectTo(t, patient, &validator{chain: chain})
			e, err := c.Signer().Sign(Transfer(low, 1))
			if err != nil {
				t.Fatal(err)
			}
			var tickets []*Ticket
			post := func() {
				posted, _ := c.Post(deadline(t), e) // to turn the second Post down would be right too
				tickets = append(tickets, posted...)
			}
			post()
			if when == "before its outcome" {
				post()
			}
			chain.commit(contents{statements: among(tickets[0].opening(block.Outcome{Status: block.Done}))})
			if when != "before its outcome" {
				expect(t, tickets[0].Wait, ending{height: 2, status: block.Done})
				if when == "after a restart" {
					c = connectTo(t, patient, &validator{chain: chain})
				}
				post()
			}
			chain.commit(contents{ahead: time.Minute})
			for i, ticket := range tickets {
				if r, err := ticket.Wait(deadline(t)); err == nil && r.Status != block.Done {
					t.Errorf("the transfer was done in block 2, but ticket %d says %v (%v) at height %d", i, r.Status, r.Reason, r.Height)
				}
			}
		})
	}
}

// A validator's refusal proves nothing, so one that is left to refuse these leaves their outcome unknown for 30 s.
func TestAnActionThatNoBlockCouldTakeIsNotSent(t *testing.T) {
	c := connectTo(t, patient, &validator{chain: ordinaryChain()})
	for _, bad := range []struct {
		action envelope.Action
		want   refusal.Code
	}{
		{DepositInVault(low, 4*unit.USD), refusal.BadAmount},
		{WithdrawFromVault(low, 0, envelope.UsualClosingCost), refusal.BadAmount},
		{ApproveBuilder(low, envelope.MaxBuilderFee+1, low), refusal.BadRequest},
		{RegisterReferrer("a b"), refusal.BadRequest},
	} {
		if tickets, err := c.SendAsync(deadline(t), bad.action); len(tickets) > 0 || refusal.CodeOf(err) != bad.want {
			t.Errorf("%v gave %d tickets and %v, and not %v", bad.action.Kind, len(tickets), err, bad.want)
		}
	}
}

// A tardyNode gives its newest block only after a while.
type tardyNode struct {
	*validator
	delay time.Duration
}

func (n tardyNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(n.delay)
	n.server.Config.Handler.ServeHTTP(w, r)
}

// Bug 3050.
func TestAnOrderGrowsStaleWhileItsCallWaitsToConnect(t *testing.T) {
	const staleAfter = 50 * time.Millisecond
	for name, cancels := range map[string][]envelope.Action{"alone": nil, "beside a cancel": {Cancel(7)}} {
		t.Run(name, func(t *testing.T) {
			v := (&validator{chain: ordinaryChain()}).start(t)
			tardy := httptest.NewUnstartedServer(tardyNode{v, 2 * staleAfter})
			tardy.Config.Protocols = v.server.Config.Protocols
			tardy.Start()
			defer tardy.Config.Close()
			c := must(New(Config{Genesis: v.chain.genesis, Key: traderKey, Endpoints: []string{tardy.URL}, Patience: patient, StaleAfter: staleAfter}))
			defer c.Close()
			tickets, err := c.SendAsync(deadline(t), append(cancels, Place(bid))...)
			if cancels == nil {
				require.ErrorIs(t, err, ErrUnreachable)
				require.Empty(t, tickets)
				return
			}
			require.NoError(t, err)
			require.True(t, (<-v.received).OnlyCancels())
			require.Error(t, tickets[1].Received(deadline(t)))
		})
	}
}

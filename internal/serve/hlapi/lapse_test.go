package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnExpiryInAnEmptyBlockClosesTheSocketsThatFollowItsOrder(t *testing.T) {
	cy := testkit.Address("cy")
	v := newChain(t, func(g *genesis.Genesis) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: cy, Collateral: 100_000 * unit.USD})
	}).serve()
	state, height := v.Ledger()
	v.commit(testkit.Sign(testkit.Key("cy"), unit.ID(state.Time()), buy(1, 990, func(o *envelope.Order) { o.Expiry = height + 2 })))
	follow := func(channel string, user unit.Address) *client {
		return v.dial().subscribe(`{"type":%q,"user":"%v"}`, channel, user)
	}
	updates, past, bystander := follow("orderUpdates", cy), follow("userHistoricalOrders", cy), follow("orderUpdates", ana.Address())

	v.CommitEmpty()
	updates.closes("cannot keep the feed whole")
	past.closes("cannot keep the feed whole")
	v.rest(ana, buy(1, 980))
	bystander.next().has("data.0.status", "open")
}

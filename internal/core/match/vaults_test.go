package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func vaultAction(kind envelope.Kind, vault unit.Address, dollars unit.Micros) envelope.Action {
	return envelope.Action{Kind: kind, Account: &envelope.AccountAction{Address: vault, Amount: dollars * unit.USD}}
}

func opening(dollars unit.Micros) envelope.Action {
	terms := envelope.UsualVaultTerms
	terms.Lock = 0
	return envelope.Action{Kind: envelope.OpenVault, Account: &envelope.AccountAction{Name: "fund", Amount: dollars * unit.USD, Terms: terms}}
}

// openVault has ana put in $10,000.
func (v *venue) openVault() unit.Address {
	e := v.sign("ana", opening(10_000))
	require.Equal(v.t, "done", v.outcome(v.commit(e), e))
	return e.Account.Vault(e.Nonce)
}

// buyForVault has it buy one coin from ben.
func (v *venue) buyForVault(vault unit.Address) {
	ask := v.sign("ben", testkit.Place(envelope.Order{Side: unit.Sell, Price: v.index, Size: 100, Expiry: v.height + 10}))
	bid := testkit.SignFor(testkit.Key("ana"), vault, v.nonce, testkit.Place(envelope.Order{Price: v.index, Size: 100, Expiry: v.height + 10}))
	require.Len(v.t, v.commit(ask, bid).Fills, 1)
}

func (v *venue) idleFor(span unit.Time) {
	for end := v.time + span; v.time < end; {
		v.commit()
	}
}

func TestAVaultWaitsForProtocol4(t *testing.T) {
	v := newGovernedVenue(t, genesis.Protocol3)
	v.g.Accounts = append(v.g.Accounts, genesis.Account{Address: testkit.Address("leader"), Collateral: 1000 * unit.USD})
	v.venue = newVenue(t, v.g)
	early := v.sign("leader", opening(100))
	err := v.state.Admit(early, 0, v.time)
	require.Equal(t, refusal.BadRequest, refusal.CodeOf(err))
	require.ErrorContains(t, err, "protocol 4")
	require.Empty(t, v.commitPastTheGate(early).Body.Actions)

	v.beginProtocol4()
	v.want("the opening", v.sign("leader", opening(100)), "done")
}

func TestRequestsToAVaultOutliveAReset(t *testing.T) {
	v := newVenue(t, testkit.Genesis(4, 1, "ana", "ben", "cy", "dee"))
	vault := v.openVault()
	v.commit(v.sign("cy", vaultAction(envelope.VaultDeposit, vault, 5000)))
	v.buyForVault(vault)
	v.commit(v.sign("cy", vaultAction(envelope.VaultWithdraw, vault, 1000)), v.sign("dee", vaultAction(envelope.VaultDeposit, vault, 2000)))
	require.Equal(t, 995_000*unit.USD, v.equity("cy"))

	v.reset()
	v.idleFor(30 * unit.Second)
	require.Equal(t, 996_000*unit.USD, v.equity("cy"))
	holding, _ := v.state.Holding(vault, testkit.Address("dee"))
	require.InDelta(t, int64(2000*unit.USD), int64(holding.Value), 2)
}

func TestAVaultWithMoreHoldersThanABlockServesPaysEachOnce(t *testing.T) {
	var holders []string
	for i := range 600 {
		holders = append(holders, fmt.Sprint("holder ", i))
	}
	v := newVenue(t, testkit.Genesis(4, 1, slices.Concat(holders, []string{"ana"})...))
	v.idleFor(40 * unit.Second) // for an allowance
	vault := v.openVault()
	var deposits []*envelope.Envelope
	for _, name := range holders {
		deposits = append(deposits, v.sign(name, vaultAction(envelope.VaultDeposit, vault, 100)))
	}
	require.Len(t, v.commit(deposits...).Body.Actions, len(holders))

	v.commit(v.sign("ana", vaultAction(envelope.VaultDistribute, vault, 35_000)))
	for v.equity(holders...) == 600*999_900*unit.USD && v.height < 1000 {
		v.commit()
	}
	paid := (v.equity(holders...) - 600*999_900*unit.USD) / (50 * unit.USD)
	require.Contains(t, []unit.Micros{255, 256}, paid) // The leader takes a turn, and is paid last.
	v.idleFor(5 * unit.Second)
	for _, name := range holders {
		require.Equal(t, 999_950*unit.USD, v.equity(name))
	}

	v.commit(v.sign("ana", vaultAction(envelope.VaultDistribute, vault, 0)))
	v.idleFor(5 * unit.Second)
	_, exists := v.state.Vault(vault)
	require.False(t, exists)
	require.Equal(t, 601*1_000_000*unit.USD, v.equity(append(holders, "ana")...))
}

// A hedgedVault is long in one market and short in another, with most of its margin. Ana leads it, and ben holds half.
type hedgedVault struct {
	*venue
	address unit.Address
}

func newHedgedVault(t *testing.T) hedgedVault {
	g := testkit.Genesis(4, 2)
	for _, name := range []string{"ana", "ben", "mm", "guarded"} {
		addAccount(g, name, 10_000_000, 0)
	}
	v := hedgedVault{venue: newVenue(t, g)}
	v.address = v.openVault()
	v.commit(v.sign("ben", vaultAction(envelope.VaultDeposit, v.address, 10_000)), v.sign("mm", v.atIndex(0, unit.Sell, 18_000), v.atIndex(1, unit.Buy, 18_000)))
	v.commit(testkit.SignFor(testkit.Key("ana"), v.address, unit.ID(v.time), v.atIndex(0, unit.Buy, 18_000), v.atIndex(1, unit.Sell, 18_000)))
	return v
}

func (v hedgedVault) atIndex(m unit.Market, side unit.Side, lots unit.Lots) envelope.Action {
	return testkit.Place(envelope.Order{Market: m, Side: side, Price: v.index, Size: lots, Expiry: v.height + 1000})
}

func (v hedgedVault) sizesOf(account unit.Address) (lots []unit.Lots) {
	view, _ := v.state.View(account)
	for _, p := range view.Positions {
		lots = append(lots, p.Size)
	}
	return lots
}

// leave has ben ask for all that he put in, and waits until that is served.
func (v hedgedVault) leave() {
	withdrawal := vaultAction(envelope.VaultWithdraw, v.address, 10_000)
	withdrawal.Account.Rate = envelope.UsualClosingCost
	v.commit(v.sign("ben", withdrawal))
	v.idleFor(16 * unit.Second)
}

// Each market of a withdrawal is a taker of its own. Fills that are rolled back count for nothing.
func TestAWithdrawalStopsAtAMakersProtection(t *testing.T) {
	v, maker := newHedgedVault(t), testkit.Address("guarded")
	quotes := []envelope.Action{v.atIndex(0, unit.Buy, 3000), v.atIndex(0, unit.Buy, 3000), v.atIndex(1, unit.Sell, 9000)}
	for i := range quotes {
		quotes[i].Order.TimeInForce = envelope.PostOnly
	}
	both, _ := v.g.Markets[0].Notional(v.index, 6000)
	v.commit(v.sign("guarded", envelope.Protection{Limit: both, Window: unit.Second, Pause: unit.Second}.Action()))
	v.commit(v.sign("guarded", quotes...))

	v.leave() // Nobody else quotes the second market, so nothing closes.
	require.Empty(t, v.sizesOf(maker))
	require.Len(t, v.matcher.OpenOrders(maker), 3)

	v.commit(v.sign("mm", v.atIndex(1, unit.Sell, 9000)))
	v.leave()
	require.Equal(t, []unit.Lots{12_000, -12_000}, v.sizesOf(v.address))
	require.Equal(t, []unit.Lots{6000}, v.sizesOf(maker))
	require.Empty(t, v.matcher.OpenOrders(maker))
}

// A real book must be left as it was by the fills that are tried and rolled back, and a voter must come to the same fraction.
func TestAWithdrawalClosesWhatTheThinnestMarketTakes(t *testing.T) {
	v := newHedgedVault(t)
	vault := v.address
	stays, _ := v.state.Holding(vault, testkit.Address("ana"))

	v.commit(v.sign("mm", slices.Repeat([]envelope.Action{v.atIndex(0, unit.Buy, 100)}, 100)...))
	v.leave() // Only the spare margin is paid.
	require.Equal(t, []unit.Lots{18_000, -18_000}, v.sizesOf(vault))
	require.Len(t, v.matcher.OpenOrders(testkit.Address("mm")), 100)

	v.commit(v.sign("mm", v.atIndex(1, unit.Sell, 2_550)))
	before, _ := v.state.Vault(vault)
	v.leave()
	require.Equal(t, []unit.Lots{15_450, -15_450}, v.sizesOf(vault))
	bids, asks := v.matcher.Depth(0, 10)
	require.Equal(t, []unit.Lots{7_450, 0}, []unit.Lots{bids[0].Size, unit.Lots(len(asks))})
	after, _ := v.state.Vault(vault)
	require.InDelta(t, float64(before.Equity)*15_450/18_000, float64(after.Equity), 2)
	stayed, _ := v.state.Holding(vault, testkit.Address("ana"))
	require.InDelta(t, float64(stays.Value), float64(stayed.Value), 2)
}

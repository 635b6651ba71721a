package model

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In these worlds the owners lead vaults, deposit in each other's, and are each other's builders and referrers.
// Half have decrees. In a quarter a vault is the backstop, and in the rest a bankruptcy takes several blocks.
func TestLedgerAgreesWithModelOnVaultsAndRewards(t *testing.T) {
	total := tally{}
	for i := range uint64(max(1, *blocks/blocksPerWorld)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 3))}
			g := testkit.WithOperators(d.genesis())
			g.Rules.DecreeNotice, g.Rules.MarginNotice = 16, 200*unit.Second
			w := newWorldAt(t, seed, d, g)
			w.x.seen, w.traffic.hasVaults, w.hasOperators = total, true, seed%4 < 2
			w.hasBackstops = seed%4 == 2
			if w.traffic.bot = pick(d, tradingKey, walletKey); seed%4 == 3 {
				w.x.share, w.state = 1, w.state.WithSettlementShare(1)
			}
			for range blocksPerWorld {
				w.step()
			}
		})
	}
	for _, what := range []string{
		"vault: a commission", "vault: a withdrawal closes a position", "vault: a withdrawal is paid in part", "vault: a request waits for calm",
		"vault: funding counts against a request", "vault: a deposit goes back", "vault: a distribution pays a holder", "vault: ends",
		"vault: a withdrawal writes off a speck", "vault: a deposit would dilute the leader",
		"vault: a request waits no longer", "vault: a withdrawal writes off stale positions", "pay: forgone for votes",
		"vault: bankrupt", "backstop: is a vault", "probe: refused: cost limit", "probe: refused: loss limit", "action: refused: locked", "action: refused: the leader's stake",
		"builder: paid", "builder: named and approved", "builder: paid only what is spare", "referrer: paid", "rewards: claimed", "pay: paid", "pay: forgone",
	} {
		t.Logf("%d %s", total[what], what)
		if *blocks > blocksPerWorld && total[what] == 0 {
			t.Errorf("never happened: %s", what)
		}
	}
}

// someVault is nil if there is none.
func (t *traffic) someVault() *vault {
	if len(t.x.vaults) == 0 {
		return nil
	}
	return t.x.vaults[pick(t.dice, slices.SortedFunc(maps.Keys(t.x.vaults), compareAddresses)...)]
}

func ownerAt(address unit.Address) person {
	return owners[slices.IndexFunc(owners, func(p person) bool { return p.address == address })]
}

func (t *traffic) vaultAction() *envelope.Envelope {
	signer, address := t.sender()
	v, args := t.someVault(), new(envelope.AccountAction)
	kind := pick(t.dice, envelope.VaultDeposit, envelope.VaultDeposit, envelope.VaultDeposit, envelope.VaultWithdraw, envelope.VaultWithdraw, envelope.VaultWithdraw,
		envelope.ConfigureVault, envelope.VaultDistribute, envelope.ApproveBuilder, envelope.RegisterReferrer, envelope.SetReferrer, envelope.ClaimRewards)
	if v == nil || t.oneIn(10*len(t.x.vaults)) {
		kind = envelope.OpenVault
	} else if args.Address = v.address; kind >= envelope.ConfigureVault && kind <= envelope.VaultDistribute && !t.oneIn(5) {
		signer, address = ownerAt(v.leader), v.leader
	}
	switch kind {
	case envelope.OpenVault:
		args.Name, args.Amount = "fund", t.amount(address, cross)/pick[unit.Micros](t.dice, 1, 3)
		args.Terms = envelope.VaultTerms{
			Lock: pick(t.dice, 0, 0, 30*unit.Second), Commission: pick[unit.Decimal](t.dice, 0, 100_000, 333_333, 500_001),
			CostLimit: pick[unit.Decimal](t.dice, 50_001, 300_000, unit.Million), LossLimit: pick[unit.Decimal](t.dice, 50_000, 333_333, unit.Million),
		}
	case envelope.VaultDeposit:
		args.Amount = t.amount(address, cross) / pick[unit.Micros](t.dice, 1, 3, 10)
	case envelope.VaultWithdraw:
		args.Amount = pick(t.dice, envelope.AllWithdrawable, t.amount(v.address, cross), upTo(t.dice, max(1, t.x.vaultEquity(v).micros())))
		args.Rate = pick[unit.Decimal](t.dice, 0, 30_000, 500_000, 500_000)
	case envelope.ConfigureVault:
		args.TakesDeposits, args.AlwaysCloses = pick(t.dice, eip712.Unchanged, eip712.No, eip712.Yes, eip712.Yes), eip712.Choice(t.IntN(3))
	case envelope.VaultDistribute:
		args.Amount = pick(t.dice, 0, t.amount(v.address, cross)/4, t.amount(v.address, cross))
	case envelope.ApproveBuilder:
		args.Address, args.Rate = pick(t.dice, owners[0].address, owners[0].address, t.payee(), v.address), pick[unit.Decimal](t.dice, 0, 77, 1000, 1000, 1001)
		args.Key = pick(t.dice, unit.Address{}, signer.address)
	default:
		args.Name = pick(t.dice, "a", "A", "b", "c")
	}
	return t.sign(signer, address, envelope.Action{Kind: kind, Account: args})
}

func (t *traffic) sharing() charter.Sharing {
	return charter.Sharing{
		Referrers: new(pick[unit.Decimal](t.dice, 0, 100_000, 600_000)), Validators: new(pick[unit.Decimal](t.dice, 0, 200_000, 200_000, 333_333)),
		Payees: []charter.Payee{{Seat: "v0", To: pick(t.dice, owners...).address}},
	}
}

func (w *world) compareVaults() {
	x := w.x
	same(w, "vaults", len(slices.Collect(w.state.Vaults(unit.Address{}))), len(x.vaults))
	for address, v := range x.vaults {
		real, _ := w.state.Vault(address)
		equity := x.vaultEquity(v).max(zero)
		x.seen.count(equity.sign() == 0, "vault: bankrupt")
		_, floor := x.limitsNow(v)
		same(w, "a vault's cost room", real.CostRoom, x.costRoom(v, true).micros())
		same(w, "a vault's floor", int64(real.PriceFloor), floor.div(trillion).floor().shown())
		same(w, "a vault's holders", real.Holders, len(v.stakes))
		for holder, s := range v.stakes {
			h, _ := w.state.Holding(address, holder)
			same(w, "a holding's value", h.Value, s.shares.mul(equity).div(v.shares()).floor().micros())
			same(w, "a holding's mark", h.Basis, s.mark.micros())
		}
	}
	for address := range x.accounts {
		same(w, "unclaimed rewards", w.state.Rewards(address).Unclaimed, x.dealingsOf(address).unclaimed.micros())
	}
	for i, p := range w.state.Pay() {
		same(w, "pay that is owed", p.Owed, x.seats[i].owed.micros())
	}
}

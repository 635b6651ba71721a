package match

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// investors add what protocol 4 brings to a recorded chain: vaults, builders, referrers, pay, a backstop, edits and old nonces.
type investors struct {
	*traffic
	scene  string
	keys   map[unit.Address]ed25519.PrivateKey
	all    []unit.Address // the first is the backstop, and the second quotes both markets
	recent []*modelOrder  // the traffic's, which its edits aim at
	nonce  unit.ID
}

func newInvestors(t *traffic, scene string) *investors {
	p := &investors{traffic: t, scene: scene, keys: map[unit.Address]ed25519.PrivateKey{}}
	g := t.genesis
	t.addCounters()
	t.editable = func() []*modelOrder { return p.recent }
	for i := range 6 {
		name := fmt.Sprint("investor ", i)
		p.all, p.keys[testkit.Address(name)] = append(p.all, testkit.Address(name)), testkit.Key(name)
		g.Accounts = append(g.Accounts, genesis.Account{Address: p.all[i], Collateral: 200_000 * unit.USD})
	}
	holders := 60
	switch scene {
	case "ruin":
		holders = 2*block.MaxMatchedBankruptcyFills + 400
	case "onset":
		g.Upgrade.Founding = genesis.Protocol3
	}
	for i := range holders {
		g.Accounts = append(g.Accounts, genesis.Account{
			Address: unit.Address{byte(i), byte(i >> 8), 1}, Collateral: unit.Micros(100+i%60*2) * unit.USD,
			Positions: []genesis.Position{{Size: unit.Lots(100 - 200*(i%2))}},
		})
	}
	return p
}

// act gives their envelopes for the nth block that is not empty. It may move the prices and the time.
func (p *investors) act(state *ledger.State, n int) (sent []*envelope.Envelope) {
	switch {
	case n == 120:
		p.time += 3600 * unit.Second // so that validators are paid, and no request waits any longer
	case p.scene == "ruin" && n == 30:
		p.prices[0] = p.prices[0] * 7 / 10
	case n%50 == 45:
		p.prices[0] = p.prices[0] * unit.Ticks(88+n/50%2*26) / 100
	}
	p.nonce = unit.ID(p.time) - 200_000
	p.noteRecentOrders()
	if a := p.amendment(n); a != nil {
		sent = append(sent, testkit.Sign(testkit.Key("clerk"), unit.ID(p.time), testkit.Enact(testkit.Amend(state.Charters(), *a))))
	}
	if n == 2 {
		sent = append(sent, p.sign(p.all[0], p.all[0], testkit.AgreeToBackstop()))
	}
	if n%2 == 0 {
		sent = append(sent, p.sign(p.all[1], p.all[1], p.quotes()...))
	}
	if state.ProtocolAt(p.height) < genesis.Protocol4 && !p.oneIn(8) { // A batch that has any of the rest is void.
		return sent
	}
	vaults := slices.Collect(state.Vaults(unit.Address{}))
	for range p.IntN(4) {
		sent = append(sent, p.deal(state, vaults))
	}
	if len(vaults) > 0 {
		address := anyOne(p, vaults...)
		v, _ := state.Vault(address)
		sent = append(sent, p.sign(v.Leader, address, p.take(unit.Lots(1+p.IntN(1500)))))
	}
	return append(sent, p.request(vaults))
}

func anyOne[T any](r interface{ IntN(int) int }, choices ...T) T {
	return choices[r.IntN(len(choices))]
}

func (p *investors) sign(owner, account unit.Address, actions ...envelope.Action) *envelope.Envelope {
	p.nonce += 100
	return testkit.SignFor(p.keys[owner], account, p.nonce, actions...)
}

func (p *investors) noteRecentOrders() {
	p.recent = nil
	for _, e := range p.sent[max(0, len(p.sent)-40):] {
		for i, a := range e.Actions {
			if a.Kind == envelope.Place {
				p.recent = append(p.recent, &modelOrder{Order: a.Order, x: signed{Excerpt: e.Excerpt(i)}})
			}
		}
	}
}

func (p *investors) amendment(n int) *charter.Amendment {
	switch {
	case p.scene == "onset" && n == 30:
		return &charter.Amendment{Protocol: genesis.Protocol4}
	case p.scene == "onset" && n == 70, p.scene != "onset" && n == 5:
		return &charter.Amendment{
			Sharing: charter.Sharing{
				Referrers: new(unit.Decimal(200_000)), Validators: new(unit.Decimal(300_000)),
				Payees: []charter.Payee{{Seat: p.genesis.Validators[1].Name, To: p.all[2]}},
			},
			Backstop: charter.Backstop{Account: p.all[0], FeeShare: 500_000, MarginShare: 500_000, Slippage: 10_000, Cap: 20_000 * unit.USD},
		}
	}
	return nil
}

func (p *investors) quotes() (actions []envelope.Action) {
	for market, index := range p.prices {
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			price := index - unit.Ticks(side.Signed(400))
			actions = append(actions, testkit.Place(envelope.Order{Market: unit.Market(market), Side: side, Price: price, Size: 600, Expiry: p.height + 2}))
		}
	}
	return actions
}

func (p *investors) take(size unit.Lots) envelope.Action {
	o := envelope.Order{Market: unit.Market(p.IntN(2)), Side: unit.Side(p.IntN(3) / 2), TimeInForce: envelope.IOC, Size: size, Expiry: p.height + 2}
	o.Price = (p.prices[o.Market] + unit.Ticks(o.Side.Signed(1000))) / 100 * 100
	return testkit.Place(o)
}

// deal draws an action on vaults or rewards.
func (p *investors) deal(state *ledger.State, vaults []unit.Address) *envelope.Envelope {
	sender := anyOne(p, p.all[1:]...)
	args := &envelope.AccountAction{Amount: unit.Micros(100+p.IntN(2000)) * unit.USD}
	kind := anyOne(p, envelope.VaultDeposit, envelope.VaultDeposit, envelope.VaultWithdraw, envelope.VaultWithdraw, envelope.Place,
		envelope.ConfigureVault+envelope.Kind(p.IntN(2)), envelope.ApproveBuilder+envelope.Kind(p.IntN(4)))
	if len(vaults) == 0 || p.oneIn(20*len(vaults)) {
		kind = envelope.OpenVault
	} else if args.Address = anyOne(p, vaults...); kind == envelope.ConfigureVault || kind == envelope.VaultDistribute {
		v, _ := state.Vault(args.Address)
		sender = v.Leader
	}
	switch kind {
	case envelope.Place:
		return p.sign(sender, sender, p.take(300))
	case envelope.OpenVault:
		args.Name, args.Description, args.Terms = "fund", "of a recorded chain", envelope.UsualVaultTerms
		args.Terms.Lock, args.Terms.CostLimit = anyOne(p, 0, 10*unit.Second), anyOne[unit.Decimal](p, 50_000, unit.Million)
	case envelope.VaultWithdraw:
		args.Amount, args.Rate = anyOne(p, args.Amount, envelope.AllWithdrawable), anyOne(p, envelope.UsualClosingCost, envelope.MaxClosingCost)
	case envelope.ConfigureVault:
		args.TakesDeposits, args.AlwaysCloses = anyOne(p, eip712.No, eip712.Yes, eip712.Yes, eip712.Yes), eip712.Choice(p.IntN(3))
	case envelope.VaultDistribute:
		args.Amount = anyOne(p, 0, args.Amount/10)
	case envelope.ApproveBuilder:
		args.Address, args.Rate, args.Key = p.all[3], envelope.MaxBuilderFee, signature.KeyOf(p.keys[sender]).Address()
	case envelope.RegisterReferrer, envelope.SetReferrer:
		args.Name = anyOne(p, "a", "A", "b")
	}
	return p.sign(sender, sender, envelope.Action{Kind: kind, Account: args})
}

// request draws an EIP-712 request about a builder, a vault or a subaccount.
func (p *investors) request(vaults []unit.Address) *envelope.Envelope {
	owner := p.IntN(walletAccounts)
	by, account := randomWallets[owner], randomWallets[owner].address
	var vault unit.Address
	if len(vaults) > 0 {
		vault = anyOne(p, vaults...)
	}
	order := eip712.Message{Type: eip712.Order, Items: []eip712.Item{
		{Buy: p.oneIn(2), Kind: eip712.IOC, Price: unit.Decimal(p.prices[0]/100) * unit.Million, Size: 50_000},
	}}
	forBuilder, forSubaccount := order, order
	forBuilder.Builder, forSubaccount.Vault = &eip712.Builder{Address: p.all[3], Fee: 50}, new(account.Subaccount(0))
	m := anyOne(p, forBuilder, forBuilder, forSubaccount,
		eip712.Message{Type: eip712.ApproveBuilderFee, Address: p.all[3], Amount: "0.1%"},
		eip712.Message{Type: eip712.SetReferrer, Name: "a"},
		eip712.Message{Type: eip712.VaultTransfer, Address: vault, Deposit: p.oneIn(2), USD: 20 * unit.USD},
		eip712.Message{Type: eip712.VaultDeposit, Destination: vault.String(), Amount: "10"},
	)
	m.Nonce, m.Domain = uint64(p.time)/1000-uint64(p.IntN(400)), p.genesis.EIP712.Sources[0]
	if m.Type.ByOwner() {
		m.Domain = p.genesis.EIP712.Chains[0]
	}
	if m.Vault != nil {
		by, account = randomWallets[walletAccounts+owner], *m.Vault
	}
	e, err := envelope.Wrap(p.genesis, &m, by.key.Sign(m.Digest()), by.address, account)
	if err == nil && m.Vault != nil {
		e, err = e.InSlot(envelope.FirstSlot)
	}
	if err != nil {
		return p.request(vaults)
	}
	return e
}

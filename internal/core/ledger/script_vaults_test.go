package ledger_test

// These are the scripts' words for vaults, builders, referrers and pay. ana:fund is a vault that ana leads.
//
//	block
//	  NAME found VAULT USD [lock=DURATION] [commission=RATE] [cost=RATE] [loss=RATE]
//	  NAME invest VAULT USD | redeem VAULT USD|all [cost=RATE] | distribute VAULT USD
//	  NAME configure VAULT [deposits=yes|no] [close=yes|no]
//	  NAME approve NAME RATE [key=KEY] | register CODE | referrer CODE | claim
//	  share [referrers=RATE] [validators=RATE] [payee=SEAT:NAME] (a decree, with a notice of 16 blocks)
//	  absent SEAT... (from now on)
//	  misses SEAT SEAT... (from now on, the first gets no votes of the others)
//	idle BLOCKS
//	show VAULT | NAME.rewards | pay
//
// A name that begins with 0x has an Ethereum key, and its orders may end with builder=NAME:TENTHS_OF_A_BASIS_POINT.
// A block also prints the money that vaults, rewards and pay have moved.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func rate(s string) unit.Decimal { return unit.Decimal(usd(s)) }

// laterAddress knows the names of vaults and of Ethereum keys.
func (s *script) laterAddress(name string) (unit.Address, bool) {
	if address, err := unit.ParseAddress(name); err == nil {
		return address, true
	}
	if !strings.Contains(name, ":") {
		return testkit.Wallet(name).Address(), strings.HasPrefix(name, "0x")
	}
	for address, known := range s.names {
		if known == name {
			return address, true
		}
	}
	return unit.Address{1}, true
}

// signLine signs an action as its line asks.
func (s *script) signLine(w []string, signer string, account unit.Address, action envelope.Action) *envelope.Excerpt {
	if !strings.HasPrefix(signer, "0x") {
		return s.sign(signer, account, action)
	}
	s.nonce += unit.ID(unit.Millisecond)
	nameBuilder := func(m *eip712.Message) {
		if builder, fee, isNamed := strings.Cut(option(w, "builder"), ":"); isNamed {
			m.Builder = &eip712.Builder{Address: s.address(builder), Fee: uint32(integer(fee))}
		}
	}
	return new(testkit.Request(s.g, testkit.Wallet(signer), account, s.nonce, nameBuilder, action).Excerpt(0))
}

func (s *script) parseLaterAction(account unit.Address, verb string, w []string) envelope.Action {
	type args = envelope.AccountAction
	action := func(kind envelope.Kind, a args) envelope.Action { return envelope.Action{Kind: kind, Account: &a} }
	choice := map[string]eip712.Choice{"yes": eip712.Yes, "no": eip712.No}
	switch verb {
	case "found":
		if _, isTaken := s.state.Vault(s.address(w[0])); !isTaken {
			delete(s.names, s.address(w[0]))
			s.names[account.Vault(s.nonce+1)] = w[0]
		}
		return action(envelope.OpenVault, args{Name: w[0], Amount: usd(w[1]), Terms: envelope.VaultTerms{
			Lock: span(cmp.Or(option(w, "lock"), "0s")), Commission: rate(cmp.Or(option(w, "commission"), "0.1")),
			CostLimit: rate(cmp.Or(option(w, "cost"), "0.05")), LossLimit: rate(cmp.Or(option(w, "loss"), "0.25")),
		}})
	case "invest":
		return action(envelope.VaultDeposit, args{Address: s.address(w[0]), Amount: usd(w[1])})
	case "redeem":
		a := args{Address: s.address(w[0]), Amount: envelope.AllWithdrawable, Rate: rate(cmp.Or(option(w, "cost"), "0.03"))}
		if w[1] != "all" {
			a.Amount = usd(w[1])
		}
		return action(envelope.VaultWithdraw, a)
	case "distribute":
		return action(envelope.VaultDistribute, args{Address: s.address(w[0]), Amount: usd(w[1])})
	case "configure":
		return action(envelope.ConfigureVault, args{Address: s.address(w[0]), TakesDeposits: choice[option(w, "deposits")], AlwaysCloses: choice[option(w, "close")]})
	case "approve":
		a := args{Address: s.address(w[0]), Rate: rate(w[1])}
		if key := option(w, "key"); key != "" {
			a.Key = s.address(key)
		}
		return action(envelope.ApproveBuilder, a)
	case "register":
		return action(envelope.RegisterReferrer, args{Name: w[0]})
	case "referrer":
		return action(envelope.SetReferrer, args{Name: w[0]})
	case "claim":
		return action(envelope.ClaimRewards, args{})
	}
	panic("unknown action " + verb)
}

func (s *script) shareFees(w []string) refusal.Code {
	var sharing charter.Sharing
	if share := option(w, "referrers"); share != "" {
		sharing.Referrers = new(rate(share))
	}
	if share := option(w, "validators"); share != "" {
		sharing.Validators = new(rate(share))
	}
	if seat, to, isNamed := strings.Cut(option(w, "payee"), ":"); isNamed {
		sharing.Payees = []charter.Payee{{Seat: seat, To: s.address(to)}}
	}
	for i, key := range s.g.Upgrade.Operators {
		s.names[key.Address()] = "the operator of " + s.g.Validators[i].Name
	}
	return enact(s.draft, testkit.Amend(s.state.Charters(), charter.Amendment{Sharing: sharing}))
}

func (s *script) printMovements(notes *ledger.Notes) {
	for i, n := range notes.Fills {
		if n.Maker.BuilderFee+n.Taker.BuilderFee > 0 {
			s.printf("  of fill %d, builders get %v from the maker and %v from the taker\n", i, n.Maker.BuilderFee, n.Taker.BuilderFee)
		}
	}
	for _, t := range notes.Transfers {
		switch x := t.Redeemed; {
		case t.Kind == envelope.VaultWithdraw || t.Kind == envelope.VaultDistribute:
			s.printf("%s pays %s %v (commission %v, closing cost %v)\n", s.names[t.From], s.names[t.To], t.Amount, x.Commission, x.ClosingCost)
		case t.IssuesShares():
			s.printf("%s has its shares\n", s.names[t.To])
		case t.Kind.NeedsProtocol4() && t.To != unit.Address{}, t.From == genesis.TreasuryAddress:
			s.printf("%s gets %v\n", s.names[t.To], t.Amount)
		}
	}
}

// showLater reports whether it knew the name.
func (s *script) showLater(what string) bool {
	switch name, isRewards := strings.CutSuffix(what, ".rewards"); {
	case isRewards:
		r := s.state.Rewards(s.address(name))
		s.printf("%s: as a builder %v, as a referrer %v, unclaimed %v\n", name, r.AsBuilder, r.AsReferrer, r.Unclaimed)
	case what == "pay":
		for seat, p := range s.state.Pay() {
			s.printf("v%d: owed %v, paid %v, forgone %v, blocks missed %d\n", seat, p.Owed, p.Paid, p.Forgone, p.BlocksMissed)
		}
	case strings.Contains(what, ":"):
		s.showVault(what)
	default:
		return false
	}
	return true
}

func (s *script) showVault(name string) {
	s.showAccount(name)
	v, exists := s.state.Vault(s.address(name))
	if !exists {
		return
	}
	s.printf("  a share is worth %v, and its floor is %v; fills may cost %v\n", v.SharePrice, v.PriceFloor, v.CostRoom)
	byName := func(a, b ledger.HoldingView) int { return cmp.Compare(s.names[a.Holder], s.names[b.Holder]) }
	for _, h := range slices.SortedFunc(s.state.Holders(v.Address, unit.Address{}), byName) {
		s.printf("  %s holds %v, with a mark of %v", s.names[h.Holder], h.Value, h.Basis)
		if h.Depositing+h.Withdrawing > 0 {
			s.printf(", and waits to move %v", h.Depositing-h.Withdrawing)
		}
		s.printf("\n")
	}
}

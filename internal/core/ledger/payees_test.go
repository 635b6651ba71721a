package ledger_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/payees"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// play runs one command of a script, and returns what it prints.
func (s *script) play(t *testing.T, command, lines string) string {
	words := strings.Fields(command)
	d := &datadriven.TestData{Cmd: words[0], Input: lines}
	for _, arg := range words[1:] {
		d.CmdArgs = append(d.CmdArgs, datadriven.CmdArg{Key: arg})
	}
	return s.run(t, d)
}

// verdicts are those of a node's door and of a block on one of ana's actions. The block is dropped.
func (s *script) verdicts(action envelope.Action) (door, block refusal.Code) {
	s.open(0, s.prices)
	s.height--
	s.nonce++
	e := testkit.SignFor(testkit.Key("ana"), s.address("ana"), s.nonce, action)
	return refusal.CodeOf(s.state.Admit(e, s.height, s.draft.Time())), s.draft.Act(new(e.Excerpt(0)))
}

func withdrawalTo(destination string) envelope.Action {
	return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 20 * unit.USD, Destination: destination}}
}

// paymentsTo has each way to pay an address inside the exchange.
func (s *script) paymentsTo(to unit.Address) map[string]envelope.Action {
	decree := func(a charter.Amendment) envelope.Action {
		return envelope.Action{Kind: envelope.Decree, Account: &envelope.AccountAction{Decree: testkit.Amend(s.state.Charters(), a)}}
	}
	return map[string]envelope.Action{
		"a transfer":   {Kind: envelope.Transfer, Account: &envelope.AccountAction{Amount: 20 * unit.USD, Address: to}},
		"a payout":     decree(charter.Amendment{Payouts: charter.Payouts{{To: to, Amount: 20 * unit.USD}}}),
		"a seat's pay": decree(charter.Amendment{Sharing: charter.Sharing{Payees: []charter.Payee{{Seat: s.g.Validators[0].Name, To: to}}}}),
	}
}

func newPayersScript(t *testing.T, protocol string) *script {
	s := new(script)
	s.play(t, "genesis protocol="+protocol, "ana 10000\nben 10000\n0xeve 10000")
	s.play(t, "block", "ana transfer 1000 "+genesis.TreasuryAddress.String())
	return s
}

func TestTheTableOfPayees(t *testing.T) {
	for _, protocol := range []string{"4", "5"} {
		s := newPayersScript(t, protocol)
		check := func(what string, row payees.Row, action envelope.Action, isGood bool) {
			door, block := s.verdicts(action)
			if (door == refusal.None) != isGood || protocol == "5" && block != door {
				t.Errorf("in protocol %s, %s to %q, %s, gets %q at the door and %q in a block", protocol, what, row.Text, row.Why, door, block)
			}
			if protocol == "4" && action.Kind != envelope.Decree && block != refusal.None {
				t.Errorf("a block of protocol 4 now refuses %s to %q", what, row.Text)
			}
		}
		for _, row := range payees.Table(t) {
			check("a withdrawal", row, withdrawalTo(row.Text), row.IsDestination)
			// A signed address has no case, so only a client can find a wrong checksum.
			if to, err := unit.ParseAddress(row.Text); err == nil && !strings.Contains(row.Why, "checksum") && to != genesis.TreasuryAddress {
				for what, action := range s.paymentsTo(to) {
					check(what, row, action, row.IsPayee)
				}
			}
		}
	}
}

func TestNobodyIsPaidWhoCouldNotSpendIt(t *testing.T) {
	s := newPayersScript(t, "5")
	s.play(t, "block", "ben found ben:live 100\nben found ben:ended 100\nben distribute ben:ended 0\nben open 1 50\nana grant key 1h\n0xeve grant 0xbot 1h")
	s.open(0, s.prices)
	s.draft.UseWallet(s.address("0xbot"))
	s.commit(s.seal())

	want := func(what string, action envelope.Action, code refusal.Code) {
		if door, block := s.verdicts(action); block != code || door != code && what != "a transfer to 0xbot" {
			t.Errorf("%s gets %q at the door and %q in a block, want %q", what, door, block, code)
		}
	}
	for name, code := range map[string]refusal.Code{"ben:live": refusal.NotForVault, "ben:ended": refusal.NotForVault, "0xbot": refusal.KeyNotAllowed, "ben": refusal.None} {
		for what, action := range s.paymentsTo(s.address(name)) {
			want(what+" to "+name, action, code)
		}
		want("a withdrawal to "+name, withdrawalTo(s.address(name).String()), code)
		want("a withdrawal with words to "+name, withdrawalTo(s.address(name).String()+" on Base"), code)
	}
	for _, name := range []string{"ben:live", "ben:ended", "0xbot"} { // The bridge refunds a deposit that a block refuses with this code.
		if _, block := s.verdicts(testkit.Deposit(1, s.address(name), 20*unit.USD)); block != refusal.KeyNotAllowed {
			t.Errorf("a deposit to %s gets %q in a block", name, block)
		}
	}
	want("a withdrawal to a vault and a new line", withdrawalTo(s.address("ben:live").String()+"\n"), refusal.Malformed)
	want("a withdrawal to a subaccount", withdrawalTo(s.address("ben/1").String()), refusal.KeyNotAllowed)
	want("a withdrawal to a trading key", withdrawalTo(s.address("key").String()), refusal.KeyNotAllowed)
}

// A vault's address follows from its leader's and an ID, so an account can become one during a decree's notice.
func TestAPayoutToWhatHasBecomeAVaultStaysInTheTreasury(t *testing.T) {
	s := newPayersScript(t, "5")
	s.open(0, s.prices)
	opening := s.nonce + unit.ID(unit.Second)
	if code := s.draft.Act(s.sign("ana", s.address("ana"), s.paymentsTo(s.address("ben").Vault(opening))["a payout"])); code != refusal.None {
		t.Fatal(code)
	}
	s.commit(s.seal())
	s.nonce = opening - 1
	s.play(t, "block", "ben found ben:fund 100")
	s.play(t, "idle 20", "")
	if got := s.state.Equity(s.address("ben:fund")); got != 100*unit.USD || s.state.Funds().Treasury != 1000*unit.USD {
		t.Errorf("the vault has %v, and the treasury %v", got, s.state.Funds().Treasury)
	}
}

func TestAVaultHasNothingToWithdrawOrTransfer(t *testing.T) {
	s := newPayersScript(t, "4")
	s.play(t, "block", "ben found ben:fund 1000")
	if v, _ := s.state.View(s.address("ben:fund")); v.Equity != 1000*unit.USD || v.MayTransfer != 0 || v.MayWithdraw != 0 {
		t.Errorf("a vault of %v may transfer %v, and withdraw %v", v.Equity, v.MayTransfer, v.MayWithdraw)
	}
}

func TestWhatARetiredSeatCannotBePaidGoesToTheTreasury(t *testing.T) {
	s := newPayersScript(t, "5")
	s.play(t, "block", "share validators=0.4")
	s.play(t, "idle 20", "")
	s.play(t, "block", "ben sell 10 M0 @ 1000\nana buy 10 M0 @ 1000") // The pay is too little to open an account.
	s.open(0, s.prices)
	if code := enact(s.draft, testkit.Amend(s.state.Charters(), charter.Amendment{Seats: charter.SeatChanges{Retire: []string{"v3"}}})); code != refusal.None {
		t.Fatal(code)
	}
	s.commit(s.seal())
	owed, treasury := s.state.Pay()[3].Owed, s.state.Funds().Treasury
	s.play(t, "idle 20", "")
	s.play(t, "block", "wait 1h")
	if pay := s.state.Pay(); owed == 0 || pay[3].Owed != 0 || pay[3].Forgone != owed || pay[0].Owed != owed || s.state.Funds().Treasury != treasury+owed {
		t.Errorf("the retired seat was owed %v, and the seats now have %+v", owed, pay)
	}
}

package checker

import (
	"encoding/hex"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// workedRequest is that of protocol/spec/test-vectors.md, with the genesis that it assumes.
func workedRequest() (*genesis.Genesis, []byte) {
	g := testkit.Genesis(1, 1)
	g.Rules, g.Markets[0].Tick, g.Markets[0].Lot = genesis.DefaultRules(), unit.USD/10, 10
	g.EIP712 = genesis.MainnetDomains(g.ChainID)
	found := regexp.MustCompile(`(?m)^envelope +(03[0-9a-f]+)$`).FindSubmatch(must(os.ReadFile("../../../protocol/spec/test-vectors.md")))
	return g, must(hex.DecodeString(string(found[1])))
}

func TestTheDocumentedRequestIsGoodAndNoBitOfItCanChange(t *testing.T) {
	t.Parallel()
	g, raw := workedRequest()
	q := must(verifyRequest(g, raw))
	if want := (envelope.Order{Price: 640_000, Size: 1000, Expiry: 1801180800000000}); q.first != 1798761600000427 || q.actions[0].Order != want {
		t.Errorf("got %+v", q)
	}
	for bit := range 8 * len(raw) {
		changed := slices.Clone(raw)
		changed[bit/8] ^= 1 << (bit % 8)
		// No wallet signs the account. A request that names another needs that account's approval,
		// as the promise keys checks.
		if other, err := verifyRequest(g, changed); err == nil &&
			(other.account == q.account || other.signer != q.signer) {
			t.Errorf("it passes with bit %d changed", bit)
		}
	}
}

// FuzzRequest checks that whatever the checker passes, the validator reads the same way.
func FuzzRequest(f *testing.F) {
	g, raw := workedRequest()
	f.Add(raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if q, err := verifyRequest(g, raw); err == nil && !q.carries(new(must(envelope.Decode(raw)).Excerpt(0))) {
			t.Errorf("the checker reads %+v", q)
		}
	})
}

var wallet = keyring.Wallet(1, 1)

// request has the wallet sign an action, which may arrive for so long if that is not 0.
func (s *story) request(label string, patience unit.Time, action envelope.Action) {
	m := must(hyperliquid.MessageOf(s.genesis, unit.ID(s.time(len(s.blocks))+unit.Time(len(s.sent))*unit.Millisecond), action))
	if patience != 0 {
		m.ExpiresAfter = m.Nonce + uint64(patience/unit.Millisecond)
	}
	e := must(envelope.Wrap(s.genesis, m, wallet.Sign(m.Digest()), wallet.Address(), wallet.Address()))
	s.ids[label], s.sent = e.Nonce, append(s.sent, e)
}

// newWalletStory goes on after the reset, on a chain where a request's order rests for 20 s: four blocks.
func newWalletStory(t *testing.T) *story {
	s := newStory(t, func(g *genesis.Genesis) {
		g.Rules.MaxLifetime = unit.Height((g.Rules.NonceAhead + 4*interval) / g.Rules.BlockInterval)
		g.Rules.WithdrawalPause = 0 // the wallet withdraws soon after the story's crash
		g.Accounts = append(g.Accounts, genesis.Account{Address: wallet.Address(), Collateral: 100_000 * unit.USD})
	})
	s.matcher = match.New(s.genesis)
	s.commit(70_000) // 9

	s.place("dee", "bid", envelope.Order{Side: unit.Buy, Size: 100, Price: 69_900})
	s.request("ask", 0, testkit.Place(envelope.Order{Side: unit.Sell, Size: 100, Price: 70_100}))
	s.request("lapsed", unit.Second, testkit.Place(envelope.Order{Side: unit.Sell, Size: 100, Price: 69_900}))
	s.request("withdrawal", 0, envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 5 * unit.USD, Destination: "bank"}})
	s.commit(70_000) // 10

	s.request("ioc", 0, testkit.Place(envelope.Order{Side: unit.Sell, Size: 10, Price: 69_900, TimeInForce: envelope.IOC}))
	s.place("ben", "lift", envelope.Order{Side: unit.Buy, Size: 10, Price: 70_100, TimeInForce: envelope.IOC})
	for range 5 { // 11 has both fills, and 13 is the ask's last block, which expires it
		s.commit(70_000)
	}
	return s
}

// alter changes the encoding of the ask in block 11.
func alter(change func(raw []byte)) func(*story) {
	return func(s *story) {
		orders := s.at(11).Body.Orders
		x := &orders[slices.IndexFunc(orders, func(x envelope.Excerpt) bool { return x.ID() == s.ids["ask"] })]
		raw := []byte(x.Request.Encoding())
		change(raw)
		*x = must(envelope.Decode(raw)).Excerpt(0)
	}
}

func TestRequestsAreChecked(t *testing.T) {
	t.Parallel()
	if v := must(newWalletStory(t).tell().judge()); v.Violations() > 0 || v.Requests != 3 {
		t.Fatalf("the true story:\n%v", v)
	}
	const signerAt, accountAt, signatureAt, offsetAt = 1, 21, 41, 106
	for _, c := range []corruption{
		{"another signature", Signed, "not its signer's", alter(func(raw []byte) { raw[signatureAt+40]++ }), nil},
		{"another signer", Signed, "not its signer's", alter(func(raw []byte) { raw[signerAt]++ }), nil},
		{"another account", Signed, "did not sign and send", alter(func(raw []byte) { raw[accountAt]++ }), nil},
		{"another ID", Signed, "its digest gives", alter(func(raw []byte) { raw[offsetAt] ^= 1 }), nil},
		{"another lot", Signed, "ticks and lots", alter(func(raw []byte) { copy(raw[len(raw)-2:], []byte{0xe8, 0x07}) }), nil},
		{"an overfill", WithinOrder, "not allowed", func(s *story) {
			s.trade(12, "ask", "bid")
			s.at(12).Fills[0].Size, s.at(12).Body.Matches[0].Size = 91, 91
		}, nil},
		{"a fill after the deadline", NoDeadFill, "fill 0", func(s *story) { s.trade(14, "ask", "bid") }, nil},
		{"a fill after expiresAfter", NoDeadFill, "fill 0", func(s *story) { s.trade(10, "bid", "lapsed") }, nil},
		{"a rest after expiresAfter", Outcomes, "expiresAfter", func(s *story) { s.outcome(10, "lapsed").Status = block.Resting }, nil},
		{"an early expiry", Outcomes, "has not come", func(s *story) { s.at(12).Statements = s.at(13).Statements }, nil},
		{"a late expiry", Outcomes, "should have expired", func(s *story) {
			s.at(14).Statements = s.at(13).Statements
			s.at(13).Statements = nil
		}, nil},
	} {
		s := newWalletStory(t)
		c.story(s)
		if v := must(s.tell().judge()); !strings.Contains(strings.Join(v.Findings[c.promise].Evidence, "\n"), c.evidence) {
			t.Errorf("%s: want %v broken with %q, got\n%v", c.name, c.promise, c.evidence, v)
		}
	}
}

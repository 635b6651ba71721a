package ledger_test

import (
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkWorstBlockOfRequests decodes and checks a block with all the requests
// that trades and account actions may have.
func BenchmarkWorstBlockOfRequests(b *testing.B) {
	for name, orders := range map[string]int{"many": 16, "large": eip712.MaxOrders} {
		b.Run(name, func(b *testing.B) {
			c := newWalletChain(b)
			for range block.MaxActions {
				c.want("a payment", c.pay("mal", "eve", 1), refusal.None)
			}
			order := sell(1, 100_000)
			order.ClientID = unit.ClientID{1}
			taker, code := c.order("ana", buy(block.MaxRequests, 100_000)), refusal.None
			for c.nonce = unit.ID(c.draft.Time() - 20*unit.Second); code == refusal.None; {
				e := c.request("eve", "eve", nil, slices.Repeat([]envelope.Action{testkit.Place(order)}, orders)...)
				_, code = c.draft.Trade(new(e.Excerpt(0)), taker, 1)
			}
			r := c.seal()
			txs := testkit.Certify(c.g, r.Header, r.Body).Txs()
			for b.Loop() {
				if _, err := c.state.Check(c.height, must(block.Decode(txs))); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(r.Body.Signed())+len(r.Body.Actions)), "signatures")
			b.ReportMetric(float64(len(r.Body.Append(nil))), "bytes")
		})
	}
}

// Validators must agree on every block, so this has one right answer on every kind of processor.
func TestVotersRefuseEverySpoiledSignatureOfARequest(t *testing.T) {
	order := must(hex.DecodeString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141"))
	ones := slices.Repeat([]byte{0xff}, 32)
	for name, spoil := range map[string]func(*signature.Recoverable){
		"r zero":           func(s *signature.Recoverable) { clear(s[:32]) },
		"s zero":           func(s *signature.Recoverable) { clear(s[32:64]) },
		"r the order":      func(s *signature.Recoverable) { copy(s[:], order) },
		"s the order":      func(s *signature.Recoverable) { copy(s[32:], order) },
		"r off the field":  func(s *signature.Recoverable) { copy(s[:], ones) },
		"s too large":      func(s *signature.Recoverable) { copy(s[32:], ones) },
		"r off the curve":  func(s *signature.Recoverable) { clear(s[:32]); s[31] = 5 },
		"the other parity": func(s *signature.Recoverable) { s[64] ^= 1 },
		"parity 2 or 3":    func(s *signature.Recoverable) { s[64] += 2 },
		"compressed":       func(s *signature.Recoverable) { s[64] += 4 },
		"Ethereum's v":     func(s *signature.Recoverable) { s[64] += 27 },
		"the high twin": func(s *signature.Recoverable) {
			low := new(big.Int).SetBytes(s[32:64])
			low.Sub(new(big.Int).SetBytes(order), low).FillBytes(s[32:64])
			s[64] ^= 1
		},
	} {
		c := newWalletChain(t)
		m := c.quote("eve", "eve").Request.Message
		sig := testkit.Wallet("eve").Sign(m.Digest())
		spoil(&sig)
		c.want(name+", unchecked", c.fill(must(envelope.Wrap(c.g, &m, sig, wallet("eve"), wallet("eve")))), refusal.None)
		r := c.seal()
		c.want(name, refusal.CodeOf(second(c.vote(r.Header, r.Body))), refusal.BadSignature)
	}
}

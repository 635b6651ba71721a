package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fillsOnlyIn has a lying proposer try a signed order in every slot, and in none.
func (c walletChain) fillsOnlyIn(when string, e *envelope.Envelope, want ...envelope.Slot) {
	c.t.Helper()
	var filled []envelope.Slot
	for slot := range envelope.Slot(envelope.Slots + 1) {
		if c.fill(must(e.InSlot(slot))) == refusal.None {
			filled = append(filled, slot)
		}
	}
	c.next(0)
	if !slices.Equal(filled, want) {
		c.t.Errorf("%s the order fills in slots %v, want %v", when, filled, want)
	}
}

func TestWalletsShareASlotOnlyWhenAllAreTaken(t *testing.T) {
	c := newWalletChain(t)
	approve := func(key, name string, want int) {
		t.Helper()
		c.want("the approval", c.approve("eve", wallet(key), name), refusal.None)
		c.next(0)
		if got := c.state.SlotOf(wallet(key), wallet("eve")); int(got) != want {
			t.Errorf("wallet %s has slot %d, want %d", key, got, want)
		}
	}
	for i := range ledger.MaxKeys {
		approve(fmt.Sprint(i), fmt.Sprint(i), 1+i%10)
	}
	approve("7", "7", 8)
	approve("successor", "8", 9)
}

func TestASignedOrderFillsInOneSlotForGood(t *testing.T) {
	for name, change := range map[string]func(*eip712.Message){
		"with no vault": nil,
		"with a vault":  func(m *eip712.Message) { m.Vault = new(wallet("eve")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newWalletChain(t)
			quote := func(signer string) *envelope.Envelope {
				return c.request(signer, "eve", change, testkit.Place(sell(100, 100_000)))
			}
			approve := func(key unit.Address, name string) {
				c.want("the approval", c.approve("eve", key, name), refusal.None)
				c.next(unit.Second)
			}
			c.fillsOnlyIn("as the owner's", quote("eve"), envelope.NoSlot)
			approve(wallet("other"), "other")
			approve(wallet("bot"), "bot")
			order := quote("bot")
			c.fillsOnlyIn("at first", order, 2)

			approve(unit.Address{}, "other")
			approve(unit.Address{}, "bot")
			c.nonce = order.Nonce - unit.ID(unit.Second) // an approval that was held back
			approve(wallet("bot"), "bot")
			c.fillsOnlyIn("after a removal and a quick approval", order, 2)

			approve(unit.Address{}, "bot")
			for range 2 * c.g.Rules.NonceBehind / unit.Second {
				c.next(unit.Second)
			}
			approve(wallet("bot"), "bot")
			c.fillsOnlyIn("once the wallet has another slot", order)
			c.fillsOnlyIn("signed anew", quote("bot"), 1)
		})
	}
}

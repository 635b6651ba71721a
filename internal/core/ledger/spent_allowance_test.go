package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAStrangerCannotKeepANewAccountFromActing(t *testing.T) {
	act := func(t *testing.T, isFlooded bool) {
		c := newChain(t, testkit.Genesis(1, 1, "mal", "ana"))
		newcomer := testkit.Address("newcomer")
		for block := range 6 {
			c.open(unit.Second, nil)
			if isFlooded {
				c.flood(testkit.Address("mal"))
			}
			switch block {
			case 4:
				payment := envelope.AccountAction{Address: newcomer, Amount: 1000 * unit.USD}
				if code := c.do(testkit.Address("ana"), envelope.Transfer, payment); code != refusal.None {
					t.Fatal(code)
				}
			case 5:
				if c.flood(newcomer) == 0 {
					t.Error("the new account can do nothing")
				}
			}
			c.keep()
		}
	}
	t.Run("control: nobody floods", func(t *testing.T) { act(t, false) })
	t.Run("the shared allowance is kept spent", func(t *testing.T) {
		if knownbug.Open(t, 924, "the new account can do nothing") {
			return
		}
		act(t, true)
	})
}

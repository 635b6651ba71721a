package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// manyDeposits are all to ana, who sends them.
func manyDeposits(c *chain, count int) (signed []*envelope.Excerpt, deposits []*envelope.AccountAction) {
	ana := testkit.Address("ana")
	for number := range uint64(count) {
		x := c.sign("ana", ana, testkit.Deposit(number+1, ana, 10*unit.USD))
		signed, deposits = append(signed, x), append(deposits, x.Action.Account)
	}
	return signed, deposits
}

func TestExpectedDepositsAreRefusedJustIfTheyAreNotAttested(t *testing.T) {
	c := newChain(t, testkit.Genesis(4, 1))
	c.open(unit.Second, nil)
	signed, deposits := manyDeposits(c, 300)
	deposits[3].Attestations[1].Signature[40]++
	deposits[100].Attestations[1] = deposits[100].Attestations[0]
	deposits[299].Amount++
	c.draft.ExpectDeposits(deposits)
	for i, x := range signed {
		want := refusal.None
		if i == 3 || i == 100 || i == 299 {
			want = refusal.BadDeposit
		}
		if code := c.draft.Act(x); code != want {
			t.Errorf("deposit %d gives %v, and not %v", i, code, want)
		}
	}
}

// BenchmarkDeposits credits as many as come in a block of big-crash.toml's falls.
func BenchmarkDeposits(b *testing.B) {
	c := newChain(b, testkit.Genesis(4, 1))
	c.open(unit.Second, nil)
	signed, deposits := manyDeposits(c, 300)
	for _, name := range []string{"one-by-one", "expected"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d := c.state.Begin(c.height, c.draft.Time(), c.state.Cut())
				if d.Open(nil, nil); name == "expected" {
					d.ExpectDeposits(deposits)
				}
				for _, x := range signed {
					if code := d.Act(x); code != refusal.None {
						b.Fatal(code)
					}
				}
			}
		})
	}
}

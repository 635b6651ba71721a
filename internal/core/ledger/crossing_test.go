package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestADepositToAnUnusedAPIWalletIsRefused(t *testing.T) {
	if knownbug.Open(t, 828, "would be credited") {
		return
	}
	c := newWalletChain(t)
	c.want("the approval", c.approve("eve", wallet("bot"), ""), refusal.None)
	c.next(0)
	if c.draft.Creditable(testkit.Deposit(1, wallet("bot"), 100*unit.USD).Account) {
		t.Error("a deposit to eve's API wallet would be credited to it")
	}
}

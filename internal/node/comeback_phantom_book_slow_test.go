package node

import (
	"testing"
	"time"
)

// All four crash, and three come back. One of those starts from a ledger at which the book was empty: that of genesis
// here, and in practice also that of a reset, which a crash within 32 blocks of it replays. So it claims a book, which
// can never follow the next block. With the saved books removed no other is left, so a reset is due, and it takes a few seconds in the control.
func TestAnEmptyBookFromAnOldLedgerDoesNotHoldUpTheReset(t *testing.T) {
	withAndWithoutSavedBooks(t, comeBackWithAnEmptyBook)
}

func comeBackWithAnEmptyBook(t *testing.T, fate booksFate) {
	for name, wiped := range map[string][]int{"control: all on their own disks": nil, "one on an empty disk": {0}} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.configs[0].Record = n.configs[0].RecordPath() // It is kept with the keys, so it outlives the data.
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.pass(0, 10)
			n.stop(0, 1, 2, 3)

			fate.befall(t, n.configs...)
			n.wipe(wiped...)
			n.start(0, 1, 2)
			if !n.trades(1, 45*time.Second) {
				t.Errorf("a quorum has been back for 45 s, and every block is empty:%s", n.describe(0, 1, 2))
			}
		})
	}
}

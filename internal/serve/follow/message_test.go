package follow

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestBackupsAreFlaggedInAWayThatAnOlderUpstreamPassesOver(t *testing.T) {
	sent := make(orders, gate.MaxEnvelopes)
	for i := range sent {
		sent[i].IsBackup = i%3 == 0 || i == maxFlaggedOrders-1
	}
	message := sent.Append(nil)
	got, err := wire.DecodeMessage[orders](message)
	if err != nil {
		t.Fatal(err)
	}
	for i, e := range *got {
		if want := sent[i].IsBackup && i < maxFlaggedOrders; e.IsBackup != want {
			t.Fatalf("envelope %d is a backup: %t", i, e.IsBackup)
		}
	}

	unflagged := make(orders, len(sent))
	older := unflagged.Append(nil)
	older = older[:len(older)-1] // An older observer's message ends with the envelopes.
	if growth := len(message) - len(older); growth > wire.MaxGrowth {
		t.Errorf("the flags take %d bytes", growth)
	}
	got, err = wire.DecodeMessage[orders](older)
	if err != nil || slices.ContainsFunc(*got, func(e gate.Arrival) bool { return e.IsBackup }) {
		t.Errorf("an older observer's message has a backup, or gives %v", err)
	}
}

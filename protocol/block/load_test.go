package block

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestBeingUnreadyTakesNoFlagAndAtMostOneUnitOfCapacity(t *testing.T) {
	for _, capacity := range []unit.Work{2, 3, 400_000, unit.MaxWork} {
		for _, isUnready := range []bool{false, true} {
			sent := Load{Capacity: capacity}
			sent.SetUnready(isUnready)
			encoded := sent.Append(nil)
			got, err := wire.Decode[Load](encoded)
			if err != nil || got.IsUnready() != isUnready || capacity-got.Capacity > 1 || encoded[len(encoded)-1] != 0 {
				t.Errorf("capacity %d, unready %v: read %+v from %x: %v", capacity, isUnready, got, encoded, err)
			}
		}
	}
}

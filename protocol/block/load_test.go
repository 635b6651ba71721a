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

func TestStrainAndReadinessShareTheCapacity(t *testing.T) {
	for strain, want := range map[int]int{-3: 0, 0: 0, 7: 7, 14: 14, 15: 15, 16: 15} {
		for _, isUnready := range []bool{false, true} {
			load := Load{Capacity: 350_011}
			load.SetUnready(isUnready)
			load.SetStrain(strain)
			if load.Strain() != want || load.IsUnready() != isUnready || 350_011-load.Capacity > 31 {
				t.Errorf("strain %d, unready %v: %+v has a strain of %d, want %d", strain, isUnready, load, load.Strain(), want)
			}
		}
	}
	tiny := Load{Capacity: 20}
	if tiny.SetStrain(0); tiny.Capacity != 20 {
		t.Errorf("a capacity of 20 became %d", tiny.Capacity)
	}
}

package signguard

import "testing"

// The chain has halted at block 10, which clients were shown long ago. A validator comes back with block 9.
func TestAValidatorThatComesBackIsNotCurrentWhileItLacksAProvenBlock(t *testing.T) {
	s := NewSyncStatus(equalPowers(4), 9)
	poll := func() {
		for peer := 1; peer <= 3; peer++ {
			s.Hear(peer, PeerStatus{Asked: epoch, Height: 10})
		}
		s.Prove(10)
		s.Review(epoch)
	}
	if poll(); s.Current(epoch) {
		t.Error("it answers as current from block 9, with the commit of block 10 in its hands")
	}
	s.Apply(10, epoch.Add(-10*currentFor), epoch)
	if poll(); !s.Current(epoch) { // the control
		t.Error("it is not current with block 10")
	}
}

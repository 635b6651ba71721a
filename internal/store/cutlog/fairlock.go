package cutlog

// A fairLock serves those who wait in the order in which they came. Its capacity must be 1.
//
// Floors are saved without a pause while syncs are slow. A sync.Mutex would let their writer take it again ahead of a
// witness, whose vote would then wait for a further sync.
type fairLock chan struct{}

func (l fairLock) Lock()   { l <- struct{}{} }
func (l fairLock) Unlock() { <-l }

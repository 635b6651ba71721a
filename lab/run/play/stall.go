package play

// A late lab voids a run's tail, and by the end nothing shows why it was late. So the player watches itself.

import (
	"bytes"
	"runtime/pprof"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	stallCheck = 250 * time.Millisecond
	longStall  = 2 * time.Second
)

// watchForStalls tells a machine that stood still from a player that is stuck, and shows where the first such is stuck.
func (p *Player) watchForStalls(end time.Time) {
	hasShownStacks := false
	for last := time.Now(); watch.Sleep(p.ctx, stallCheck) == nil && time.Now().Before(end); last = time.Now() {
		if overslept := time.Since(last) - stallCheck; overslept > longStall/2 {
			p.Say("this process stood still for %v, so its requests are late", overslept.Round(time.Millisecond))
			continue
		}
		late := time.Since(time.Unix(0, p.sentUpTo.Load()))
		if late > longStall && !hasShownStacks {
			hasShownStacks = true
			var stacks bytes.Buffer
			_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a buffer cannot fail
			p.Say("nothing that fell due in the last %v has been sent. The goroutines are:\n%s", late.Round(time.Millisecond), &stacks)
		}
	}
}

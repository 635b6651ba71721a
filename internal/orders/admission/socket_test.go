package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 127. The lane has room all the while.
func TestAQuoteThatHasWaitedInASocketDoesNotRest(t *testing.T) {
	taker := envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.IOC}}
	for why, slowDown := range map[string]func(*rig){
		"full cores": func(r *rig) {
			r.SetTerms(Terms{Rate: rate, CutTime: r.now, CoresAreFull: true})
			r.Tick(r.now)
		},
		"a gate that is behind": func(r *rig) { _, _ = r.Keep(r.envelope(2, cancel(9)), true, r.now) },
	} {
		r := newRig(t)
		r.wait(10 * unit.Second)
		offer := func(a envelope.Action, age unit.Time) error {
			e := r.envelope(1, a)
			e.Nonce -= unit.ID(age)
			return r.offer(e)
		}
		slowDown(r)
		r.wait(unit.Second)
		if err := offer(postOnly, 2*unit.Second); err != errHeldUp {
			t.Errorf("after %s, a late quote got %v", why, err)
		}
		if quote, late := offer(postOnly, unit.Second+tick), offer(taker, 2*unit.Second); quote != nil || late != nil {
			t.Errorf("after %s, a prompt quote got %v, and a late taker %v", why, quote, late)
		}
		r.wait(2 * unit.Second)
		if err := offer(postOnly, 2*unit.Second); err != nil {
			t.Errorf("long after %s, a trader whose clock is slow got %v", why, err)
		}
	}
}

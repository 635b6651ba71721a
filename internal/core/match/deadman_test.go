package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// reset has every validator restart from the ledger's records, with no book.
func (v *venue) reset() {
	loaded, err := ledger.Load(v.g, func(yield func(key, value []byte) bool) {
		v.state.Changes(nil, func(key, value []byte) { yield(key, value) })
	})
	if err != nil {
		v.t.Fatal(err)
	}
	v.state = loaded.Reset(v.height).State
	v.matcher = match.New(v.g)
	v.height++
	v.time += 2 * v.g.Rules.NonceAhead // so that new IDs are above those that the reset made void
}

// A bot sets its switch, places its quote again after a reset, and dies.
func TestADeadManSwitchOutlivesAReset(t *testing.T) {
	const first, renewed = 20 * unit.Second, 30 * unit.Second
	for name, c := range map[string]struct {
		settings []unit.Time // after the start, or 0 to disarm
		fires    unit.Time
	}{
		"set once":              {[]unit.Time{first}, first},
		"renewed":               {[]unit.Time{first, renewed}, renewed},
		"disarmed":              {[]unit.Time{first, 0}, 0},
		"fired before the loss": {[]unit.Time{1}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVenue(t, testkit.Genesis(4, 1, "maker"))
			start := v.time
			for _, after := range c.settings {
				setting := envelope.Action{Kind: envelope.CancelAfter}
				if after != 0 {
					setting.Deadline = start + after
				}
				v.commit(v.sign("maker", setting))
			}
			v.commit()
			v.reset()
			quote := v.bid(10, 99_000)
			v.commit(quote)

			var fired unit.Time
			for v.time < start+2*renewed {
				if r := v.commit(); v.outcome(r, quote) == "cancelled dead_man" {
					fired = r.Header.Time - start
				}
			}
			if fired != c.fires {
				t.Errorf("the switch fired after %v, and not %v; 0 is never", fired.Duration(), c.fires.Duration())
			}
		})
	}
}

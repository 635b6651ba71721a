package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestADecreePassesAFullQueue(t *testing.T) {
	r := newRig(t)
	r.fill()
	e := r.envelope(1, envelope.Action{Kind: envelope.Decree, Account: &envelope.AccountAction{Decree: new(charter.Decree)}})
	err := r.offer(e)
	if r.wait(2 * unit.Second); err != nil || !r.hasCarried(e) {
		t.Errorf("it got %v, and was not carried", err)
	}
}

package hlapi

import (
	"net/http"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Once enough validators' clocks have been an hour ahead, so is the time of every empty block for that hour.
func TestAnEmptyBlockThatIsPostdatedDoesNotDateTheAnswers(t *testing.T) {
	v := newChain(t).serve()
	state, _ := v.Ledger()
	height := v.ApplyEmpty(state.Time() + 2*hour)
	want := int64(state.Time() / unit.Millisecond)
	v.about(ana, "clearinghouseState").is(http.StatusOK).has("time", want, "height", height)
}

package network

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

func TestAFaultGoesOnOnlyForALieThatWouldElseNeverBeTold(t *testing.T) {
	w := parse(t, 4, `fault = [
		{kind = "lie", at_s = 1, duration_s = 1, of_f = [0, 1], behaviours = ["overfill", "censor", "slow"]},
		{kind = "lie", at_s = 5, duration_s = 1, of_f = [0, 1], behaviours = ["slow"]},
	]`)
	attempts := []record.Attempt{{Behaviour: workload.Overfill, Count: 1}}
	for fault, want := range [][]workload.Behaviour{{workload.Censor}, {workload.Slow}} {
		if got := liesOwed(w, fault, attempts); !slices.Equal(got, want) {
			t.Errorf("fault %d owes %v, want %v", fault, got, want)
		}
	}
}

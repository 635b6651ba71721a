package network

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// The report and time.md both print the origin.
func TestARunSaysWhenItsLiarsWerePardoned(t *testing.T) {
	w, err := workload.Load("../../../workloads/crash-with-liars.toml", workload.Overrides{Scale: 0.002, Validators: 4})
	if err != nil {
		t.Fatal(err)
	}
	for _, rests := range []bool{false, true} {
		var whole record.Origin
		whole.Add((&Config{Workload: w, RestLiars: rests}).Describe("host"))
		if strings.Contains(whole.String(), "PARDONED") == rests {
			t.Errorf("with rests %v the run says:\n%v", rests, whole)
		}
	}
}

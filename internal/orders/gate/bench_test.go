package gate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type rememberingValidator struct {
	*queuedValidator
	known *signature.Memory
}

func (v rememberingValidator) GoodSignatures() *signature.Memory { return v.known }

// BenchmarkAdmit gives the processor time of an envelope with one order, in lots from one connection.
func BenchmarkAdmit(b *testing.B) {
	const senders, each = 2000, 8
	var names []string
	for i := range senders {
		names = append(names, fmt.Sprint("trader ", i))
	}
	terms := testkit.Genesis(1, 1, names...)
	funded, unfunded := make([]Arrival, 0, senders*each), make([]Arrival, 0, senders*each)
	for i := range senders * each {
		nonce := unit.ID(clock()) + unit.ID(i)
		funded = append(funded, Arrival{Raw: testkit.Sign(testkit.Key(names[i%senders]), nonce, buy).Raw})
		unfunded = append(unfunded, Arrival{Raw: testkit.Sign(testkit.Key("no "+names[i%senders]), nonce, buy).Raw})
	}
	known := new(signature.Memory)
	for _, c := range []struct {
		name     string
		arrivals []Arrival
		lot      int
		isCopy   bool
		want     string
	}{
		{"order", funded, 256, false, "received"},
		{"order in a lot of 16", funded[:senders], 16, false, "received"},
		{"copy of another lane's", funded, 256, true, "received"},
		{"spam with no account", unfunded, 256, false, "unknown_account"},
	} {
		b.Run(c.name, func(b *testing.B) {
			var spent float64
			for b.Loop() {
				v := rememberingValidator{newQueuedValidator(), known}
				v.validator = newValidator(terms)
				v.queue.SetTerms(admission.Terms{Rate: unit.MaxWork / 8, Total: unit.MaxWork / 8, CutTime: clock()})
				if !c.isCopy {
					*known = signature.Memory{}
				} else {
					New(v).verifier.sift(candidatesOf(v.validator, c.arrivals))
				}
				g, from := New(v), trusted(b)
				before := cputime.Used()
				for lot := range slices.Chunk(c.arrivals, c.lot) {
					equal(b, "the verdict", codesOf(g.Admit(from, lot)().Errors[:1]), c.want)
				}
				spent += float64(cputime.Used() - before)
			}
			b.ReportMetric(spent/float64(b.N*len(c.arrivals)), "cpu-ns/envelope")
		})
	}
}

func candidatesOf(v *validator, arrivals []Arrival) []candidate {
	return view{state: v.state, current: true}.decode(arrivals, 0, make([]error, len(arrivals)))
}

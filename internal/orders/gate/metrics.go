package gate

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

var (
	envelopeVerdicts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "halyard_api_envelopes_total", Help: "Envelopes submitted here, by verdict: received, or a refusal's code.",
	}, []string{"verdict"})

	// These start at 0, since Prometheus sees no increase in a counter that first appears at 1.
	receivedEnvelopes = envelopeVerdicts.WithLabelValues("received")
	_                 = envelopeVerdicts.WithLabelValues(refusal.Overloaded.String())
	_                 = envelopeVerdicts.WithLabelValues(refusal.PlacementsShed.String())
)

func countVerdicts(all ...error) {
	for _, verdict := range all {
		if verdict == nil {
			receivedEnvelopes.Inc()
		} else {
			envelopeVerdicts.WithLabelValues(refusal.CodeOf(verdict).String()).Inc()
		}
	}
}

package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

var (
	envelopeVerdicts = counters("halyard_api_envelopes_total", "Envelopes submitted here, by verdict: received, or a refusal's code.",
		"verdict", "received", refusal.Overloaded.String())
	turnedAway = counters("halyard_api_turned_away_total", "Connections and requests beyond the limits of their address.",
		"kind", "connection", "request")

	receivedEnvelopes = envelopeVerdicts.WithLabelValues("received")
)

// counters starts some at 0, since Prometheus sees no increase in one that first appears at 1.
func counters(name, help, label string, from0 ...string) *prometheus.CounterVec {
	vec := promauto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	for _, value := range from0 {
		vec.WithLabelValues(value)
	}
	return vec
}

func countVerdicts(all ...error) {
	for _, verdict := range all {
		if verdict == nil {
			receivedEnvelopes.Inc()
		} else {
			envelopeVerdicts.WithLabelValues(refusal.CodeOf(verdict).String()).Inc()
		}
	}
}

package health

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Handler serves /healthz, /readyz, /status and /metrics, and leaves other paths to next.
func Handler(report func() Report, next http.Handler) http.Handler {
	own := prometheus.NewRegistry()
	own.MustRegister(collector(report))
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, own}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(report()) // fails only if the caller has gone
	})
	return Probes(report, mux)
}

// Probes serves /healthz and /readyz, and leaves other paths to next.
//
// A validator is healthy whenever it answers: it stops by itself if a part of it
// fails, and a restart would only lose its book. It is ready if it is witnessing and its clock is right,
// and an observer is ready if its ledger and its book are current.
func Probes(report func() Report, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/healthz":
			fmt.Fprintln(w, "alive")
		case "/readyz":
			if now := report(); now.WhyNotReady() != "" {
				http.Error(w, "not ready: "+now.WhyNotReady(), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, "ready")
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// Fetch asks the validator whose admin port is at host:port.
func Fetch(ctx context.Context, admin string) (r Report, err error) {
	const maxReportBytes = 1 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+admin+"/status", nil)
	if err != nil {
		return r, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return r, fmt.Errorf("%s answers %s", admin, response.Status)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxReportBytes)).Decode(&r)
	return r, err
}

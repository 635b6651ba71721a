package rig

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// metrics are the validator's, by name and labels.
type metrics map[string]float64

func (b *bench) get(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.admin+path, nil)
	if err != nil {
		return nil, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", path, answer.Status)
	}
	return io.ReadAll(answer.Body)
}

func (b *bench) metrics(ctx context.Context) (metrics, error) {
	text, err := b.get(ctx, "/metrics")
	m := metrics{}
	for line := range strings.Lines(string(text)) {
		name, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(number, 64); err == nil {
			m[name] = value
		}
	}
	return m, err
}

// A span is what the validator did over some seconds.
type span struct {
	before, after metrics
	seconds       float64
	profiles      map[string][]byte // by kind: cpu and heap
	samples
}

// longestProfile is in seconds. The admin port closes a connection that has waited for minutes.
const longestProfile = 20

// observe watches the validator for a second less than d, which leaves time to write the profiles.
func (b *bench) observe(ctx context.Context, d time.Duration) (s span, err error) {
	began := time.Now()
	if s.before, err = b.metrics(ctx); err != nil {
		return s, err
	}
	stopSampling := b.sample(ctx)
	defer func() {
		var samplingErr error
		s.samples, samplingErr = stopSampling()
		err = cmp.Or(err, samplingErr)
	}()
	s.profiles = map[string][]byte{}
	seconds := min(max(int(d.Seconds())-1, 1), longestProfile)
	if s.profiles["cpu"], err = b.get(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", seconds)); err != nil {
		return s, err
	}
	if err := watch.Sleep(ctx, time.Until(began.Add(d-time.Second))); err != nil {
		return s, err
	}
	s.seconds = time.Since(began).Seconds()
	if s.after, err = b.metrics(ctx); err != nil {
		return s, err
	}
	s.profiles["heap"], err = b.get(ctx, "/debug/pprof/heap")
	return s, err
}

// rate is how much a counter rose in a second.
func (s span) rate(name string) float64 { return (s.after[name] - s.before[name]) / s.seconds }

// milliseconds is the mean time to a milestone.
func (s span) milliseconds(milestone string) float64 {
	label := `{milestone="` + milestone + `"}`
	return 1000 * s.rate("halyard_milestone_seconds_sum"+label) / s.rate("halyard_milestone_seconds_count"+label)
}

func (s span) String() string {
	return fmt.Sprintf("  %.0f messages/s, %.0f outcomes/s, %.0f fills/s, %.1f blocks/s, %.0f resting\n",
		s.rate("halyard_messages_total"), s.rate("halyard_outcomes_total"), s.rate("halyard_fills_total"), s.rate("halyard_blocks_total"),
		s.after["halyard_book_orders"]) +
		fmt.Sprintf("  %.2f cores, at most %.0f MiB, %.0f MB/s allocated, %.1f MB/s written\n",
			s.rate("process_cpu_seconds_total"), max(s.mostResident, s.after[residentMetric])/(1<<20),
			s.rate("go_memstats_alloc_bytes_total")/1e6, s.rate("halyard_process_written_bytes_total")/1e6) +
		fmt.Sprintf("  ms from a batch's stamp: verified %.0f; from the cut: read %.0f, matched %.0f, checked %.0f, committed %.0f\n",
			s.milliseconds("verified"), s.milliseconds("read"), s.milliseconds("matched"), s.milliseconds("checked"), s.milliseconds("committed")) +
		s.describeMatches()
}

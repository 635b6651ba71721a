package rig

// This file follows what the ends of a phase do not show: the most memory, and the time of each match.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	residentMetric = "process_resident_memory_bytes"
	sampleEvery    = time.Second
)

type samples struct {
	mostResident float64
	matches      []time.Duration

	nextEvent uint64
	read      milestone.Event // the last block whose batches were read
}

// sample takes samples until stop is called.
func (b *bench) sample(ctx context.Context) (stop func() (samples, error)) {
	var s samples
	began, stopping, failure := unit.TimeOf(time.Now()), make(chan struct{}), make(chan error)
	go func() {
		var err error
		for isStopping := false; !isStopping && err == nil; err = b.takeSample(ctx, &s, began) {
			select {
			case <-stopping:
				isStopping = true
			case <-time.After(sampleEvery):
			}
		}
		failure <- err
	}()
	return func() (samples, error) {
		close(stopping)
		err := <-failure
		return s, err
	}
}

func (b *bench) takeSample(ctx context.Context, s *samples, since unit.Time) error {
	m, err := b.metrics(ctx)
	if err != nil {
		return err
	}
	s.mostResident = max(s.mostResident, m[residentMetric])
	encoded, err := b.get(ctx, fmt.Sprint(milestone.Path, "?from=", s.nextEvent))
	if err != nil {
		return err
	}
	var page milestone.Page
	if err := json.Unmarshal(encoded, &page); err != nil {
		return err
	}
	s.nextEvent = page.Next
	for _, e := range page.Events {
		if e.Name == milestone.Read.Name && e.At >= since {
			s.read = e
		} else if e.Name == milestone.Computed.Name && e.Of == s.read.Of && e.Key == s.read.Key {
			s.matches = append(s.matches, (e.At - s.read.At).Duration())
		}
	}
	return nil
}

func (s *samples) describeMatches() string {
	if len(s.matches) == 0 {
		return ""
	}
	sorted := slices.Sorted(slices.Values(s.matches))
	at := func(percent int) int64 { return sorted[(len(sorted)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("  ms for a match, of %d: half %d, 90%% %d, 97%% %d, longest %d\n", len(sorted), at(50), at(90), at(97), at(100))
}

package network

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// trace copies a validator's milestones into the record until ctx ends.
func (n *Network) trace(ctx context.Context, v *validator) {
	var (
		life *process
		next uint64
		keep sieve
	)
	for watch.Sleep(ctx, sampleInterval) == nil {
		v.mu.Lock()
		if v.process != life {
			life, next = v.process, 0
		}
		v.mu.Unlock()
		page, err := v.milestones(ctx, next)
		if err != nil {
			continue // The samples show that it did not answer.
		}
		next = page.Next
		if err := record.AppendTrace(n.Dir, v.index, keep.sift(page.Events)); err != nil {
			n.Fail(err)
			return
		}
	}
}

func (v *validator) milestones(ctx context.Context, from uint64) (page milestone.Page, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://admin", milestone.Path, "?from=", from), nil)
	if err != nil {
		return page, err
	}
	answer, err := v.hosts[1].Do(request)
	if err != nil {
		return page, err
	}
	defer answer.Body.Close()
	return page, json.NewDecoder(answer.Body).Decode(&page)
}

// A sieve drops most events of batches, since every validator has one for every batch. An order's way goes only through
// the proposer of its block, so the sieve keeps those that come shortly before a cut, and a sample of the rest.
type sieve struct{ batches []record.Event }

const beforeCut = 1200 * unit.Millisecond

func (s *sieve) sift(events []milestone.Event) (kept []record.Event) {
	for _, served := range events {
		e := record.Event(served)
		switch {
		case e.Name == milestone.Verified.Name && !record.IsSampled(e):
			s.batches = append(s.batches, e)
			continue
		case e.Name == milestone.Cut.Name:
			s.forget(e.At - beforeCut)
			kept, s.batches = append(kept, s.batches...), nil
		}
		kept = append(kept, e)
	}
	if len(events) > 0 {
		s.forget(events[len(events)-1].At - beforeCut)
	}
	return kept
}

func (s *sieve) forget(before unit.Time) {
	s.batches = slices.DeleteFunc(s.batches, func(e record.Event) bool { return e.At < before })
}

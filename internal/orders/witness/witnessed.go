package witness

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptHeaders is how many of the headers that it has witnessed a validator remembers. Two heights can be under way at once,
// with a few cuts each. To forget one costs only a wait for the others' prevotes.
const keptHeaders = 16

// noteWitnessed remembers a header that this validator's own book gave, for a cut that it has verified and saved.
func (s *Service) noteWitnessed(header unit.Hash) {
	s.noting.Lock()
	defer s.noting.Unlock()
	earlier := s.witnessed.Load()
	earlier = earlier[:min(len(earlier), keptHeaders-1)]
	s.witnessed.Store(append([]unit.Hash{header}, earlier...))
}

// AwaitWitnessed reports whether this validator has witnessed the header with that hash, or does so before ctx ends.
func (s *Service) AwaitWitnessed(ctx context.Context, header unit.Hash) bool {
	_, err := s.witnessed.Await(ctx, func(headers []unit.Hash) bool { return slices.Contains(headers, header) })
	return err == nil
}

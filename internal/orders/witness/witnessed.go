package witness

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptHeaders is how many of the headers that it has witnessed a validator remembers. Two heights can be under way at once,
// with a few cuts each. To forget one costs only a wait for the others' prevotes.
const keptHeaders = 16

// witnessedHeaders is immutable. Its lists have the newest first.
type witnessedHeaders struct {
	own     []unit.Hash // this validator's book gave them, for cuts that it has verified and saved
	vouched []unit.Hash // f+2 others have given their word for them
}

func (w witnessedHeaders) isOwn(header unit.Hash) bool { return slices.Contains(w.own, header) }

func withNewest(headers []unit.Hash, header unit.Hash) []unit.Hash {
	if slices.Contains(headers, header) {
		return headers
	}
	return withLatest(headers, header, keptHeaders)
}

func (s *Service) noteWitnessed(header unit.Hash) {
	s.noting.Lock()
	defer s.noting.Unlock()
	headers := s.witnessed.Load()
	headers.own = withNewest(headers.own, header)
	s.witnessed.Store(headers)
}

func (s *Service) noteVouched(header unit.Hash) {
	s.noting.Lock()
	defer s.noting.Unlock()
	headers := s.witnessed.Load()
	headers.vouched = withNewest(headers.vouched, header)
	s.witnessed.Store(headers)
}

// AwaitWitnessed reports whether this validator has witnessed the header with that hash, or has the word of enough that
// have, or comes to before ctx ends.
func (s *Service) AwaitWitnessed(ctx context.Context, header unit.Hash) bool {
	_, err := s.witnessed.Await(ctx, func(w witnessedHeaders) bool { return w.isOwn(header) || slices.Contains(w.vouched, header) })
	return err == nil
}

package witness

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptSigned is how many of the headers that it has signed a witness remembers. Two heights can be under way at once,
// with a few cuts each. To forget one costs only a wait for the others' prevotes.
const keptSigned = 16

// noteSigned remembers a header that this validator's own book gave, for a cut that it has verified, found level
// and saved.
func (s *Service) noteSigned(header unit.Hash) {
	s.signing.Lock()
	defer s.signing.Unlock()
	earlier := s.signedHeaders.Load()
	earlier = earlier[:min(len(earlier), keptSigned-1)]
	s.signedHeaders.Store(append([]unit.Hash{header}, earlier...))
}

// AwaitSigned reports whether this validator has witnessed the header with that hash, or does so before ctx ends.
func (s *Service) AwaitSigned(ctx context.Context, header unit.Hash) bool {
	_, err := s.signedHeaders.Await(ctx, func(signed []unit.Hash) bool { return slices.Contains(signed, header) })
	return err == nil
}

package witness

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptSigned is how many of the headers that it has signed a witness remembers. Two heights can be under way at once,
// with a few cuts each. To forget one costs only a wait for the others' prevotes.
const keptSigned = 16

// A signedHeader is the hash of one, and when this validator was asked to witness its cut.
type signedHeader struct {
	hash  unit.Hash
	asked unit.Time
}

// noteSigned remembers a header that this validator's own book gave, for a cut that it has verified, found level
// and saved.
func (s *Service) noteSigned(header signedHeader) {
	s.signing.Lock()
	defer s.signing.Unlock()
	earlier := s.signedHeaders.Load()
	earlier = earlier[:min(len(earlier), keptSigned-1)]
	s.signedHeaders.Store(append([]signedHeader{header}, earlier...))
}

func indexOfHeader(signed []signedHeader, hash unit.Hash) int {
	return slices.IndexFunc(signed, func(h signedHeader) bool { return h.hash == hash })
}

// AwaitSigned reports whether this validator has witnessed the header with that hash, or does so before ctx ends.
func (s *Service) AwaitSigned(ctx context.Context, header unit.Hash) bool {
	_, err := s.signedHeaders.Await(ctx, func(signed []signedHeader) bool { return indexOfHeader(signed, header) >= 0 })
	return err == nil
}

// AskedAt is when this validator was asked to witness the header with that hash. It is zero if it has not signed that.
func (s *Service) AskedAt(header unit.Hash) time.Time {
	signed := s.signedHeaders.Load()
	if i := indexOfHeader(signed, header); i >= 0 {
		return signed[i].asked.Clock()
	}
	return time.Time{}
}

package hlapi

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	errNoBook    = refusal.Errorf(refusal.CatchingUp, "this validator's book is missing or behind its blocks; try another")
	errNoHistory = refusal.Errorf(refusal.CatchingUp, "this validator's history is behind its blocks; try another")
)

// present is the newest committed state, as far as this validator knows.
type present struct {
	state  *ledger.State
	height unit.Height
	time   unit.Time
	*memo
}

// A memo holds what has been worked out since the ledger or the book last
// moved. Its keys are topics with no user, so there are few.
type memo struct {
	ledger, book unit.Height
	results      sync.Map
}

// now refuses if the validator is behind. One that is cut off does not know
// that it is, so the age of its newest block counts too.
func (s *presenter) now() (present, error) {
	state, height := s.Node.Ledger()
	newest, err := s.blockOf(height)
	if err != nil || s.Node.CatchingUp() {
		return present{}, gate.ErrCatchingUp
	}
	at := s.timeOf(newest)
	if age := time.Since(at.Clock()); age > s.times.silence {
		return present{}, refusal.Errorf(refusal.CatchingUp, "this validator has seen no block for %v; try another", age.Round(time.Second))
	}
	book, m := s.Archive.BookHeight(), s.memo.Load()
	if m == nil || m.ledger != height || m.book < book {
		m = &memo{ledger: height, book: book}
		s.memo.Store(m) // of two that race, either is right for those who match it
	}
	return present{state, height, at, m}, nil
}

// timeOf dates the state at one of the newest blocks. If the block's own date is false, it takes the newest cut's.
func (s *presenter) timeOf(record *archive.Record) unit.Time {
	if isPostdated(record) {
		state, _ := s.Node.Ledger()
		return state.Time()
	}
	return record.Time
}

// isPostdated reports whether a block is empty, and dated in the future. An empty block has CometBFT's time,
// which stays ahead for as long as some validators' clocks once were ahead by.
func isPostdated(record *archive.Record) bool {
	return record.Empty() && time.Until(record.Time.Clock()) > time.Second
}

// blockOf is the record of the ledger's height, which the archive gets a moment after the ledger.
func (s *presenter) blockOf(height unit.Height) (*archive.Record, error) {
	if err := s.Archive.AwaitBlock(s.stopped, height); err != nil {
		return nil, err
	}
	return s.Archive.Block(height)
}

// checkBook refuses unless the book keeps pace with the blocks.
func (s *presenter) checkBook() error {
	if s.Node.BookLag() >= s.times.trail {
		return errNoBook
	}
	return nil
}

// remember builds a value once for all who ask in this block.
func remember[T any](m *memo, key topic, build func() (T, error)) (T, error) {
	once, ok := m.results.Load(key)
	if !ok {
		once, _ = m.results.LoadOrStore(key, sync.OnceValues(build))
	}
	return once.(func() (T, error))()
}

package witness

// This file lets a validator whose own match comes too late vote as soon as a witness does.
//
// With a third of the validators down, every block waits for the slowest of the rest. That one would fetch the block,
// await the witnesses' prevotes and check the fills, all in a row and only once the block is proposed. So while few votes are
// to spare, each witness gives all the others its *word* as soon as it has witnessed a block. The word of f+2 shows what their
// prevotes would: an honest match, and two honest disks. A validator also gets the body from one of them (previews.go).
//
// At other times only a validator that says it *trails* gets words.

import (
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// A validator gets words for wordsLease after it has said that it trails. It says so again when half of that is over.
	wordsLease = 4 * time.Second
	// keptWords is how many of each peer's words count: those of two heights, with two cuts each.
	keptWords = 4
)

// words is safe for concurrent use.
type words struct {
	mu          sync.Mutex
	saidTrailed time.Time
	trailedAt   [genesis.MaxValidators]time.Time   // when each peer last said so
	given       [genesis.MaxValidators][]unit.Hash // the headers that each peer has given its word for, oldest first
}

// trailing is the message by which a validator asks for words. It names the block that it could not witness in time.
type trailing struct{ height unit.Height }

func (m *trailing) Append(b []byte) []byte { return wire.AppendUint(b, m.height) }
func (m *trailing) Read(r *wire.Reader)    { m.height = wire.Uint[unit.Height](r) }

// NoteProposed is told of each block with a cut that is proposed. This validator trails if its own match is not done soon.
func (s *Service) NoteProposed(proposer unit.Validator, header *block.Header) {
	s.timing.proposed(header, s.regionOf(proposer), time.Now())
	hash, height := header.Hash(), header.Height
	if !floor.Binds(s.Head.Load().State.ProtocolAt(height)) || s.witnessed.Load().isOwn(hash) {
		return
	}
	time.AfterFunc(wordWait, func() {
		if !s.witnessed.Load().isOwn(hash) && s.words.isDueToAsk() {
			s.Control.Broadcast(mesh.KindTrailing, (&trailing{height}).Append(nil))
		}
	})
}

// Trails reports whether this validator's own match has lately come too late for its vote.
func (s *Service) Trails() bool {
	s.words.mu.Lock()
	defer s.words.mu.Unlock()
	return time.Since(s.words.saidTrailed) < wordsLease
}

func (w *words) isDueToAsk() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.saidTrailed) < wordsLease/2 {
		return false
	}
	w.saidTrailed = time.Now()
	return true
}

func (s *Service) onTrailing(from unit.Validator, _ *trailing) {
	s.words.mu.Lock()
	defer s.words.mu.Unlock()
	s.words.trailedAt[from] = time.Now()
}

// giveWord follows a match whose batches and outcomes are on this validator's disk.
func (s *Service) giveWord(header *block.Header) {
	s.words.mu.Lock()
	trailedAt := s.words.trailedAt
	s.words.mu.Unlock()
	word := header.Append(nil)
	if s.needsEveryVoter(header.Height) {
		s.Control.Broadcast(mesh.KindWord, word)
		return
	}
	for peer, at := range trailedAt {
		if !at.IsZero() && time.Since(at) < wordsLease {
			s.Control.Send(peer, mesh.KindWord, word)
		}
	}
}

// needsEveryVoter reports whether a quarter of the power has stopped voting, so that a quorum needs nearly all the rest.
func (s *Service) needsEveryVoter(height unit.Height) bool {
	validators := s.Head.Load().State.Charters().TermsAt(height).Validators
	var missing int64
	for v, votes := range s.Outlook(height).Voters {
		if !votes {
			missing += validators.PowerOf(unit.Validator(v))
		}
	}
	return 4*missing >= validators.Power()
}

func (s *Service) regionOf(v unit.Validator) string {
	if seats := s.Head.Load().State.Charters().Newest().Validators; int(v) < len(seats) {
		return seats[v].Region
	}
	return ""
}

func (s *Service) onWord(from unit.Validator, header *block.Header) {
	head := s.Head.Load()
	if header.Height <= head.Height || header.Height > head.Height+wordsAhead || header.Reset {
		return
	}
	hash, terms := header.Hash(), head.State.Charters().TermsAt(header.Height)
	if !floor.Binds(head.State.ProtocolAt(header.Height)) || s.witnessed.Load().isOwn(hash) {
		return
	}
	isVouched := s.words.count(from, hash, terms.Validators) >= terms.Validators.TwoHonest()
	if isVouched {
		s.noteVouched(hash)
	}
	isWanted := s.regionOf(from) == s.regionOf(s.Self) && s.previews.offer(from, header)
	if isWanted || s.Trails() {
		s.seekPreview(from, header, isVouched)
	}
}

// wordsAhead is how far beyond the head a word may be. The seats of such a height are known, since every notice is longer.
const wordsAhead = 3

// count notes a word, and returns the power that has given the same.
func (w *words) count(from unit.Validator, header unit.Hash, validators genesis.Validators) (power int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if given := w.given[from]; !slices.Contains(given, header) {
		w.given[from] = append(given[max(len(given)+1-keptWords, 0):], header)
	}
	for v := range validators {
		if slices.Contains(w.given[v], header) {
			power += validators[v].Power
		}
	}
	return power
}

package client

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rememberedRuns is how many runs of IDs a Signer remembers, so as not to use them again when it goes back to the clock.
const rememberedRuns = 256

// Signer signs for one account. Its IDs follow the clock and rise, even if the clock steps back a little.
// If the clock steps back by more than validators tolerate, it must have been wrong, and rising IDs would
// all be refused as too new. The IDs then go back with it. A Signer is safe for concurrent use.
//
// An account's IDs are shared by all its keys, and the second action to claim
// one is ignored. So give each busy process a subaccount of its own.
type Signer struct {
	chainID   string
	key       ed25519.PrivateKey
	account   unit.Address
	tolerance unit.Time   // how far ahead of their clocks validators let an ID be
	clock     *chainClock // that of its Client, if it has one

	mu      sync.Mutex
	next    unit.ID
	highest unit.ID // no ID from this on has been used
	used    []idRun // the latest, oldest first
}

// An idRun is the IDs from first up to end.
type idRun struct{ first, end unit.ID }

// NewSigner signs for account, or for the key's own if account is zero.
func NewSigner(chainID string, key ed25519.PrivateKey, account unit.Address) *Signer {
	if account == (unit.Address{}) {
		account = signature.KeyOf(key).Address()
	}
	return &Signer{chainID: chainID, key: key, account: account, tolerance: genesis.DefaultRules().NonceAhead, clock: new(chainClock)}
}

// Account is whose actions it signs.
func (s *Signer) Account() unit.Address { return s.account }

// Sign puts actions in one envelope, under fresh IDs. No other call makes the same envelope, even in
// another process. If that one takes the IDs first, the outcomes' fingerprint says so.
func (s *Signer) Sign(actions ...envelope.Action) (*envelope.Envelope, error) {
	return envelope.SignUnique(s.chainID, s.key, s.account, s.Reserve(time.Now(), len(actions)), actions...)
}

// SignAt is Sign with the clock reading given, and with no randomness. Two Signers that are given
// the same reading and actions make the same envelope, which is one request and acts once.
func (s *Signer) SignAt(now time.Time, actions ...envelope.Action) (*envelope.Envelope, error) {
	return s.signUnder(s.Reserve(now, len(actions)), actions...)
}

// Reserve sets aside count fresh IDs and returns the first, for an envelope that is signed
// elsewhere or whose actions name one another.
func (s *Signer) Reserve(now time.Time, count int) unit.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	run := idRun{first: s.startAt(s.timeOf(now))}
	run.end = run.first + unit.ID(count)
	if run.first < s.highest {
		run = s.pastUsed(run)
	}

	s.next = run.end
	s.highest = max(s.highest, run.end)
	if len(s.used) == rememberedRuns {
		s.used = s.used[1:]
	}
	s.used = append(s.used, run)
	return run.first
}

// upcoming is the least ID that Reserve could now give. A higher one that it has given dates from a clock that was ahead.
func (s *Signer) upcoming(now time.Time) unit.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.startAt(s.timeOf(now))
}

// postdatedFrom reports whether it has given IDs above its latest, which date from a clock that was ahead, and where those begin.
func (s *Signer) postdatedFrom() (lowest unit.ID, hasAny bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next, s.highest > s.next
}

// timeOf is the time by which IDs go, for a reading of this machine's clock.
func (s *Signer) timeOf(now time.Time) unit.Time { return unit.TimeOf(s.clock.correct(now)) }

func (s *Signer) startAt(clock unit.Time) unit.ID {
	if s.next.Time() > clock+s.tolerance {
		return unit.ID(clock)
	}
	return max(s.next, unit.ID(clock))
}

// pastUsed moves a run up until it overlaps none that is remembered.
func (s *Signer) pastUsed(run idRun) idRun {
	for {
		i := slices.IndexFunc(s.used, func(old idRun) bool { return old.first < run.end && run.first < old.end })
		if i < 0 {
			return run
		}
		run = idRun{first: s.used[i].end, end: s.used[i].end + run.end - run.first}
	}
}

// signUnder signs actions under IDs that the caller has chosen.
func (s *Signer) signUnder(nonce unit.ID, actions ...envelope.Action) (*envelope.Envelope, error) {
	return envelope.Sign(s.chainID, s.key, s.account, nonce, actions...)
}

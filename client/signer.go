package client

import (
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Signer signs for one account. Its IDs follow the clock and always rise, even
// if the clock steps back. It is safe for concurrent use.
//
// An account's IDs are shared by all its keys, and the second action to claim
// one is ignored. So give each busy process a subaccount of its own.
type Signer struct {
	chainID string
	key     ed25519.PrivateKey
	account unit.Address

	mu   sync.Mutex
	next unit.ID
}

// NewSigner signs for account, or for the key's own if account is zero.
func NewSigner(chainID string, key ed25519.PrivateKey, account unit.Address) *Signer {
	if account == (unit.Address{}) {
		account = signature.KeyOf(key).Address()
	}
	return &Signer{chainID: chainID, key: key, account: account}
}

// Account is whose actions it signs.
func (s *Signer) Account() unit.Address { return s.account }

// Sign puts actions in one envelope, under fresh IDs.
func (s *Signer) Sign(actions ...envelope.Action) (*envelope.Envelope, error) {
	return s.SignAt(time.Now(), actions...)
}

// SignAt is Sign with the clock reading given.
func (s *Signer) SignAt(now time.Time, actions ...envelope.Action) (*envelope.Envelope, error) {
	return s.signUnder(s.Reserve(now, len(actions)), actions...)
}

// Reserve sets aside count fresh IDs and returns the first, for an envelope that is signed
// elsewhere or whose actions name one another.
func (s *Signer) Reserve(now time.Time, count int) unit.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := max(s.next, unit.ID(unit.TimeOf(now)))
	s.next = first + unit.ID(count)
	return first
}

// signUnder signs actions under IDs that the caller has chosen.
func (s *Signer) signUnder(nonce unit.ID, actions ...envelope.Action) (*envelope.Envelope, error) {
	return envelope.Sign(s.chainID, s.key, s.account, nonce, actions...)
}

package mesh

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
)

// identity proves this validator's number to its peers and learns theirs.
//
// A certificate is only a wrapper for a key: TLS proves that the other end holds
// that key, and the validator set says whose it is. The chain's id is in the
// application protocol, which the signed handshake transcript covers.
type identity struct {
	self        int
	protocol    string
	certificate tls.Certificate
	numbers     *atomic.Pointer[map[string]int] // by public key; the annex shares it
}

func newIdentity(cfg Config) (*identity, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, cfg.Key.Public(), cfg.Key)
	if err != nil {
		return nil, fmt.Errorf("make certificate: %w", err)
	}
	id := &identity{
		self:        cfg.Self,
		protocol:    protocolOf(cfg),
		certificate: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: cfg.Key},
		numbers:     new(atomic.Pointer[map[string]int]),
	}
	return id, nil
}

// peerOf names the validator at the other end of a connection.
func (id *identity) peerOf(state tls.ConnectionState) (int, error) {
	if state.NegotiatedProtocol != id.protocol {
		return 0, errors.New("peer is on another chain")
	}
	return id.holderOf(state)
}

// holderOf names the validator whose key the other end has shown.
func (id *identity) holderOf(state tls.ConnectionState) (int, error) {
	if len(state.PeerCertificates) == 0 {
		return 0, errors.New("peer showed no key")
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	peer, known := (*id.numbers.Load())[string(key)]
	if !known || peer == id.self {
		return 0, errors.New("peer's key is not another validator's")
	}
	return peer, nil
}

// accepting is the TLS configuration that lets in any other validator.
func (id *identity) accepting() *tls.Config {
	return id.config(func(state tls.ConnectionState) error {
		_, err := id.peerOf(state)
		return err
	})
}

// withAnyone is the TLS configuration that checks no key.
func (id *identity) withAnyone() *tls.Config {
	return id.config(func(tls.ConnectionState) error { return nil })
}

// dialling is the TLS configuration that talks to validator want and no other.
func (id *identity) dialling(want int) *tls.Config {
	return id.config(func(state tls.ConnectionState) error {
		peer, err := id.peerOf(state)
		if err == nil && peer != want {
			return fmt.Errorf("validator %d answered at validator %d's address", peer, want)
		}
		return err
	})
}

func (id *identity) config(verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{id.certificate},
		NextProtos:                  []string{id.protocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // there is no certificate authority: verify pins the key
		VerifyConnection:            verify,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // each record is a system call, so keep them large
	}
}

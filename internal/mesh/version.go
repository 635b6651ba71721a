package mesh

// This file names what two validators must share to talk, and tells the operator when a peer does not.

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	protocolFamily = "halyard-mesh/"
	// protocolVersion rises only with a change that cannot be rolled out, since peers of two versions do not talk.
	// A new kind of message needs none, and nor does a new field at the end of a message: see Decoded.
	protocolVersion = "2"

	// mismatchWarningEvery bounds the log of one peer, which dials every second.
	mismatchWarningEvery = time.Minute
)

// protocolOf is the application protocol in a mesh's handshakes.
func protocolOf(cfg Config) string {
	return fmt.Sprintf("%s%s/%x/%x", protocolFamily, protocolVersion, sha256.Sum256([]byte(cfg.ChainID)), cfg.Upgrade)
}

// identifying lets a validator that offers another protocol finish its handshake, only so that it can be refused by name.
func (id *identity) identifying(offered string) *tls.Config {
	other := *id
	other.protocol = offered
	return other.accepting()
}

// refuseMismatch returns why a peer that has finished such a handshake is refused, and logs that now and then.
func (m *Mesh) refuseMismatch(state tls.ConnectionState) error {
	peer, err := m.identity.holderOf(state)
	if err != nil {
		return err
	}
	err = describeMismatch(m.identity.protocol, state.NegotiatedProtocol)
	m.warnOfRefusal(peer, err)
	return err
}

// Refuse drops all of a peer's messages but its bulletins, and logs why now and then. With nil it takes them again.
// It is for a release whose handshake is that of a later one, and which only its bulletin gives away.
func (m *Mesh) Refuse(peer int, why error) {
	if !m.annex.isPeer(peer) { // The annex learns of a seat last.
		return
	}
	m.inlet(peer).isRefused.Store(why != nil)
	m.annex.inlet(peer).isRefused.Store(why != nil)
	if why != nil {
		m.warnOfRefusal(peer, why)
	}
}

func (m *Mesh) warnOfRefusal(peer int, why error) {
	if in := m.inlet(peer); time.Since(in.warned.get()) > mismatchWarningEvery {
		in.warned.set(time.Now())
		m.log.Warn("refusing a validator", "validator", peer, "why", why)
	}
}

func describeMismatch(own, offered string) error {
	const version, chain = 1, 2 // places between the slashes
	ours, theirs := strings.Split(own, "/"), append(strings.Split(offered, "/"), "", "")
	switch {
	case theirs[version] != ours[version]:
		return fmt.Errorf("it runs a release that speaks %q, and this one speaks %q", protocolFamily+theirs[version], protocolFamily+ours[version])
	case theirs[chain] != ours[chain]:
		return errors.New("it is on another chain, or has dialled the wrong port")
	}
	return errors.New("it has another upgrade.json: compare what halyard check prints")
}

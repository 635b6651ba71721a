package mesh

import (
	"crypto/tls"
	"slices"
	"strings"
	"time"
)

// annexIdle is how long an annex keeps a connection on which nothing is sent.
const annexIdle = time.Minute

// Annex is a second mesh on the same port, for large messages that must not hold
// up this one's. It starts and closes with m; do not call its Start or Close.
//
// It dials a peer only once there is something to send, so it costs nothing while
// unused, and Send reports false until that connection is up.
func (m *Mesh) Annex() *Mesh { return m.annex }

func newAnnex(m *Mesh) *Mesh {
	id := *m.identity
	id.protocol += "/annex"
	return &Mesh{identity: &id, log: m.log.With("annex", true), ctx: m.ctx, onDemand: true}
}

// accepting lets in the peers of both meshes, and anyone who brings news or has an enquiry.
func (m *Mesh) accepting() *tls.Config {
	config, annex := m.identity.accepting(), m.annex.identity.accepting()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, m.annex.identity.protocol) {
			return annex, nil
		}
		if news := m.identity.ofNews(); m.news != nil && slices.Contains(hello.SupportedProtos, news.protocol) {
			return news.withAnyone(), nil
		}
		if enquiry := m.identity.ofEnquiries(); m.answerStranger != nil && slices.Contains(hello.SupportedProtos, enquiry.protocol) {
			return enquiry.withAnyone(), nil
		}
		if offered := hello.SupportedProtos; len(offered) == 1 && offered[0] != m.identity.protocol && strings.HasPrefix(offered[0], protocolFamily) {
			return m.identity.identifying(offered[0]), nil
		}
		return nil, nil
	}
	return config
}

// want notes that there is something to send, and dials at once if need be.
func (l *link) want(now time.Time) {
	if l.wanted.set(now); l.current.Load() == nil && l.mesh.ctx.Err() == nil {
		l.tend(now)
	}
}

func (l *link) unwanted(now time.Time) bool {
	return l.hasLeft || l.mesh.onDemand && now.Sub(l.wanted.get()) > annexIdle
}

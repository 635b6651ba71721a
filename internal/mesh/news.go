package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"sync"
	"time"
)

// News is an enquiry that the one who answers begins. It is for a validator that knows neither the keys nor the
// addresses of those who were seated after its disk was written. So that one listens to strangers, and what they tell
// it must prove itself. The teller still talks to no stranger.

const (
	// newsFamily differs from protocolFamily, so that a release which knows no news does not warn of a mismatch.
	newsFamily = "halyard-news/"
	// maxTellers may be heard at once, each from another host, and each for newsTime.
	maxTellers = 4
	newsTime   = 10 * time.Second
)

// A Listener takes news from anyone.
type Listener struct {
	// Question returns what it would ask in an enquiry, or nil if it wants no news now.
	Question func() []byte
	// Hear takes an answer that nothing has checked. Calls never overlap.
	Hear func(answer []byte)
}

// HandleNews must be called before Start.
func (m *Mesh) HandleNews(l Listener) { m.news = &newsDesk{Listener: l, hosts: map[string]bool{}} }

// OfferNews has each peer that is not connected put its enquiry, if it has one. It does not wait for them.
// It must not be called during or after Close.
func (m *Mesh) OfferNews() {
	for peer, l := range m.peers.Load().links {
		if l == nil || m.Connected(peer) || !l.telling.TryLock() {
			continue
		}
		m.running.Go(func() {
			defer l.telling.Unlock()
			if err := l.tell(); err != nil {
				m.log.Debug("offering news", "peer", peer, "err", err)
			}
		})
	}
}

func (l *link) tell() error {
	l.mu.Lock()
	address, hasLeft := l.address, l.hasLeft
	l.mu.Unlock()
	if address == "" || hasLeft {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.mesh.ctx, newsTime)
	defer cancel()
	conn, err := dialUntilDone(ctx, address, l.mesh.identity.ofNews().dialling(l.peer))
	if err != nil {
		return err
	}
	question, err := readQuestion(conn)
	if err != nil {
		return err
	}
	return writeAnswer(conn, l.mesh.answerEnquiry(question))
}

func (id *identity) ofNews() *identity {
	other := *id
	other.protocol = newsFamily + strings.TrimPrefix(id.protocol, protocolFamily)
	return &other
}

// A newsDesk bounds what strangers can cost a Listener.
type newsDesk struct {
	Listener
	hearing sync.Mutex

	mu    sync.Mutex
	hosts map[string]bool // that are being heard, or were within enquiryGap
}

func (d *newsDesk) serve(conn *tls.Conn) error {
	host := hostOf(conn)
	question := d.Question()
	if question == nil || !d.admit(host) {
		return errors.New("no news is wanted now")
	}
	defer time.AfterFunc(enquiryGap, func() { d.dismiss(host) })

	if err := conn.SetDeadline(time.Now().Add(newsTime)); err != nil {
		return err
	}
	answer, err := askOn(conn, question)
	if err != nil {
		return err
	}
	d.hearing.Lock()
	defer d.hearing.Unlock()
	d.Hear(answer)
	return nil
}

func (d *newsDesk) admit(host string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hosts[host] || len(d.hosts) == maxTellers {
		return false
	}
	d.hosts[host] = true
	return true
}

func (d *newsDesk) dismiss(host string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.hosts, host)
}

package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// An enquiry is one question and its answer, on a connection of its own. It is for a validator that may not know the
// others' keys yet, because they were seated after its disk was written. So the asker checks no key, and the answer
// must prove itself. The one that is asked tells a stranger only what HandleStrangers gives.

const (
	enquirySuffix    = "/enquiry"
	maxQuestionBytes = 64
	// enquiryGap is the least time between two answers to one peer. An answer must be read within enquiryTime.
	enquiryGap  = 500 * time.Millisecond
	enquiryTime = 30 * time.Second
)

// Enquire puts a question to whoever listens at an address. It uses only the Key, ChainID and Upgrade of cfg.
func Enquire(ctx context.Context, cfg Config, address string, question []byte) (answer []byte, err error) {
	id, err := newIdentity(cfg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, enquiryTime)
	defer cancel()
	conn, err := dialUntilDone(ctx, address, id.ofEnquiries().withAnyone())
	if err != nil {
		return nil, err
	}
	return askOn(conn, question)
}

func (id *identity) ofEnquiries() *identity {
	other := *id
	other.protocol += enquirySuffix
	return &other
}

// dialUntilDone returns a connection that is closed when ctx ends.
func dialUntilDone(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	dialer := tls.Dialer{Config: config}
	dialled, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := dialled.(*tls.Conn)
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	return conn, nil
}

func askOn(conn *tls.Conn, question []byte) (answer []byte, err error) {
	if _, err := conn.Write(question); err != nil {
		return nil, err
	}
	if err := conn.CloseWrite(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(conn, MaxMessage))
}

// HandleEnquiries must be called before Start.
func (m *Mesh) HandleEnquiries(answer func(question []byte) []byte) { m.answerEnquiry = answer }

// HandleStrangers is HandleEnquiries for those whose keys are unknown. They share one peer's ration, and their hosts take turns.
func (m *Mesh) HandleStrangers(answer func(question []byte) []byte) { m.answerStranger = answer }

var errNoTurn = errors.New("an enquiry cannot be answered now")

// serveEnquiry takes a turn only once it has the question, so that whoever never asks holds up nobody.
func (m *Mesh) serveEnquiry(conn *tls.Conn) error {
	question, err := readQuestion(conn)
	if err != nil {
		return err
	}
	peer, err := m.identity.holderOf(conn.ConnectionState())
	if err != nil {
		return m.serveStranger(conn, question)
	}
	turn := &m.inlet(peer).enquiring
	if m.answerEnquiry == nil || !turn.TryLock() {
		return errNoTurn
	}
	defer time.AfterFunc(enquiryGap, turn.Unlock)
	return writeAnswer(conn, m.answerEnquiry(question))
}

// serveStranger writes outside the turn, so that a stranger that does not read holds up only its own host.
func (m *Mesh) serveStranger(conn *tls.Conn, question []byte) error {
	host := hostOf(conn)
	if m.answerStranger == nil || !m.strangers.join(host) {
		return errNoTurn
	}
	defer m.strangers.leave(host)
	ctx, cancel := context.WithTimeout(m.ctx, enquiryTime)
	defer cancel()
	if !m.strangers.awaitTurn(ctx) {
		return errNoTurn
	}
	answer := m.answerStranger(question)
	m.strangers.endTurn()
	return writeAnswer(conn, answer)
}

// A strangerLine gives one turn in each enquiryGap, in the order of asking. A host has one place in it. Its zero value is ready for use.
type strangerLine struct {
	mu    sync.Mutex
	hosts map[string]bool // that wait, or are being answered
	turn  chan struct{}
}

func (l *strangerLine) join(host string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hosts == nil {
		l.hosts, l.turn = map[string]bool{}, make(chan struct{}, 1)
	}
	if l.hosts[host] || len(l.hosts) == int(enquiryTime/enquiryGap) { // One more would wait in vain.
		return false
	}
	l.hosts[host] = true
	return true
}

func (l *strangerLine) leave(host string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.hosts, host)
}

// awaitTurn follows join. It reports false if ctx ends first.
func (l *strangerLine) awaitTurn(ctx context.Context) bool {
	select {
	case l.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *strangerLine) endTurn() { time.AfterFunc(enquiryGap, func() { <-l.turn }) }

// hostOf is who is charged for a stranger's connection: its address, or in IPv6 its site. Those that have none count as one.
func hostOf(conn net.Conn) string {
	const siteBits = 64
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	ip := remote.Addr().Unmap().WithZone("")
	if ip.Is6() {
		ip = netip.PrefixFrom(ip, siteBits).Masked().Addr()
	}
	return ip.String()
}

var errNoQuestion = errors.New("no question was asked")

func readQuestion(conn *tls.Conn) ([]byte, error) {
	question, err := io.ReadAll(io.LimitReader(conn, maxQuestionBytes))
	if err == nil && len(question) == 0 {
		err = errNoQuestion
	}
	return question, err
}

func writeAnswer(conn *tls.Conn, answer []byte) error {
	if err := conn.SetDeadline(time.Now().Add(enquiryTime)); err != nil {
		return err
	}
	_, err := conn.Write(answer)
	return errors.Join(err, conn.CloseWrite())
}

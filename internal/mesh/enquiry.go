package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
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

// HandleStrangers is HandleEnquiries for those whose keys are unknown. They all share one peer's ration.
func (m *Mesh) HandleStrangers(answer func(question []byte) []byte) { m.answerStranger = answer }

func (m *Mesh) serveEnquiry(conn *tls.Conn) error {
	answer, turn := m.answerStranger, &m.strangerEnquiring
	if peer, err := m.identity.holderOf(conn.ConnectionState()); err == nil {
		answer, turn = m.answerEnquiry, &m.inlet(peer).enquiring
	}
	if answer == nil || !turn.TryLock() {
		return errors.New("an enquiry cannot be answered now")
	}
	defer time.AfterFunc(enquiryGap, turn.Unlock)
	return answerOn(conn, answer)
}

func answerOn(conn *tls.Conn, answer func(question []byte) []byte) error {
	question, err := io.ReadAll(io.LimitReader(conn, maxQuestionBytes))
	if err = errors.Join(err, conn.SetDeadline(time.Now().Add(enquiryTime))); err != nil || len(question) == 0 {
		return err
	}
	_, err = conn.Write(answer(question))
	return errors.Join(err, conn.CloseWrite())
}

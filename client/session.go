package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxBlocksAhead is how many blocks a session may prove before it gives their statements.
	maxBlocksAhead = 64
	// maxSessionFills is how many of the account's fills in one block a session may bring. A block with
	// more is taken from the streams, which have pages, so that no receipt waits behind it.
	maxSessionFills = 10_000
)

// socketClient speaks HTTP/1.1 alone, as a WebSocket's handshake must. It keeps no connection of its own.
var socketClient = &http.Client{Transport: &http.Transport{DisableCompression: true}}

// A session is a Client's one connection: a WebSocket to one validator, which takes the account's
// envelopes and gives back their receipts, and the account's proved fills and outcomes.
type session struct {
	conn    *Conn
	life    context.Context
	end     context.CancelCauseFunc // works even while it opens
	isTaken bool                    // by its reader; guarded by the tracker's lock
	opened  chan struct{}           // is closed once socket is set, or will never be
	ended   chan struct{}
	socket  *websocket.Conn

	largeBlock atomic.Uint64 // the height that it has refused to bring, if any

	mu        sync.Mutex
	lastTag   uint64
	awaited   []*request // those without an answer, oldest first
	unsent    []*request // the last of those
	isWriting bool
}

func (c *Client) newSession(conn *Conn) *session {
	s := &session{conn: conn, opened: make(chan struct{}), ended: make(chan struct{})}
	s.life, s.end = context.WithCancelCause(c.life)
	return s
}

// takeSession gives the reader its session with a validator. That is a new one, unless goBack has prepared it.
func (c *Client) takeSession(conn *Conn) *session {
	c.tickets.mu.Lock()
	defer c.tickets.mu.Unlock()
	s := c.session.Load()
	if s != nil && !s.isTaken && s.conn != conn { // The Client has moved on already.
		s.leave()
		close(s.opened)
		close(s.ended)
	}
	if s == nil || s.isTaken || s.conn != conn {
		s = c.newSession(conn)
		c.session.Store(s)
	}
	s.isTaken = true
	return s
}

func (s *session) leave() { s.end(nil) }

// followSession yields the account's outcomes at one validator from sub.From on, until it yields an error.
// Meanwhile its session carries the Client's envelopes, and brings its fills.
func (c *Client) followSession(conn *Conn, ctx context.Context, sub Subscription) iter.Seq2[*Outcomes, error] {
	return func(yield func(*Outcomes, error) bool) {
		for {
			read := c.readSession
			if last := c.session.Load(); last != nil && last.refuses(sub.From.Height) {
				read = c.readLargeBlock
			}
			for outcomes, err := range read(conn, ctx, sub) {
				if !yield(outcomes, err) || err != nil {
					return
				}
				sub.From = Cursor{Height: outcomes.Height + 1}
			}
		}
	}
}

func (s *session) refuses(height unit.Height) bool {
	return height != 0 && s.largeBlock.Load() == uint64(height)
}

// readLargeBlock yields one block, which it takes from the streams. Envelopes go by calls meanwhile.
func (c *Client) readLargeBlock(conn *Conn, ctx context.Context, sub Subscription) iter.Seq2[*Outcomes, error] {
	return func(yield func(*Outcomes, error) bool) {
		sub.Accounts, sub.Complete = []unit.Address{c.Account()}, true
		outcomes, err := firstOf(conn.Outcomes(ctx, sub))
		if err != nil {
			yield(nil, err)
			return
		}
		sub.Complete = false
		fills, err := firstOf(conn.Fills(ctx, sub))
		if err != nil {
			yield(nil, err)
			return
		}
		c.recentFills.add(fills)
		outcomes.fills = fills.Fills
		yield(outcomes, nil)
	}
}

func firstOf[B any](blocks iter.Seq2[*B, error]) (*B, error) {
	for b, err := range blocks {
		return b, err
	}
	return nil, errStreamEnded
}

// readSession opens a session, and yields its outcomes. It ends with no error before a block that is too large for it.
func (c *Client) readSession(conn *Conn, ctx context.Context, sub Subscription) iter.Seq2[*Outcomes, error] {
	return func(yield func(*Outcomes, error) bool) {
		s := c.takeSession(conn)
		defer close(s.ended)
		defer s.leave()
		defer context.AfterFunc(ctx, s.leave)()
		ctx := s.life
		url := fmt.Sprintf("%s/session?account=%v&from=%d&quiet_ms=%d&max_fills=%d",
			strings.TrimRight(conn.endpoint, "/"), c.Account(), sub.From.Height, c.config.Quiet.Milliseconds(), maxSessionFills)
		if err := s.open(ctx, url); err != nil {
			yield(nil, s.reasonFor(err))
			return
		}
		defer s.close()
		defer context.AfterFunc(ctx, s.close)()

		proofs := sessionProofs{conn: conn, account: c.Account(), nextBlock: sub.From.Height}
		for {
			settled, err := c.readUpdate(ctx, s, &proofs)
			for _, outcomes := range settled {
				if !yield(outcomes, nil) {
					return
				}
			}
			if s.refuses(proofs.nextBlock) {
				return
			}
			if err != nil {
				yield(nil, s.reasonFor(err))
				return
			}
		}
	}
}

// reasonFor does not blame a validator for the end of a session that goBack has replaced.
func (s *session) reasonFor(err error) error {
	if errors.Is(context.Cause(s.life), errPassedOver) && !errors.Is(err, ErrFork) {
		return errPassedOver
	}
	return err
}

// readUpdate takes the session's next message. It passes on the receipts and fills, and returns the outcomes.
func (c *Client) readUpdate(ctx context.Context, s *session, proofs *sessionProofs) ([]*Outcomes, error) {
	update, err := s.receive()
	if err != nil {
		return nil, err
	}
	if err := s.deliver(update.Receipts); err != nil {
		return nil, err
	}
	if len(update.Handovers) > 0 {
		// These only save a call. If they are forged, or follow one that is not known, checkBlocks finds out.
		_ = s.conn.verifier.learnFrom(update.Handovers)
	}
	blocks, err := proofs.checkBlocks(ctx, update.Blocks)
	if err != nil {
		return nil, err
	}
	for _, fills := range blocks {
		c.recentFills.add(fills)
	}
	settled, err := proofs.checkStatements(update.Statements)
	if err == nil && update.End != nil {
		err = asError(update.End)
		isOfNextBlock := len(proofs.unsettled) == 0 && update.End.KeptFrom == uint64(proofs.nextBlock)+1
		if refusal.CodeOf(err) == refusal.TooLarge && isOfNextBlock {
			s.largeBlock.Store(uint64(proofs.nextBlock))
		}
	}
	return settled, err
}

func (s *session) open(ctx context.Context, url string) error {
	defer close(s.opened)
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: socketClient})
	if err != nil {
		return err
	}
	socket.SetReadLimit(maxMessageBytes)
	s.socket = socket
	return nil
}

func (s *session) close() { _ = s.socket.CloseNow() }

var receiveBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (s *session) receive() (*halyardv1.SessionUpdate, error) {
	_, message, err := s.socket.Reader(context.Background()) // closing the socket ends it
	if err != nil {
		return nil, err
	}
	buffer := receiveBuffers.Get().(*bytes.Buffer)
	defer receiveBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(message); err != nil {
		return nil, err
	}
	update := new(halyardv1.SessionUpdate)
	if err := decode(buffer.Bytes(), update); err != nil {
		return nil, badProof("a session's update: %v", err)
	}
	return update, nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// sessionProofs checks what one session says of the chain. It does no I/O.
type sessionProofs struct {
	conn      *Conn
	account   unit.Address
	nextBlock unit.Height
	unsettled []*Fills // proved, and awaiting their statements
}

// checkBlocks checks that blocks are the next ones committed, and that their fills are in them.
func (p *sessionProofs) checkBlocks(ctx context.Context, claimed []*halyardv1.SessionBlock) ([]*Fills, error) {
	if len(claimed) == 0 {
		return nil, nil
	}
	if len(p.unsettled)+len(claimed) > maxBlocksAhead {
		return nil, badProof("over %d blocks came without their statements", maxBlocksAhead)
	}
	proofs := make([]*halyardv1.BlockProof, len(claimed))
	for i, b := range claimed {
		proofs[i] = b.GetProof()
	}
	blocks, err := p.conn.verifyRun(ctx, proofs, p.nextBlock)
	if err != nil {
		return nil, err
	}
	checked := make([]*Fills, len(blocks))
	for i, b := range blocks {
		checked[i], err = p.checkFills(b, claimed[i].Fills)
		if err != nil {
			return nil, err
		}
	}
	p.unsettled = append(p.unsettled, checked...)
	p.nextBlock += unit.Height(len(blocks))
	return checked, nil
}

func (p *sessionProofs) checkFills(b Block, leaves []*halyardv1.Leaf) (*Fills, error) {
	if err := checkRising(b.Height, leaves); err != nil {
		return nil, err
	}
	fills := &Fills{Block: b}
	for _, leaf := range leaves {
		fill, err := b.Fill(leaf)
		if err != nil {
			return nil, err
		}
		if fill.Maker.Account == p.account || fill.Taker.Account == p.account {
			fills.Fills = append(fills.Fills, fill)
		}
	}
	return fills, nil
}

// checkStatements checks the account's statement, or the proof that it has none, in each of
// the oldest unsettled blocks. With an error it returns those that came before.
func (p *sessionProofs) checkStatements(claimed []*halyardv1.SessionStatement) (settled []*Outcomes, err error) {
	if len(claimed) > len(p.unsettled) {
		return nil, badProof("statements came for a block that had not")
	}
	own := Subscription{Accounts: []unit.Address{p.account}, Complete: true}
	for i, statement := range claimed {
		b := p.unsettled[i]
		if err := checkRising(b.Height, statement.GetLeaves()); err != nil {
			return settled, err
		}
		outcomes, err := own.readOutcomes(b.Block, own.Accounts, slices.Values(statement.GetLeaves()))
		if err != nil {
			return settled, err
		}
		outcomes.fills = b.Fills
		settled = append(settled, outcomes)
	}
	p.unsettled = slices.Delete(p.unsettled, 0, len(claimed))
	return settled, nil
}

func checkRising(height unit.Height, leaves []*halyardv1.Leaf) error {
	for i := 1; i < len(leaves); i++ {
		if leaves[i].GetIndex() <= leaves[i-1].GetIndex() {
			return badProof("block %d: item %d came after item %d", height, leaves[i].GetIndex(), leaves[i-1].GetIndex())
		}
	}
	return nil
}

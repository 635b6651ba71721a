package api

// This file takes the requests of a stream or a session. One goroutine reads them, one admits them and one answers them,
// so that no cancel waits for a receipt, for an upstream's verdict, or for the client to read.

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

const (
	// A stream reads ahead of its verdicts by at most readAheadBytes, counting itemOverhead for each
	// message and envelope. Then it stops reading, and the sender feels the transport's flow control.
	itemOverhead   = 256
	readAheadBytes = maxSubmitBytes + (1+maxSubmitEnvelopes)*itemOverhead

	// lotEnvelopes is how many envelopes end a lot. The receipts of a lot wait for the whole of it.
	// Those that have given way are not counted, since few of them need a signature check.
	lotEnvelopes = 1024
)

// A submitter is a client that sends requests without waiting for their receipts, over a stream or a session.
type submitter struct {
	*meter
	receive     func() (*pb.SubmitRequest, error)
	reply       func([]*pb.SubmitResponse) error
	stopReading func() // makes receive fail
}

// A pipeline is one submitter's requests, between its three goroutines.
type pipeline struct {
	*exchange
	from submitter
	room *semaphore.Weighted

	unadmitted *mailbox[submission]
	admitted   *mailbox[func() []ruling] // lots
	refusals   refusalCredit

	isTurnedAway bool // is set before admitted is closed
}

// admitAll serves a submitter until it has sent its last request and had all its receipts, or fails.
func (x *exchange) admitAll(ctx context.Context, from submitter) error {
	p := &pipeline{
		exchange: x, from: from, room: semaphore.NewWeighted(readAheadBytes),
		unadmitted: newMailbox[submission](), admitted: newMailbox[func() []ruling](),
	}
	group, ctx := errgroup.WithContext(ctx)
	var panicked atomic.Pointer[error]
	for _, stage := range []func(context.Context) error{p.read, p.admitLots, p.answer} {
		group.Go(func() error {
			// A panic on these goroutines ends only the call, as net/http sees to for the call's own.
			err := contain.Panics(func() error { return stage(ctx) })
			if errors.Is(err, contain.ErrPanicked) {
				panicked.Store(&err)
				from.stopReading()
			}
			return err
		})
	}
	err := group.Wait()
	for _, await := range p.admitted.takeAll() { // which the client did not stay to hear of
		await()
	}
	// A reader that was stopped may have failed first.
	if bug := panicked.Load(); bug != nil {
		return *bug
	}
	if p.isTurnedAway {
		return gate.ErrCatchingUp
	}
	return err
}

func (p *pipeline) read(ctx context.Context) error {
	defer p.unadmitted.close()
	p.from.limitMessages(p.messageTimeout, p.from.stopReading)
	defer p.from.claim()
	for {
		request, err := p.from.receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s, err := newSubmission(request)
		if err != nil {
			return err
		}
		s.givesWayAt = time.Now().Add(p.maxBacklog)
		s.metered = p.from.claim() + itemOverhead
		if !p.from.hold(itemOverhead) { // or else empty messages would take memory that no budget counts
			return errBusy
		}
		if err := p.room.Acquire(ctx, s.weight); err != nil {
			return err
		}
		p.unadmitted.put(s)
	}
}

// admitLots gives the gate the requests in the order sent. Whatever arrives while one lot of signatures is being checked
// makes the next lot, so small messages batch as well as large ones. What has been read is admitted even if the reader fails.
func (p *pipeline) admitLots(ctx context.Context) error {
	defer p.admitted.close()
	grace := grace{maxBacklog: p.maxBacklog}
	for range p.unadmitted.news {
		for waiting := p.unadmitted.takeAll(); len(waiting) > 0; {
			wasCurrent := !p.gate.Closed()
			isCurrent := p.awaitCurrent(ctx)
			if isCurrent && !wasCurrent {
				grace.begin(time.Now())
			}
			mayHaveBacklog := p.patience.mayHaveBacklog(time.Now())
			if !isCurrent && !mayHaveBacklog || p.isLeaving() {
				p.turnAway(ctx, waiting)
				return nil
			}
			count := grace.nextLot(waiting, time.Now())
			p.admitted.put(p.admit(ctx, waiting[:count]...))
			waiting = waiting[count:]
			// A pause would hold up the cancels of a validator that has just started, whose orders are all refused.
			if pause := p.refusals.takePause(); pause > 0 && !mayHaveBacklog {
				_ = watch.Sleep(ctx, min(pause, p.maxPause)) // if the reader has failed, what it read is still admitted
			}
		}
	}
	return nil
}

// turnAway ends the stream, so that the client moves and sends all that is unanswered again. The cancels are taken all the same.
// An observer can take seconds to pass a lot on, so they go together, and so do those that come meanwhile.
func (p *pipeline) turnAway(ctx context.Context, waiting []submission) {
	p.gate.AdmitCancels(ctx, arrivalsOf(append(waiting, p.unadmitted.takeAll()...)))
	p.gate.AdmitCancels(ctx, arrivalsOf(p.unadmitted.takeAll()))
	p.isTurnedAway = true
}

// answer sends each ruling's receipts once its refusals are sure, and its cancels assured.
func (p *pipeline) answer(ctx context.Context) error {
	owed := owedReceipts{exchange: p.exchange}
	var unassured unassuredReceipts
	takeDue := func() []ruling {
		final := owed.takeFinal(ctx)
		for _, r := range final {
			p.from.release(r.metered)
		}
		return unassured.add(ctx, final)
	}
	for lots := p.admitted.news; lots != nil || owed.confirmed != nil || unassured.ready != nil; {
		var due []ruling
		select {
		case unconfirmed := <-owed.confirmed:
			owed.review(unconfirmed)
			due = takeDue()
		case <-unassured.ready:
			due = unassured.takeFirst(ctx)
		case _, isOpen := <-lots:
			p.collect(&owed)
			if isOpen {
				due = takeDue()
				break
			}
			lots = nil
			if p.isTurnedAway {
				owed.giveUp()
				_ = p.sendReceipts(append(takeDue(), unassured.giveUp(ctx)...)) // the stream ends with catching_up either way
				p.from.stopReading()
				return gate.ErrCatchingUp
			}
			due = takeDue()
		}
		if err := p.sendReceipts(due); err != nil {
			return err
		}
	}
	return nil
}

// collect waits for the rulings on the lots that have been admitted, and lets the reader go on.
func (p *pipeline) collect(owed *owedReceipts) {
	for _, await := range p.admitted.takeAll() {
		for _, r := range await() {
			p.refusals.count(r.verdicts)
			p.room.Release(r.weight)
			owed.add(r)
		}
	}
}

func (p *pipeline) sendReceipts(rulings []ruling) error {
	if len(rulings) == 0 {
		return nil
	}
	responses := make([]*pb.SubmitResponse, len(rulings))
	for i, r := range rulings {
		responses[i] = r.response()
	}
	return p.from.reply(responses)
}

// A mailbox takes items from one goroutine to another. Unlike a channel with room for as many, it costs little while it is empty.
type mailbox[T any] struct {
	news chan struct{} // has a token after each put, and is closed after the last

	mu    sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{news: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(item T) {
	m.mu.Lock()
	m.items = append(m.items, item)
	m.mu.Unlock()
	select {
	case m.news <- struct{}{}:
	default:
	}
}

func (m *mailbox[T]) takeAll() []T {
	m.mu.Lock()
	defer m.mu.Unlock()
	items := m.items
	m.items = nil
	return items
}

func (m *mailbox[T]) close() { close(m.news) }

package play

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxQueued bounds the requests that wait for a validator which is not reading.
	// Further ones are dropped, and so count as not accepted.
	maxQueued = 1 << 16
	// maxInFlight bounds the submissions that await their receipts. While it is
	// reached, requests gather in the queue and go in larger submissions.
	maxInFlight = 4096
	// maxSubmission envelopes of the largest size fit the API's limit of 4 MiB.
	maxSubmission  = 250
	maxAnswerBytes = 64 << 20
	// maxUnreadBytes bounds what one of a late player's thousands of subscriptions can pile up.
	maxUnreadBytes = 1 << 20
)

// lineKey says who shares a line. A flooder shares with nobody.
type lineKey struct {
	region    int
	validator unit.Validator
	flooder   int
}

// A line is one HTTP/2 connection to one validator. At its first failure it is down
// for good, and the next account that needs it opens another.
type line struct {
	lineKey
	api  halyardv1connect.ExchangeClient
	ctx  context.Context
	fail context.CancelCauseFunc
	wake chan struct{}

	flying   sync.Mutex            // guards the next two
	inFlight map[uint64][]*request // by tag
	answers  uint64

	// Guarded by Player.mu.
	queue         []queued
	spare         []queued               // the backups of orders, which give way to all else
	subscriptions [feeds][]*subscription // oldest first
	visits        [feeds][]*subscription // those of visitors
	subscribed    int                    // how many it has ever had
}

// A queued is a request that waits on a line.
type queued struct {
	*request
	isBackup bool
}

func (l *line) down() bool { return l.ctx.Err() != nil }

// connect puts a on lines to the given validators.
func (p *Player) connect(a *account, validators []int, now time.Time) {
	a.lines, a.heard = a.lines[:0], now
	for _, v := range validators {
		a.lines = append(a.lines, p.lineTo(a, v))
	}
	for feed := range a.places {
		a.places[feed].subscription = nil
		p.hasMoved[feed] = true
	}
}

// lineTo is the line by which a reaches a validator. It opens one if it must.
func (p *Player) lineTo(a *account, validator int) *line {
	key := lineKey{region: a.region, validator: unit.Validator(validator)}
	if a.Role == workload.Flooder {
		key.flooder = a.Number
	}
	if l := p.lines[key]; l == nil || l.down() {
		p.lines[key] = p.openLine(key)
	}
	return p.lines[key]
}

func (p *Player) openLine(key lineKey) *line {
	l := &line{lineKey: key, wake: make(chan struct{}, 1), inFlight: map[uint64][]*request{}}
	l.ctx, l.fail = context.WithCancelCause(p.ctx)
	transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, DialContext: l.dial}
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: maxUnreadBytes}
	transport.Protocols.SetUnencryptedHTTP2(true)
	l.api = halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, p.Endpoint(key.region, int(key.validator)),
		connect.WithReadMaxBytes(maxAnswerBytes), connect.WithAcceptCompression("gzip", nil, nil))
	p.workers.Go(func() { p.serve(l) })
	return l
}

// dial ties a socket's life to the line's, so that no call can outlast the line.
func (l *line) dial(_ context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(l.ctx, network, address)
	if err == nil {
		context.AfterFunc(l.ctx, func() { conn.Close() })
	}
	return conn, err
}

// enqueue needs Player.mu.
//
// An account that keeps failing over keeps coming back to the same lines. A request that still waits on one
// is not queued again, since its own copies would fill the queue, and new requests would never be sent at all.
func (l *line) enqueue(r *request, isBackup bool) {
	queue := &l.queue
	if isBackup && !r.endsOrders {
		queue = &l.spare
	}
	if len(*queue) < maxQueued && !slices.Contains(r.queuedOn, l) {
		*queue = append(*queue, queued{r, isBackup})
		r.queuedOn = append(r.queuedOn, l)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

type submitStream = connect.BidiStreamForClient[halyardv1.SubmitRequest, halyardv1.SubmitResponse]

// serve submits the line's queue over one stream, without waiting for receipts.
func (p *Player) serve(l *line) {
	stream := l.api.SubmitStream(l.ctx)
	defer stream.CloseRequest()
	room := make(chan struct{}, maxInFlight)
	err := stream.Send(nil) // only opens the stream
	p.workers.Go(func() { l.fail(p.receive(l, stream, room)) })
	for tag := uint64(0); err == nil; {
		waiting := p.dequeue(l)
		if waiting == nil {
			return
		}
		for _, batch := range sortIntoSubmissions(waiting) {
			select {
			case room <- struct{}{}:
			case <-l.ctx.Done():
				return
			}
			tag++
			submission := &halyardv1.SubmitRequest{Tag: tag, Backup: batch[0].isBackup}
			requests := make([]*request, len(batch))
			for i, e := range batch {
				requests[i] = e.request
				submission.Envelopes = append(submission.Envelopes, e.raw)
			}
			l.noteInFlight(tag, requests)
			err = cmp.Or(err, stream.Send(submission))
		}
		if len(waiting) < maxSubmission { // A pause after a full one would cap the line's rate, and a late lab would never catch up.
			time.Sleep(p.submissionGap())
		}
	}
	l.fail(fmt.Errorf("submit: %w", err))
}

// sortIntoSubmissions keeps orders apart from cancels, whose receipts take long, and from backups. The orders go first,
// so that no cancel overtakes its own.
func sortIntoSubmissions(waiting []queued) [][]queued {
	var orders, backups, cancels, retries []queued
	for _, e := range waiting {
		switch {
		case e.endsOrders && e.isBackup:
			retries = append(retries, e)
		case e.endsOrders:
			cancels = append(cancels, e)
		case e.isBackup:
			backups = append(backups, e)
		default:
			orders = append(orders, e)
		}
	}
	return slices.DeleteFunc([][]queued{orders, backups, retries, cancels}, func(batch []queued) bool { return len(batch) == 0 })
}

// submissionGap is the pause between two submissions on a line. A submission every millisecond to
// each of 60 validators costs more than the signatures in them. So while the lab is behind its
// schedule, it saves that time by sending fewer and larger submissions.
func (p *Player) submissionGap() time.Duration {
	const longestGap = 20 * time.Millisecond
	lateness := time.Duration(p.lateness.Load())
	return min(max(pace, lateness/10), longestGap)
}

func (p *Player) receive(l *line, stream *submitStream, room <-chan struct{}) error {
	for {
		answer, err := stream.Receive()
		if err != nil {
			return fmt.Errorf("receipts: %w", err)
		}
		if err := p.takeReceipts(l, answer); err != nil {
			p.Record.Add(&record.Forgery{At: now(), Validator: l.validator, Detail: err.Error()})
			return err
		}
		<-room
	}
}

// dequeue waits for the next submission's requests. It returns nil once l is down.
func (p *Player) dequeue(l *line) (batch []queued) {
	for {
		p.locked(func() {
			n := min(len(l.queue), maxSubmission)
			spare := min(len(l.spare), maxSubmission-n)
			batch, l.queue, l.spare = slices.Concat(l.queue[:n], l.spare[:spare]), l.queue[n:], l.spare[spare:]
			for _, r := range batch {
				r.queuedOn = slices.DeleteFunc(r.queuedOn, func(other *line) bool { return other == l })
			}
		})
		if len(batch) > 0 {
			return batch
		}
		select {
		case <-l.wake:
		case <-l.ctx.Done():
			return nil
		}
	}
}

func (l *line) noteInFlight(tag uint64, requests []*request) {
	l.flying.Lock()
	defer l.flying.Unlock()
	l.inFlight[tag] = requests
}

// takeInFlight removes the submission that an answer with that tag is to. A node that gives no tags answers in order.
func (l *line) takeInFlight(tag uint64) []*request {
	l.flying.Lock()
	defer l.flying.Unlock()
	l.answers++
	tag = cmp.Or(tag, l.answers)
	defer delete(l.inFlight, tag)
	return l.inFlight[tag]
}

func (p *Player) takeReceipts(l *line, answer *halyardv1.SubmitResponse) error {
	receipts := answer.Receipts
	batch := l.takeInFlight(answer.Tag)
	if len(batch) == 0 || len(receipts) != len(batch) {
		return fmt.Errorf("%d receipts for %d envelopes", len(receipts), len(batch))
	}
	entry := &record.Receipts{At: now(), Validator: l.validator, Items: make([]record.Receipt, len(batch))}
	for i, r := range batch {
		entry.Items[i].Request = r.number
		if !receipts[i].GetReceived() {
			entry.Items[i].Refusal = codeOf(receipts[i].GetRefusal())
		}
	}
	p.locked(func() {
		clock := time.Now()
		for i, item := range entry.Items {
			p.noteAnswer(batch[i], item, clock)
			if isRefusal(item) {
				p.refuse(batch[i], item.Refusal)
				if a := batch[i].account; item.Refusal.Retryable() && a.lines[0] == l && a.hasMoved() {
					a.route.Trouble(p.placeOf(a), clock)
				}
			} else {
				batch[i].receivedOn = l
			}
		}
	})
	p.Record.Add(entry)
	if answer.Slow {
		p.locked(func() { p.leaveSlow(l, batch, entry.Items) })
	}
	return nil
}

// isRefusal is false for the code replayed, which says that the validator has the request already.
func isRefusal(r record.Receipt) bool {
	return r.Refusal != refusal.None && r.Refusal != refusal.Replayed
}

// codeOf is a refusal's code. It is never None, whatever the validator sent.
func codeOf(r *halyardv1.Refusal) refusal.Code {
	if code, _ := refusal.Parse(r.GetCode()); code != refusal.None {
		return code
	}
	return refusal.BadRequest
}

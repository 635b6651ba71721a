package hlapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on one socket. Beyond a rate, it is not read for a while. Beyond any other, a request is refused.
const (
	maxPosts = 1024 // actions that wait for a block
	// maxQuestions bounds the queries that are being answered. Others wait for their turn.
	maxQuestions = 32
	// questionBytes is charged for each query that waits, beside its length. It is about the stack of its goroutine.
	questionBytes = 8 << 10
	// chatRate is of messages a second, but for actions that the gate takes:
	// those have their account's limit.
	chatRate  = 100
	chatBurst = 2 * maxSocketTopics
	// shedRate takes the place of chatRate for actions that the validator has no room for.
	// It is far higher, since a maker's cancels come behind those on the same socket.
	shedRate = 5000
)

// maxIDBytes bounds a post's id, which is held outside any budget until its block comes.
const maxIDBytes = 128

var (
	errTooManySockets = refusal.Errorf(refusal.Overloaded, "this validator holds all the sockets that it can; try another")
	errTooManyAsked   = refusal.Errorf(refusal.Overloaded, "too many of this socket's queries and subscriptions wait for an answer; ask again later")
	errSlowReader     = refusal.Errorf(refusal.Overloaded, "this socket reads too slowly")
	errIdle           = refusal.Errorf(refusal.BadRequest, "this socket has been silent too long; send pings")
)

// A socket is one WebSocket client. One goroutine reads, and one writes.
// The reader never waits for a quorum or a block, since the next message may be a cancel.
type socket struct {
	*Server
	early      earliness
	conn       *websocket.Conn
	cork       *api.Cork
	outbox     *outbox
	life       context.Context
	end        context.CancelCauseFunc
	chat       *rate.Limiter
	shed       *rate.Limiter
	posts      *semaphore.Weighted
	unanswered atomic.Int64 // the posted actions that wait for their answers, and keep it from being idle
	work       sync.WaitGroup
	handling   sync.Mutex // is held by the reader while it handles a message
	lastWords  lastWords
	// endSoon starts the one timer that a refused subscription sets.
	endSoon sync.Once
	// retrying starts retryGaps.
	retrying sync.Once
	// relaying counts the orderRelays, which end only when the socket leaves their topics.
	relaying sync.WaitGroup

	questions *semaphore.Weighted
	// waiting is charged for the queries and subscriptions that have no answer yet. No letter is put in it.
	waiting *outbox
	// changedSinceAction says that a subscription has come since the last action. It belongs to the reader.
	changedSinceAction bool
	confirmed          confirmation // belongs to answerChanges

	subscriptions, newTopics api.Share // of its address

	// These belong to the feed's lock.
	topics  map[topic]struct{}
	served  uint64                       // the last of the feed's rounds that brought it a message
	changes []*change                    // those that have no answer yet, oldest first
	held    map[topic][]letter           // the events of topics that it has joined ahead of their acknowledgement
	relays  map[topic]context.CancelFunc // see l4book.go
	gapped  []topic                      // see refused.go
}

func (s *Server) upgrade(early earliness) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.sockets.TryAcquire(1) {
			http.Error(w, errTooManySockets.Error(), http.StatusServiceUnavailable)
			return
		}
		defer s.sockets.Release(1)
		defer api.OweAnswer(r.Context())()
		k := &socket{
			Server: s, early: early, cork: api.NewCork(w, s.times.stall), outbox: newOutbox(s.queued.ShareOf(r.Context())),
			subscriptions: s.feed.places.ShareOf(r.Context()), newTopics: s.feed.topicPlaces.ShareOf(r.Context()),
			chat: rate.NewLimiter(chatRate, chatBurst), shed: rate.NewLimiter(shedRate, shedRate),
			posts: semaphore.NewWeighted(maxPosts), questions: semaphore.NewWeighted(maxQuestions), topics: map[topic]struct{}{},
			waiting: newOutbox(s.queued.ShareOf(r.Context())), held: map[topic][]letter{}, relays: map[topic]context.CancelFunc{},
		}
		// Any origin may connect: authority lies in signatures, never in cookies.
		conn, err := websocket.Accept(k.cork, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
		if err != nil {
			return // Accept has answered
		}
		k.conn = conn
		k.serve(r.Context())
	})
}

func (k *socket) serve(ctx context.Context) {
	ctx, k.end = context.WithCancelCause(ctx)
	k.life = ctx
	defer context.AfterFunc(k.stopped, func() { k.end(context.Canceled) })()
	k.conn.SetReadLimit(maxRequestBytes)
	k.work.Go(k.contained(func() { k.end(k.read(ctx)) }))
	k.contained(func() { k.end(k.write(ctx)) })()
	k.sayLastWords()
	k.outbox.close()
	if e, ok := errors.AsType[*refusal.Error](context.Cause(ctx)); ok {
		const maxReason = 123 // that a close frame can carry
		_ = k.conn.Close(websocket.StatusTryAgainLater, e.Error()[:min(len(e.Error()), maxReason)])
	}
	_ = k.conn.CloseNow() // and so the reader ends
	k.work.Wait()
	k.feed.leave(k)
	k.relaying.Wait()
	k.waiting.close()
}

// contained has a panic end only this socket, as net/http has one end only its
// call. Otherwise one message could stop every validator that it was sent to.
func (k *socket) contained(work func()) func() {
	return func() {
		err := contain.Panics(func() error {
			work()
			return nil
		})
		if err != nil {
			k.Logger.Error("serving a socket", "err", err)
			k.end(context.Canceled)
		}
	}
}

// queue adds a message for the writer's next turn.
func (k *socket) queue(l letter) {
	if !k.outbox.put(l) {
		k.lastWords.keep(l)
		k.end(errSlowReader)
	}
}

func (k *socket) send(text []byte) {
	k.queue(letter{text: text})
	signal(k.outbox.ready)
}

// dismiss ends the socket once all that is queued has been written.
func (k *socket) dismiss(why error) {
	k.queue(letter{farewell: why})
	signal(k.outbox.ready)
}

func (k *socket) write(ctx context.Context) error {
	idle := time.NewTimer(k.times.idle)
	defer idle.Stop()
	for {
		select {
		case <-k.outbox.ready:
		case <-idle.C:
			if k.unanswered.Load() == 0 {
				return errIdle
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		letters := k.outbox.take()
		k.cork.Gather()
		err := cmp.Or(k.writeAll(ctx, letters), k.cork.Release())
		k.outbox.release(letters)
		if err != nil {
			return err
		}
		idle.Reset(k.times.idle)
	}
}

func (k *socket) writeAll(ctx context.Context, letters []letter) error {
	newest := newestStates(letters)
	defer func() { k.lastWords.keep(letters...) }()
	for ; len(letters) > 0; letters = letters[1:] {
		l := letters[0]
		if err := ctx.Err(); err != nil {
			return err
		}
		if l.state != nil && cmp.Or(newest[l.state.topic], l.state) != l.state {
			continue
		}
		if l.farewell != nil {
			return l.farewell
		}
		// A state is judged again at the last moment, since the node may have been paused, or the reader slow.
		if l.state != nil && k.feed.hasGrownOld(l.state) {
			k.feed.showAgain(l.state.topic)
			continue
		}
		if err := k.writeLetter(l); err != nil {
			return err
		}
	}
	return nil
}

// newestStates finds the last letter of each topic whose older ones are of no use. It is nil for a socket that keeps up.
func newestStates(letters []letter) (newest map[topic]*shownState) {
	var first unit.Height
	isBehind := false
	for _, l := range letters {
		if l.state == nil || !channels[l.state.topic.kind].onlyNewest {
			continue
		}
		first = cmp.Or(first, l.state.height)
		if !isBehind && l.state.height != first {
			isBehind, newest = true, map[topic]*shownState{}
		}
		if isBehind {
			newest[l.state.topic] = l.state
		}
	}
	return newest
}

func (k *socket) writeLetter(l letter) error {
	ctx := context.Background() // the cork has the deadline
	if l.write == nil {
		return k.conn.Write(ctx, websocket.MessageText, l.text)
	}
	w, err := k.conn.Writer(ctx, websocket.MessageText)
	if err != nil {
		return err
	}
	if err := l.write(w); err != nil {
		return err
	}
	return w.Close()
}

func (k *socket) read(ctx context.Context) error {
	for {
		_, text, err := k.conn.Read(context.Background()) // to end this would be to drop the close frame
		if err != nil {
			return err
		}
		if limit := k.handle(ctx, text); limit != nil {
			if err := limit.Wait(ctx); err != nil {
				return err
			}
		}
	}
}

// A command is a message from a client.
type command struct {
	Method       string          `json:"method"`
	Subscription json.RawMessage `json:"subscription"`
	ID           json.RawMessage `json:"id"`
	Request      struct {
		Type    string          `json:"type"`
		Payload json.RawMessage `json:"payload"`
	} `json:"request"`
}

// handle returns the limit that the message counts against, or nil for an action that the gate took.
func (k *socket) handle(ctx context.Context, text []byte) *rate.Limiter {
	k.handling.Lock()
	defer k.handling.Unlock()
	var c command
	switch err := decode(text, &c); {
	case ctx.Err() != nil: // It could not be answered.
	case err != nil:
		k.complain(k.failureOf(err).Response, nil)
	case c.Method == "ping":
		k.send([]byte(`{"channel":"pong"}`))
	case c.Method == "subscribe" || c.Method == "unsubscribe":
		k.requestChange(ctx, &c)
	case c.Method != "post":
		k.complain("bad_request: the methods are subscribe, unsubscribe, post and ping", nil)
	case len(c.ID) > maxIDBytes:
		k.complain("bad_request: a post's id is too long", nil)
	case c.Request.Type == "action":
		return k.postAction(ctx, &c)
	case c.Request.Type == "info":
		k.postInfo(ctx, &c)
	default:
		k.answer(c.ID, "error", "bad_request: a post is of type action or info")
	}
	return k.chat
}

// complain quotes the subscription at fault, by which nktkas finds the call to fail.
func (k *socket) complain(text string, subscription json.RawMessage) {
	k.send(message("error", text+string(subscription)))
}

// postAction admits on the reader's goroutine, so that actions enter the gossip in the order sent.
// It waits neither for room nor for an observer's upstream, since the next message may be a cancel.
// It returns what handle does.
func (k *socket) postAction(ctx context.Context, c *command) *rate.Limiter {
	k.overtakeChanges()
	hasRoom := k.posts.TryAcquire(1)
	var noRoom error
	if !hasRoom {
		noRoom = errTooManyWaiting
	}
	await, refused := k.act(ctx, c.Request.Payload, k.early, noRoom)
	id := c.ID
	answer := func() {
		if reply, err := await(); err != nil {
			k.answer(id, "action", k.failureOf(err)) // both clients take any other shape for a success
		} else {
			k.answer(id, "action", reply)
		}
	}
	if hasRoom {
		k.unanswered.Add(1)
		k.work.Go(k.contained(func() {
			defer k.posts.Release(1)
			defer k.unanswered.Add(-1)
			answer()
		}))
	} else {
		answer()
	}

	switch {
	case refused == nil:
		return nil
	case refusal.CodeOf(refused).Retryable():
		return k.shed
	}
	return k.chat
}

// postInfo answers on another goroutine, since a query may wait for a quorum or a block.
func (k *socket) postInfo(ctx context.Context, c *command) {
	id, payload := c.ID, c.Request.Payload
	weight := int64(len(payload)) + questionBytes
	if !k.waiting.charge(weight) {
		k.answer(id, "error", k.failureOf(errTooManyAsked).Response)
		return
	}
	k.work.Go(k.contained(func() {
		defer k.waiting.refund(weight)
		ctx, release := k.Port.Lease(ctx)
		defer release() // by when the outbox has the answer
		if reply, err := k.askInTurn(ctx, payload); err != nil {
			k.answer(id, "error", k.failureOf(err).Response)
		} else {
			k.answer(id, "info", reply)
		}
	}))
}

func (k *socket) askInTurn(ctx context.Context, payload json.RawMessage) (object, error) {
	patience, cancel := context.WithTimeout(ctx, k.times.answer)
	defer cancel()
	if k.questions.Acquire(patience, 1) != nil {
		return nil, errTooManyAsked
	}
	defer k.questions.Release(1)
	var q query
	if err := decode(payload, &q); err != nil {
		return nil, err
	}
	reply, err := k.ask(ctx, &q)
	return object{"type": q.Type, "data": reply}, err
}

func (k *socket) answer(id json.RawMessage, kind string, payload any) {
	type response struct {
		Type    string `json:"type"`
		Payload any    `json:"payload"`
	}
	text := message("post", struct {
		ID       json.RawMessage `json:"id"`
		Response response        `json:"response"`
	}{id, response{kind, payload}})
	k.queue(letter{text: text, answersAction: kind == "action"})
	signal(k.outbox.ready)
}

func message(channel string, data any) []byte {
	return slices.Concat([]byte(`{"channel":"`+channel+`","data":`), encode(data), []byte("}"))
}

package hlapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on subscriptions. A topic costs its encoding, and a subscription only its bytes.
const (
	maxSocketTopics  = 1000
	maxSocketUsers   = 10
	maxTopics        = 1 << 16
	maxSubscriptions = 1 << 17
)

// accountsBudget bounds the time that one block spends on valuing accounts, whose cost their owners choose.
const accountsBudget = 25 * time.Millisecond

var (
	errSocketFull = refusal.Errorf(refusal.BadRequest, "a socket may have %d subscriptions, for %d users", maxSocketTopics, maxSocketUsers)
	errFeedFull   = refusal.Errorf(refusal.Overloaded, "this validator holds all the subscriptions that it can, in all or for one address; try another")
	errFeedBroken = refusal.Errorf(refusal.CatchingUp, "this validator cannot keep the feed whole; subscribe at another")
)

// feed gives each block to the subscribers. A topic's message is encoded once.
//
// The clients have no cursors, so a subscriber gets every block since it joined
// or loses its socket, after which it subscribes again and gets a snapshot.
type feed struct {
	*Server
	wake chan struct{}
	// Each subscription takes one of places. One that starts an audience also takes one of
	// topicPlaces, until the audience ends: those who join a topic later cost no more encoding.
	places, topicPlaces *api.Bound
	sharedBytes         *semaphore.Weighted // of letters that go to several sockets

	statesBudget time.Duration  // for accounts' states in each block, with their encoding
	overflow     chan *audience // those that were left over: see overflow.go
	snapshots    *api.Turns     // of l4Book, while they are being written

	mu        sync.Mutex
	audiences map[topic]*audience
	// Each audience is also in one of these; see listFor.
	ofAccounts, others audienceList
	subscriptions      int
	height             unit.Height // the last block taken up, if there are subscriptions
	rounds             uint64      // of queueAll
}

// An audience is the subscribers of one topic.
type audience struct {
	topic   topic
	channel *channel
	place   int                     // in its audienceList
	founder api.Share               // of the address that holds its place among the topics
	members map[*socket]unit.Height // each gets the blocks after its height
	repeat  bool                    // someone has joined, or has missed a state, since the last block

	isPutOff atomic.Bool // its state is in the overflow, whose goroutine then owns slot

	// These belong to the feed's goroutine.
	slot unit.Time     // the span of its channel's pace in which it last heard
	gist []block.Level // of the state that it last heard, or nil
}

func newFeed(s *Server) *feed {
	return &feed{
		Server: s, wake: make(chan struct{}, 1), audiences: map[topic]*audience{},
		places: api.NewBound(maxSubscriptions), topicPlaces: api.NewBound(maxTopics), sharedBytes: semaphore.NewWeighted(maxSharedBytes),
		overflow: make(chan *audience, maxTopics), snapshots: api.NewTurns(int64(cores.Count())),
	}
}

// subscribe sends the acknowledgement, then a snapshot, then all that follows it.
// Only this topic's messages wait for the snapshot, so the socket's prices do not grow old behind it.
func (f *feed) subscribe(ctx context.Context, k *socket, asked *change) error {
	t := asked.topic
	c := channels[t.kind]
	confirmed, err := k.confirmSince(ctx, asked.arrived)
	if err != nil {
		return err
	}
	answer, release := f.Port.Lease(ctx)
	defer release() // by when the outbox has the first message
	state, shown, err := f.prepare(answer, t, confirmed)
	if err != nil {
		return err
	}
	upTo, isRepeat, err := f.joinAndHold(k, asked)
	if err != nil {
		return err
	}
	if isRepeat {
		f.mu.Lock()
		defer f.mu.Unlock()
		k.acknowledge(asked)
		return nil
	}
	var gap error // It costs the subscriber its snapshot, and not what follows.
	if c.backlog != nil {
		state, err = f.backlog(answer, t, upTo)
		if isGap(err) {
			state, gap = nil, err
		} else if err != nil {
			return err
		}
	}
	var first []letter
	if state != nil {
		first = append(first, letter{text: state, state: shown})
	}
	if t.kind == l4Book {
		snapshot, err := k.relayOrders(ctx, t)
		if err != nil {
			return err
		}
		first = append(first, snapshot)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if gap != nil {
		k.refuseChange(asked, gap)
	} else {
		k.forgetGap(t)
	}
	k.acknowledge(asked)
	for _, l := range append(first, k.takeHeld(t)...) {
		k.queue(l)
	}
	signal(k.outbox.ready)
	return nil
}

// joinAndHold has the topic's messages held for the socket, unless it is already sent them.
// It returns the height after which they begin.
func (f *feed) joinAndHold(k *socket, asked *change) (after unit.Height, isRepeat bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if asked.noRoom != nil {
		return 0, false, asked.noRoom
	}
	t := asked.topic
	if _, joined := k.topics[t]; !joined {
		if err := f.join(k, t); err != nil {
			return 0, false, err
		}
		k.held[t] = nil
	}
	_, isHeld := k.held[t]
	return f.audiences[t].members[k], !isHeld, nil
}

// prepare refuses a subscription if this validator's book is behind.
// It returns the message with the topic's state, if it has one, as of the confirmed height or later.
func (f *feed) prepare(ctx context.Context, t topic, height unit.Height) (state []byte, _ *shownState, _ error) {
	c := channels[t.kind]
	if c.state != nil {
		if err := f.Port.AwaitBook(ctx, height); err != nil {
			return nil, nil, err
		}
		height = max(height, min(f.Archive.Height(), f.Archive.BookHeight()))
	}
	p, err := f.now()
	if err = cmp.Or(err, f.checkBook()); err != nil {
		return nil, nil, err
	}
	if c.checkHistory != nil {
		return nil, nil, f.Port.Query(ctx, func(ctx context.Context) error { return c.checkHistory(f.presenter, ctx, p, t) })
	}
	if c.state == nil {
		return nil, nil, nil
	}
	confirmed, err := f.Archive.Block(height)
	if err != nil {
		return nil, nil, gate.ErrCatchingUp
	}
	state, err = f.Port.Answer(ctx, func(context.Context) ([]byte, error) { return c.messageOf(c.state(f.presenter, p, t)) })
	return state, &shownState{t, height, confirmed.Time}, err
}

// backlog is the snapshot of a channel of events: the latest up to a height.
func (f *feed) backlog(ctx context.Context, t topic, upTo unit.Height) ([]byte, error) {
	patience, cancel := context.WithTimeout(ctx, f.times.trail)
	defer cancel()
	if f.History.Await(patience, upTo) != nil {
		return nil, errNoHistory
	}
	c := channels[t.kind]
	return f.Port.Answer(ctx, func(ctx context.Context) ([]byte, error) { return c.messageOf(c.backlog(f.presenter, ctx, t, upTo)) })
}

// messageOf is nil if there is nothing to say.
func (c *channel) messageOf(data any, err error) ([]byte, error) {
	if data == nil || err != nil {
		return nil, err
	}
	return message(c.name, data), nil
}

func (f *feed) join(k *socket, t topic) error {
	users := map[unit.Address]bool{{}: true, t.user: true}
	for held := range k.topics {
		users[held.user] = true
	}
	if len(k.topics) == maxSocketTopics || len(users) > 1+maxSocketUsers {
		return errSocketFull
	}
	if !k.subscriptions.TryAcquire(1) {
		return errFeedFull
	}
	a := f.audiences[t]
	if a == nil {
		if !k.newTopics.TryAcquire(1) {
			k.subscriptions.Release(1)
			return errFeedFull
		}
		a = &audience{topic: t, channel: channels[t.kind], founder: k.newTopics, members: map[*socket]unit.Height{}}
		f.audiences[t] = a
		f.listFor(a).add(a)
	}
	if f.subscriptions++; f.subscriptions == 1 {
		// The subscriber may yet read the book as it is now, so it is owed all that the book has still to follow.
		f.height = max(f.height, min(f.Archive.Height(), f.Archive.BookHeight()))
		signal(f.wake)
	}
	a.members[k], a.repeat, k.topics[t] = f.height, true, struct{}{}
	return nil
}

func (f *feed) leave(k *socket) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for t := range k.topics {
		f.part(k, t)
	}
}

func (f *feed) part(k *socket, t topic) {
	if _, ok := k.topics[t]; !ok {
		return
	}
	a := f.audiences[t]
	if stop := k.relays[t]; stop != nil {
		stop()
		delete(k.relays, t)
	}
	k.takeHeld(t)
	delete(k.topics, t)
	delete(a.members, k)
	k.subscriptions.Release(1)
	f.subscriptions--
	if len(a.members) == 0 {
		a.founder.Release(1)
		delete(f.audiences, t)
		f.listFor(a).remove(a)
	}
}

func (f *feed) run(ctx context.Context) {
	for ctx.Err() == nil {
		f.mu.Lock()
		height, wanted := f.height+1, f.subscriptions > 0
		f.mu.Unlock()
		if wanted {
			f.followOrEvict(ctx, height)
			continue
		}
		select {
		case <-f.wake:
		case <-ctx.Done():
		}
	}
}

// followOrEvict is follow, but a panic ends only the sockets that are owed the block.
func (f *feed) followOrEvict(ctx context.Context, height unit.Height) {
	err := contain.Panics(func() error {
		f.follow(ctx, height)
		return nil
	})
	if err == nil {
		return
	}
	f.Logger.Error("feeding a block to the sockets", "height", height, "err", err)
	f.mu.Lock()
	f.height = max(f.height, height)
	f.mu.Unlock()
	f.evictAll(height)
}

func (f *feed) evictAll(height unit.Height) {
	f.mu.Lock()
	audiences := slices.Concat(f.ofAccounts.all, f.others.all)
	f.mu.Unlock()
	f.evict(height, errFeedBroken, audiences...)
}

// follow serves one block, or ends the sockets that would have a gap or old news.
func (f *feed) follow(ctx context.Context, height unit.Height) {
	ctx, cancel := context.WithTimeout(ctx, f.times.silence)
	defer cancel()
	err := f.Archive.AwaitBook(ctx, height)
	record, missing := f.Archive.Block(height)
	others, isWanted := f.takeUp(height, err == nil)
	if !isWanted {
		return
	}
	if err != nil || missing != nil || time.Since(record.Time.Clock()) > f.times.silence {
		f.evictAll(height)
		return
	}
	// Accounts' own events leave first, so that no fill waits for the book to be read or for the crowd's prices.
	happened := sync.OnceValues(func() (*happenings, error) { return f.happeningsOf(ctx, height) })
	failures := map[*audience]error{}
	f.serve(f.concernedBy(record, happened), record, happened, failures)
	f.serve(others, record, happened, failures)
	for a, why := range failures {
		f.evict(height, why, a)
	}
}

// serve sends some audiences what a block has for them, and notes those that cannot go on.
func (f *feed) serve(audiences []*audience, record *archive.Record, happened func() (*happenings, error), failures map[*audience]error) {
	var served []*socket
	for budget := f.statesBudget; len(audiences) > 0; {
		letters := f.write(audiences, record, happened, failures, &budget)
		served = append(served, f.queueAll(audiences[:len(letters)], letters, record.Height)...)
		audiences = audiences[len(letters):]
	}
	for _, k := range served {
		signal(k.outbox.ready)
	}
}

// maxUnqueuedBytes is how much the feed writes before it has the sockets' budgets count that.
const maxUnqueuedBytes = 4 << 20

// write makes the letters of the first audiences, and of at least one. It takes the time of accounts' states out of budget.
func (f *feed) write(
	audiences []*audience, record *archive.Record, happened func() (*happenings, error), failures map[*audience]error, budget *time.Duration,
) [][]letter {
	letters, size := make([][]letter, len(audiences)), 0
	for i, a := range audiences {
		if size >= maxUnqueuedBytes {
			return letters[:i]
		}
		var messages []any
		var broken error
		c := a.channel
		isOfAccount := c.events == nil && c.takes&aUser != 0
		if isOfAccount && !a.isPutOff.Load() && !a.isDue(record) {
			continue
		}
		began := time.Now()
		switch {
		case a.topic.kind == l4Book:
		case c.tellsOfEnds && record.Empty() && f.Node.OwesOutcome(a.topic.user):
			broken = errFeedBroken
		case c.events != nil:
			messages, broken = f.events(a, happened)
		case a.isPutOff.Load():
		case isOfAccount && *budget <= 0:
			f.putOff(a, record)
		case a.isDue(record) || c.gist != nil:
			messages, broken = f.showNow(a, record)
		}
		if broken != nil {
			failures[a] = broken
		}
		if letters[i] = f.lettersOf(a, messages, record); isOfAccount && len(messages) > 0 {
			*budget -= time.Since(began)
		}
		for _, l := range letters[i] {
			size += len(l.text)
		}
	}
	return letters
}

func (f *feed) lettersOf(a *audience, messages []any, record *archive.Record) (letters []letter) {
	c := a.channel
	for _, data := range messages {
		if describe, isLater := data.(laterMessage); isLater {
			data = describe()
		}
		l := f.publish(message(c.name, data), record.Height)
		if c.state != nil {
			l.state = &shownState{a.topic, record.Height, f.timeOf(record)}
		}
		letters = append(letters, l)
	}
	return letters
}

func (f *feed) events(a *audience, happened func() (*happenings, error)) ([]any, error) {
	h, err := happened()
	if err != nil {
		return nil, errFeedBroken
	}
	return a.channel.events(f.presenter, h, a.topic)
}

// takeUp fixes who gets a block: whoever joins from now on has it in a snapshot.
// It returns the audiences that are not of accounts' events.
func (f *feed) takeUp(height unit.Height, arrived bool) (others []*audience, isWanted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if height <= f.height { // all who wanted it have left
		return nil, false
	} else if arrived {
		f.height = height
	}
	for _, a := range f.others.all {
		if a.repeat { // not all were last shown the same
			a.repeat, a.gist = false, nil
		}
	}
	return slices.Clone(f.others.all), true
}

// slotOf gives each account's spans a start of their own, or else the states of all would fall due in one block.
func (a *audience) slotOf(record *archive.Record) unit.Time {
	pace := max(1, a.channel.pace)
	return (record.Time + pace*unit.Time(tagOf(a.topic.user))/tags) / pace
}

// isDue reports whether a block calls for a topic's state, whether or not its gist has changed.
func (a *audience) isDue(record *archive.Record) bool {
	c := a.channel
	return c.pace > 0 && a.slotOf(record) != a.slot || c.takes&aUser != 0 && len(record.FillsOf(a.topic.user)) > 0
}

// showNow gives a topic's present state, if it is due or its gist has changed. Each replaces the last, so one may be left out.
// It fails if later ones would be left out too.
func (f *feed) showNow(a *audience, record *archive.Record) ([]any, error) {
	c := a.channel
	p, err := f.now()
	if err != nil || f.wasLeftLongAgo(record.Height) {
		return nil, nil
	}
	var gist []block.Level
	if c.gist != nil {
		gist = c.gist(f.presenter, p, a.topic)
		if hasChanged := gist != nil && (a.gist == nil || !slices.Equal(gist, a.gist)); !hasChanged && !a.isDue(record) {
			return nil, nil
		}
	}
	state, err := c.state(f.presenter, p, a.topic)
	if refusal.CodeOf(err).Retryable() {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	a.slot, a.gist = a.slotOf(record), gist
	return []any{state}, nil
}

// oldestState is how long after the chain has left a block its state may still be shown.
// It is counted from the next block's own time, which is earlier than its commit.
const oldestState = 4 * time.Second

// wasLeftLongAgo reports whether the block after this one is old too, or may be. A node that gets the blocks that it missed
// all at once is current again before its book has followed them, and the states on the way are no longer the present.
func (f *feed) wasLeftLongAgo(height unit.Height) bool {
	if f.Archive.Height() <= height {
		return false
	}
	next, err := f.Archive.Block(height + 1)
	return err != nil || isPostdated(next) || time.Since(next.Time.Clock()) > oldestState
}

// hasGrownOld reports whether a state that was the present one when it was made may no longer be shown.
func (f *feed) hasGrownOld(state *shownState) bool {
	if time.Since(state.time.Clock()) <= oldestState { // the chain cannot have left a block before its time
		return false
	}
	_, err := f.now()
	return err != nil || f.wasLeftLongAgo(state.height)
}

// showAgain has a topic's next state sent even if it has not changed, since a subscriber has missed the last.
func (f *feed) showAgain(t topic) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if a := f.audiences[t]; a != nil {
		a.repeat = true
	}
}

// queueAll returns the sockets that got a message.
func (f *feed) queueAll(audiences []*audience, letters [][]letter, height unit.Height) (served []*socket) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rounds++
	for i, a := range audiences {
		if letters[i] == nil {
			continue
		}
		for k, after := range a.members {
			if after >= height {
				continue
			}
			for _, l := range letters[i] {
				k.queueOrHold(a.topic, l)
			}
			if k.served != f.rounds {
				k.served, served = f.rounds, append(served, k)
			}
		}
	}
	return served
}

// evict ends the sockets that are owed a block which they cannot have. Each is first sent what is queued for it.
func (f *feed) evict(height unit.Height, why error, audiences ...*audience) {
	if _, isForClients := errors.AsType[*refusal.Error](why); !isForClients {
		why = errFeedBroken
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, a := range audiences {
		for k, after := range a.members {
			if after < height {
				k.dismiss(why)
				for t := range k.topics {
					f.part(k, t)
				}
			}
		}
	}
}

package hlapi

// This file answers a socket's subscribe and unsubscribe messages, in their order, while the socket is read on.
//
// A subscription waits for a quorum, and an action that follows it does not. But a bot that subscribes and then trades
// must hear of that trade. So an action first has the socket join the topics of events that it has asked for. Those
// events are held until the subscription is acknowledged, and are dropped if it is refused.

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// changeBytes is charged for each change that waits, beside its length.
const changeBytes = 1 << 10

var errTooMuchHeld = refusal.Errorf(refusal.Overloaded, "too many events wait for a subscription to be confirmed")

// A change is a subscribe or an unsubscribe.
type change struct {
	method       string
	subscription json.RawMessage // as the client wrote it
	topic        topic
	invalid      error // why it has no topic
	arrived      time.Time

	// These belong to the feed's lock.
	overtaken    bool        // by an action, or by its own acknowledgement
	noRoom       error       // why it could not join then
	timer        *time.Timer // calls acknowledgeOverdue
	overdue      bool        // that has seen to it
	acknowledged bool
	finished     bool // it has left the line
}

func (c *change) weight() int64 { return int64(len(c.subscription)) + changeBytes }

func (c *change) subscribes() bool { return c.invalid == nil && c.method == "subscribe" }

// requestChange puts a change in line, and starts a goroutine to answer the line if there is none.
func (k *socket) requestChange(ctx context.Context, asked *command) {
	c := &change{method: asked.Method, subscription: asked.Subscription, arrived: time.Now()}
	c.topic, c.invalid = k.parseTopic(c.subscription)
	k.feed.mu.Lock()
	defer k.feed.mu.Unlock()
	if !k.waiting.charge(c.weight()) {
		k.refuseChange(c, errTooManyAsked)
		return
	}
	k.changedSinceAction = true
	k.changes = append(k.changes, c)
	c.timer = time.AfterFunc(k.times.acknowledge, k.contained(func() { k.acknowledgeOverdue(c) }))
	if len(k.changes) == 1 {
		k.work.Go(k.contained(func() { k.answerChanges(ctx, c) }))
	}
}

func (k *socket) answerChanges(ctx context.Context, first *change) {
	for c := first; c != nil && ctx.Err() == nil; {
		err := c.invalid
		if c.subscribes() {
			err = k.feed.subscribe(ctx, k, c)
		} else if c.method == "subscribe" && refusal.CodeOf(err) == refusal.UnknownMarket {
			err = k.confirmUnknownCoin(ctx, c)
		}
		c = k.finishChange(c, err)
	}
}

// A confirmation is a height that takes in every block committed before it began.
type confirmation struct {
	began  time.Time
	height unit.Height
}

// confirmSince returns a height that takes in every block committed before a change arrived. All changes that wait
// share one round trip for that, since a stock client sends all of its own at once and forgets those that take 10 s.
func (k *socket) confirmSince(ctx context.Context, arrived time.Time) (unit.Height, error) {
	if !k.confirmed.began.After(arrived) {
		began := time.Now()
		height, err := k.Port.ConfirmCurrent(ctx)
		if err != nil {
			return 0, err
		}
		k.confirmed = confirmation{began, height}
	}
	return k.confirmed.height, nil
}

var errJustListed = refusal.Errorf(refusal.CatchingUp, "this node has only now heard of that coin; subscribe again")

// confirmUnknownCoin returns the refusal of a subscription whose coin was unknown when it came. A node that is behind
// may lack the decree that lists the coin. It is too late to join then, as an action may have overtaken the subscription.
func (k *socket) confirmUnknownCoin(ctx context.Context, c *change) error {
	if _, err := k.confirmSince(ctx, c.arrived); err != nil {
		return err
	}
	if _, err := k.parseTopic(c.subscription); err != nil {
		return err
	}
	return errJustListed
}

// finishChange takes the first change out of the line, and returns the next, if any.
func (k *socket) finishChange(c *change, refused error) (next *change) {
	k.feed.mu.Lock()
	defer k.feed.mu.Unlock()
	k.waiting.refund(c.weight())
	c.timer.Stop()
	c.finished = true
	k.changes[0] = nil
	k.changes = k.changes[1:]

	_, isHeld := k.held[c.topic]
	unsubscribes := refused == nil && !c.subscribes()
	switch {
	case !isHeld && !unsubscribes: // the socket stays in the topic, or out of it
	case k.owesEventsToLaterChange(c.topic):
		if !isHeld {
			k.held[c.topic] = nil
		}
	default:
		k.feed.part(k, c.topic)
	}
	if refused != nil {
		k.refuseChange(c, refused)
	} else if unsubscribes {
		k.forgetGap(c.topic)
	}
	if unsubscribes || isGap(refused) {
		k.acknowledge(c)
	}
	if len(k.changes) == 0 {
		return nil
	}
	k.joinAhead() // a later change may subscribe to the topic that was just left
	return k.changes[0]
}

// owesEventsToLaterChange reports whether the socket must stay in a topic for a subscription that an action has overtaken.
// To leave and join again would skip the blocks that the feed has yet to deliver. A new snapshot would make up
// for those, but not for events that are held. The caller holds the feed's lock.
func (k *socket) owesEventsToLaterChange(t topic) bool {
	_, joined := k.topics[t]
	_, isHeld := k.held[t]
	hasOnlyEvents := channels[t.kind].events != nil && channels[t.kind].backlog == nil
	isOwed := func(later *change) bool { return later.overtaken && later.subscribes() && later.topic == t }
	return joined && (isHeld || hasOnlyEvents) && slices.ContainsFunc(k.changes, isOwed)
}

// overtakeChanges must be called before an action is admitted.
func (k *socket) overtakeChanges() {
	if !k.changedSinceAction {
		return
	}
	k.changedSinceAction = false
	k.feed.mu.Lock()
	defer k.feed.mu.Unlock()
	for _, c := range k.changes {
		c.overtaken = true
	}
	k.joinAhead()
}

// joinAhead joins the topics of events whose subscriptions an action has overtaken. A state needs none of this,
// since its first message is the present one. The caller holds the feed's lock.
func (k *socket) joinAhead() {
	for _, c := range k.changes {
		if !c.overtaken {
			return // nor are those after it
		}
		_, joined := k.topics[c.topic]
		if joined || c.noRoom != nil || !c.subscribes() || channels[c.topic.kind].events == nil {
			continue
		}
		// To join later would be to miss events in silence, so a subscription that has no room now is refused.
		c.noRoom = k.feed.join(k, c.topic)
		if c.noRoom == nil {
			k.held[c.topic] = nil
		}
	}
}

// queueOrHold gives the socket a message of a topic. The caller holds the feed's lock.
func (k *socket) queueOrHold(t topic, l letter) {
	held, joinedAhead := k.held[t]
	switch {
	case !joinedAhead:
		k.queue(l)
	case k.waiting.charge(l.weight()):
		l.edition = nil // It may be held for long, so this socket pays for all of it.
		k.held[t] = append(held, l)
	default:
		k.end(errTooMuchHeld)
	}
}

// takeHeld ends the holding of a topic's events, and returns them. The caller holds the feed's lock.
func (k *socket) takeHeld(t topic) []letter {
	held := k.held[t]
	delete(k.held, t)
	k.waiting.release(held)
	return held
}

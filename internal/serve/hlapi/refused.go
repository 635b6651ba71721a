package hlapi

// This file decides what a refused subscription does to its socket.
//
// No stock client asks twice on one socket, and all of them subscribe again on the next. So a refusal that may pass ends
// the socket. But a gap in history may last for good, and each end costs the client some news of every topic, the one with
// the gap included. So a socket that gets any news is ended only once the gap is gone. Its subscription is acknowledged
// after the complaint, or a stock client would have forgotten it by then.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// refuseChange tells the client why. The caller holds the feed's lock.
func (k *socket) refuseChange(c *change, why error) {
	f := k.failureOf(why)
	complaint := "Invalid subscription: " + withoutBraces.Replace(f.Response) + ": "
	if !f.refusal.Retryable() {
		k.complain(complaint, c.subscription)
		if c.acknowledged { // A stock client no longer looks for an error.
			k.dismiss(why)
		}
		return
	}
	// nktkas forgets for good a subscription that it finds quoted.
	k.complain(complaint+withoutBraces.Replace(string(c.subscription)), nil)
	if isGap(why) {
		k.watchGap(c.topic)
		return
	}
	k.endSoon.Do(func() {
		time.AfterFunc(k.times.reconnect, func() { k.endForRefusal(f.refusal) })
	})
}

func (k *socket) endForRefusal(code refusal.Code) {
	k.dismiss(refusal.Errorf(code, "a subscription was refused; connect again, here or elsewhere"))
}

func isGap(err error) bool { return refusal.CodeOf(err) == refusal.NotKept }

// watchGap notes a topic that was refused for a gap. The caller holds the feed's lock.
func (k *socket) watchGap(t topic) {
	if len(k.gapped) == maxSocketTopics || slices.Contains(k.gapped, t) {
		return
	}
	k.gapped = append(k.gapped, t)
	k.retrying.Do(func() { k.work.Go(k.contained(k.retryGaps)) })
}

// forgetGap undoes watchGap. The caller holds the feed's lock.
func (k *socket) forgetGap(t topic) {
	k.gapped = slices.DeleteFunc(k.gapped, func(gapped topic) bool { return gapped == t })
}

// retryGaps ends the socket once a refused topic has no gap, or the socket has no topic to lose.
// It tries one topic at a time, so that it costs less than a client that connects again would.
func (k *socket) retryGaps() {
	for turn := 0; ; turn++ {
		select {
		case <-time.After(k.times.reconnect):
		case <-k.life.Done():
			return
		}
		gapped, getsNews := k.gaps()
		if len(gapped) > 0 && (!getsNews || k.feed.canServe(k.life, gapped[turn%len(gapped)])) {
			k.endForRefusal(refusal.NotKept)
			return
		}
	}
}

// gaps returns the socket's topics that have a gap, and whether it has joined or awaits any topic at all.
func (k *socket) gaps() (gapped []topic, getsNews bool) {
	k.feed.mu.Lock()
	defer k.feed.mu.Unlock()
	return slices.Clone(k.gapped), len(k.topics)+len(k.changes) > 0
}

// canServe reports whether a subscription would now get its snapshot.
func (f *feed) canServe(ctx context.Context, t topic) bool {
	ctx, release := f.Port.Lease(ctx)
	defer release()
	confirmed, err := f.Port.ConfirmCurrent(ctx)
	if err == nil {
		_, _, err = f.prepare(ctx, t, confirmed)
	}
	if err == nil && channels[t.kind].backlog != nil {
		_, err = f.backlog(ctx, t, min(f.Archive.Height(), f.Archive.BookHeight()))
	}
	return err == nil
}

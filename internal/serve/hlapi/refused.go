package hlapi

// This file decides what a refused subscription does to its socket.
//
// No stock client asks twice on one socket, and all of them subscribe again on the next. So a refusal that may pass ends
// the socket. But a gap in history may last for good, and each end costs the client some news of its other topics.
// So a socket that has other topics is ended only once the gap is gone.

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
		return
	}
	// nktkas forgets for good a subscription that it finds quoted.
	k.complain(complaint+withoutBraces.Replace(string(c.subscription)), nil)
	if f.refusal == refusal.NotKept {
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

// watchGap notes a topic that was refused for a gap. The caller holds the feed's lock.
func (k *socket) watchGap(t topic) {
	if len(k.gapped) == maxSocketTopics || slices.Contains(k.gapped, t) {
		return
	}
	k.gapped = append(k.gapped, t)
	if len(k.gapped) == 1 {
		k.work.Go(k.contained(k.retryGaps))
	}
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
		k.feed.mu.Lock()
		t := k.gapped[turn%len(k.gapped)]
		_, hasAskedAgain := k.topics[t]
		hasNothingToLose := len(k.topics) == 0 && len(k.changes) == 0
		k.feed.mu.Unlock()
		if hasAskedAgain {
			continue
		}
		if hasNothingToLose || k.feed.canServe(k.life, t) {
			k.endForRefusal(refusal.NotKept)
			return
		}
	}
}

// canServe reports whether a subscription would now get its snapshot.
func (f *feed) canServe(ctx context.Context, t topic) bool {
	_, _, err := f.prepare(ctx, t)
	if err == nil && channels[t.kind].backlog != nil {
		_, err = f.backlog(ctx, t, min(f.Archive.Height(), f.Archive.BookHeight()))
	}
	return err == nil
}

package follow

// This file lets an upstream ask its observers for a past that its own peers lack (backfill.Follower).
//
// The upstream dials nobody. With its status it tells an observer that a question waits. The observer then calls /lend,
// each time with its answer to the last question, and is given the next, until there is none.

import (
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
)

const (
	// asksHeader comes with an upstream's status if it has a question for that observer.
	asksHeader = "Halyard-Asks"
	// lendGap is the least time that an observer rests between two answers, so that no upstream can take more than 20 MiB/s.
	lendGap = 100 * time.Millisecond
)

// A borrowing is an upstream's questions to one observer, which are put one at a time.
type borrowing struct{ question, answer chan []byte }

func newBorrowing() borrowing { return borrowing{make(chan []byte, 1), make(chan []byte)} }

// ask is a backfill.Follower.
func (b borrowing) ask(ctx context.Context, request []byte) (answer []byte) {
	b.question <- request
	select {
	case answer = <-b.answer:
	case <-ctx.Done():
	}
	select {
	case <-b.question: // The observer never came for it.
	default:
	}
	return answer
}

// Followers lists the observers that are following. One goroutine may ask them.
func (s *Server) Followers() (followers []backfill.Follower) {
	for _, d := range s.downstreams.list() {
		followers = append(followers, d.borrowing.ask)
	}
	return followers
}

// borrow serves /lend. An answer for which nobody waits is dropped.
func (s *Server) borrow(c *call) error {
	if len(c.request) > 0 {
		select {
		case c.from.borrowing.answer <- c.request:
		default:
		}
	}
	select {
	case question := <-c.from.borrowing.question:
		return c.reply(question)
	case <-time.After(ownWait):
		return c.reply(nil)
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// Lend answers the upstreams' questions about the past until ctx ends. answer is backfill.AnswerGetPage.
// It is called for one upstream at a time, and all together get at most half of one core.
func (ups *Upstreams) Lend(ctx context.Context, answer func(request []byte) []byte) error {
	turn := make(chan struct{}, 1)
	answerInTurn := func(request []byte) []byte {
		turn <- struct{}{}
		defer func() { <-turn }()
		began := time.Now()
		page := answer(request)
		_ = watch.Sleep(ctx, max(lendGap, time.Since(began))) // The next call fails if ctx has ended.
		return page
	}
	var lending sync.WaitGroup
	for _, u := range ups.all {
		lending.Go(func() { u.lend(ctx, answerInTurn) })
	}
	lending.Wait()
	return ctx.Err()
}

func (u *upstream) lend(ctx context.Context, answer func(request []byte) []byte) {
	for {
		select {
		case <-u.asks:
		case <-ctx.Done():
			return
		}
		for page := []byte(nil); ; {
			question, err := u.call(ctx, askWait+ownWait, "/lend", page, maxAskBytes)
			if err != nil || len(question) == 0 {
				break
			}
			page = answer(question)
		}
	}
}

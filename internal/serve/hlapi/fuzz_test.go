package hlapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// tradedOn is a validator with a book, positions and history, which waits for no block.
func tradedOn(f *testing.F) *validator {
	v := newChain(f).serve(func(s *Server) { s.times.answer, s.times.silence = 0, 1<<62 })
	v.rest(ana, sell(3, 1001, named), buy(1, 999))
	v.rest(ben, buy(1, 1001))
	return v
}

func FuzzInfo(f *testing.F) {
	v := tradedOn(f)
	for kind := range replies {
		f.Add([]byte(anyQuery(kind)))
	}
	f.Add([]byte(`{"type":"l2Book","coin":"M0","nSigFigs":5,"mantissa":2}`))
	f.Add(fmt.Appendf(nil, `{"type":"userFillsByTime","user":"%v","startTime":18446744073709551615,"endTime":1}`, ana.Address()))
	f.Add(fmt.Appendf(nil, `{"type":"orderStatus","user":"%v","oid":18446744073709551615}`, ana.Address()))
	f.Fuzz(func(t *testing.T, body []byte) {
		ctx, release := v.server.Port.Lease(t.Context())
		defer release()
		reply, err := v.server.info(ctx, body)
		if (err == nil && !json.Valid(reply)) || (err != nil && refusal.CodeOf(err) == refusal.None) {
			t.Errorf("neither JSON nor a refusal: %s, %v", reply, err)
		}
	})
}

// FuzzSocket covers actions too, which take the same path as those that are posted.
func FuzzSocket(f *testing.F) {
	v := tradedOn(f)
	for kind := range channels {
		f.Add([]byte(`{"method":"subscribe","subscription":` + anyQuery(kind) + `}`))
	}
	for _, r := range []signed{v.sign(ana, buy(1, 990, named)), v.sign(ana, cancel(1)), v.sign(ana, cancelNamed)} {
		f.Add(fmt.Appendf(nil, `{"method":"post","id":"1","request":{"type":"action","payload":%s}}`, r.json))
	}
	f.Add([]byte(`{"method":"post","id":1,"request":{"type":"info","payload":{"type":"meta"}}}`))
	f.Add([]byte(`{"method":"unsubscribe"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		k := &socket{
			Server: v.server, outbox: newOutbox(v.server.queued.ShareOf(t.Context())),
			subscriptions: v.server.feed.places.ShareOf(t.Context()), newTopics: v.server.feed.topicPlaces.ShareOf(t.Context()),
			posts: semaphore.NewWeighted(1), questions: semaphore.NewWeighted(1), topics: map[topic]struct{}{},
			waiting: newOutbox(v.server.queued.ShareOf(t.Context())), held: map[topic][]letter{}, relays: map[topic]context.CancelFunc{},
		}
		ctx, end := context.WithCancelCause(t.Context())
		k.life, k.end = ctx, end
		defer k.outbox.close()
		defer v.server.feed.leave(k)
		defer time.AfterFunc(time.Second/4, func() { end(nil) }).Stop() // An order's answer is held for a block.
		k.handle(ctx, text)
		k.work.Wait()
		letters := k.outbox.take()
		if len(letters) == 0 {
			t.Error("no answer")
		}
		for _, l := range letters {
			if l.write != nil {
				var written bytes.Buffer
				if err := l.write(&written); err != nil {
					t.Error(err)
				}
				l.text = written.Bytes()
			}
			if !json.Valid(l.text) {
				t.Errorf("not JSON: %s", l.text)
			}
		}
	})
}

package hosts

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	retryInterval = 250 * time.Millisecond
	dialTimeout   = 5 * time.Second
	maxErrorBytes = 1 << 16
)

// A notice names something that one machine posts and others wait for.
type notice[T any] string

// A board holds one machine's notices. It is safe for concurrent use.
type board struct {
	mu      sync.Mutex
	notices map[string]any
	failure error         // the answer for every notice that is not posted
	changed chan struct{} // closed and replaced at each change
}

func newBoard() *board { return &board{notices: map[string]any{}, changed: make(chan struct{})} }

func (b *board) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	close(b.changed)
	b.changed = make(chan struct{})
}

func (n notice[T]) post(b *board, value T) { b.change(func() { b.notices[string(n)] = value }) }

// fail says that no more notices will come, and why.
func (b *board) fail(err error) { b.change(func() { b.failure = cmp.Or(b.failure, err) }) }

// ServeHTTP answers with a notice as soon as it is posted.
func (b *board) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for {
		b.mu.Lock()
		value, posted := b.notices[r.PathValue("notice")]
		failure, changed := b.failure, b.changed
		b.mu.Unlock()
		switch {
		case posted:
			answer(w, value)
			return
		case failure != nil:
			http.Error(w, failure.Error(), http.StatusGone)
			return
		}
		select {
		case <-changed:
		case <-r.Context().Done():
			return
		}
	}
}

func answer(w http.ResponseWriter, value any) {
	_ = json.NewEncoder(w).Encode(value) // fails only if the reader has gone
}

// A refusal is another machine's answer that it will never have what was asked for.
type refusal struct{ machine, reason string }

func (r *refusal) Error() string { return r.machine + ": " + r.reason }

// await waits for a machine to post n. It gives up on one that has failed, or that
// cannot be reached for the member's Patience.
func (n notice[T]) await(ctx context.Context, me *member, from *machine) (value T, err error) {
	for deadline := time.Now().Add(me.Patience); ; {
		asked := time.Now()
		err = me.getJSON(ctx, from, string(n), &value)
		if _, refused := errors.AsType[*refusal](err); err == nil || refused {
			return value, err
		}
		if time.Since(asked) > 2*dialTimeout { // so it was there until now
			deadline = time.Now().Add(me.Patience)
		}
		if time.Now().After(deadline) {
			return value, fmt.Errorf("%s cannot be reached: %w", from.name, err)
		}
		if watch.Sleep(ctx, retryInterval) != nil {
			return value, context.Cause(ctx)
		}
	}
}

// awaitAll waits for every one of some machines to post n, or for the first to fail.
func (n notice[T]) awaitAll(ctx context.Context, me *member, from []*machine) ([]T, error) {
	values := make([]T, len(from))
	return values, forEach(ctx, from, func(ctx context.Context, i int, m *machine) (err error) {
		values[i], err = n.await(ctx, me, m)
		return err
	})
}

// get opens a path on another machine.
func (me *member) get(ctx context.Context, from *machine, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%v/%s/%s", from.board, me.id, path), nil)
	if err != nil {
		return nil, err
	}
	answer, err := me.client.Do(request)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode != http.StatusOK {
		defer answer.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(answer.Body, maxErrorBytes)) // whatever came will do
		return nil, &refusal{from.name, strings.TrimSpace(string(reason))}
	}
	return answer.Body, nil
}

func (me *member) getJSON(ctx context.Context, from *machine, path string, value any) error {
	body, err := me.get(ctx, from, path)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

package follow

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An indexSource is an upstream that takes so long over a read index, and names a block so far ahead of the newest.
type indexSource struct {
	head  *watch.Value[voter.Head]
	delay time.Duration
	ahead unit.Height
}

func (s indexSource) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := watch.Sleep(r.Context(), s.delay); err != nil {
		return nil, err
	}
	index := readIndex(s.head.Load().Height + s.ahead)
	answer := index.Append(nil)
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(answer)), Body: io.NopCloser(bytes.NewReader(answer))}, nil
}

// A status waits 750 ms to be confirmed, and a client 2 s for any answer.
func TestOneUpstreamCannotKeepAnObserversAnswersSlow(t *testing.T) {
	const statusPatience = 750 * time.Millisecond
	for name, liar := range map[string]indexSource{
		"it is honest":                    {delay: 200 * time.Millisecond},
		"it answers at the last moment":   {delay: indexWait - time.Millisecond},
		"it names a block still to come":  {ahead: 4},
		"it does some of each":            {delay: 500 * time.Millisecond, ahead: 2},
		"it is just not late, every time": {delay: lateAfter - time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				addresses := []Address{{HostPort: "liar:1"}, {HostPort: "honest:1"}}
				ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				head := watch.New(voter.Head{})
				for i, source := range []indexSource{liar, {delay: 10 * time.Millisecond}} {
					source.head = head
					ups.all[i].client = &http.Client{Transport: source}
					ups.all[i].setTrouble(nil)
				}
				asker := NewIndexAsker(ups, head, plainCommits{})
				go asker.Run(t.Context())
				go func() {
					for watch.Sleep(t.Context(), 250*time.Millisecond) == nil {
						head.Store(voter.Head{Height: head.Load().Height + 1})
					}
				}()

				const questions, settledAfter = 200, 100
				unanswered := make(chan bool, questions)
				for i := range questions {
					go func() {
						ctx, cancel := context.WithTimeout(t.Context(), statusPatience)
						defer cancel()
						_, err := asker.Confirm(ctx)
						unanswered <- err != nil && i >= settledAfter
					}()
					time.Sleep(30 * time.Millisecond)
				}
				count := 0
				for range questions {
					if <-unanswered {
						count++
					}
				}
				if count > 0 {
					t.Errorf("with an honest upstream up, %d of the last %d questions were not confirmed", count, questions-settledAfter)
				}
			})
		})
	}
}

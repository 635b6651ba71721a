package follow

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestStrangersThatDoNotReadHoldOneBudgetAndHoldUpNoAdmittedObserver(t *testing.T) {
	largest := make([]byte, maxFrameBytes)
	synctest.Test(t, func(t *testing.T) {
		room, reads := semaphore.NewWeighted(maxStrangersBytes), make(chan struct{})
		var built atomic.Int64
		send := func(key byte, isAdmitted bool) {
			c := &call{ctx: t.Context(), from: newDownstream(unit.Key{key}, isAdmitted), strangersRoom: room}
			build := func() ([]byte, error) { built.Add(1); return largest, nil }
			_ = c.sendWithinRoom(maxFrameBytes, build, func([]byte) error { <-reads; return nil }) // The counts show how it went.
		}
		for key := range byte(100) {
			go send(key, false)
		}
		go send(100, true)
		synctest.Wait()
		require.Equal(t, maxStrangersBytes/int64(maxFrameBytes)+1, built.Load())

		close(reads)
		synctest.Wait()
		require.EqualValues(t, 101, built.Load())
		require.True(t, room.TryAcquire(maxStrangersBytes))
	})
}

// unanswered is a node whose own upstream answers no question.
type unanswered struct{ Source }

func (unanswered) AnswerBook(ctx context.Context, _ mesh.Kind, _ []byte) []byte {
	<-ctx.Done()
	return nil
}

// Bug 4243.
func TestStrangersOpenQuestionsHoldUpNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{ServerConfig: ServerConfig{Source: unanswered{}}, strangersRoom: semaphore.NewWeighted(maxStrangersBytes)}
		for key := range byte(255) {
			from := newDownstream(unit.Key{key}, false)
			for _, kind := range []mesh.Kind{mesh.KindAskVouch, mesh.KindAskVouch, mesh.KindGet, mesh.KindGetSteps} {
				c := &call{ctx: t.Context(), from: from, number: uint64(kind), w: httptest.NewRecorder(), strangersRoom: s.strangersRoom}
				go func() { _ = s.answerAsk(c) }() // It fails as the test ends.
			}
		}
		synctest.Wait()
		require.True(t, s.strangersRoom.TryAcquire(int64(maxFrameBytes)), "a block would have to wait")
	})
}

func TestAStrangersAnswerThatFindsNoRoomIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &call{ctx: t.Context(), from: newDownstream(unit.Key{1}, false), strangersRoom: semaphore.NewWeighted(100)}
		answer := func(size int) error {
			return c.sendWithinRoom(0, func() ([]byte, error) { return make([]byte, size), nil }, func([]byte) error { return nil })
		}
		require.True(t, c.strangersRoom.TryAcquire(50))
		require.ErrorIs(t, answer(51), errNotYet)
		require.NoError(t, answer(50))
		require.True(t, c.strangersRoom.TryAcquire(50))
		require.False(t, c.strangersRoom.TryAcquire(1))
	})
}

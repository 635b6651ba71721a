package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fillsOf is so many fills that one account has made.
func fillsOf(maker unit.Address, count int) []block.Fill {
	fills := make([]block.Fill, count)
	for i := range fills {
		fills[i].Maker.Account, fills[i].Taker.Account = maker, account(1000+i%1000)
	}
	return fills
}

func (b *Bound) hasWaiters() bool {
	b.waiting.mu.Lock()
	defer b.waiting.mu.Unlock()
	return len(b.waiting.byAddress) > 0
}

func (b *Bound) inUse() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// The test counts the whole process's bytes, and so is not parallel.
func TestNothingIsBuiltUntilThereIsRoomForIt(t *testing.T) {
	const readers, fills = 8, 5000
	var x *exchange
	v := start(t, func(served *exchange, _ *http.Server) { x = served })
	v.invent(fillsOf(account(5), fills), nil, nil)
	record := must(v.Archive.Block(1))
	record.FillTree()
	record.FillsOf(account(5))
	stuck := x.answers.ShareOf(t.Context())
	for range shares {
		require.True(t, stuck.TryAcquire(maxAnswerBytes/shares))
	}

	before := allocatedBytes()
	var sessions []testSession
	for range readers {
		sessions = append(sessions, v.openSession(t, "account=%v&from=1", account(5)))
	}
	require.Eventually(t, func() bool {
		x.answers.waiting.mu.Lock()
		defer x.answers.waiting.mu.Unlock()
		for _, l := range x.answers.waiting.byAddress {
			return l.length == readers
		}
		return false
	}, time.Minute, time.Millisecond)
	require.Less(t, allocatedBytes()-before, uint64(fills*500), "all of them together made less than one's fills")
	call(t, v.client().GetBlock, &pb.GetBlockRequest{Height: 1, Limit: 10}) // They hold no turn, and a small answer needs no room.

	stuck.Release(maxAnswerBytes)
	for _, s := range sessions {
		require.Len(t, s.next().Blocks[0].Fills, fills)
	}
	require.Eventually(t, func() bool { return x.answers.inUse() == 0 }, time.Minute, time.Millisecond, "all is given back")
}

func TestAnAnswerIsHeldUntilItIsReleasedAndHoldsNoTurn(t *testing.T) {
	v := start(t, nil)
	port := Handler(v, v.Archive, slog.Default())
	large := func(context.Context) ([]byte, error) { return make([]byte, maxAnswerBytes/shares/copiesOfAnswer), nil }
	ask := func(caller context.Context, read func(context.Context) ([]byte, error)) (release func(), _ error) {
		ctx, release := port.Lease(caller)
		_, err := port.Answer(ctx, read)
		return release, err
	}
	greedy := callFrom(t, "192.0.2.1")
	release := must(ask(greedy, large))

	second := make(chan error)
	go func() {
		_, err := ask(greedy, large)
		second <- err
	}()
	require.Eventually(t, port.exchange.answers.hasWaiters, time.Minute, time.Millisecond)
	must(ask(greedy, func(context.Context) ([]byte, error) { return []byte("small"), nil }))
	must(ask(callFrom(t, "192.0.2.2"), large))
	release()
	require.NoError(t, <-second)
}

// watchedWriter calls a function in place of each write.
type watchedWriter struct {
	http.ResponseWriter
	during func(p []byte)
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.during(p)
	return len(p), nil
}

func TestAnAnswerThatIsBeingWrittenHoldsOnlyItsEncoding(t *testing.T) {
	v := start(t, nil)
	v.invent(fillsOf(account(5), 1000), nil, nil)
	port := Handler(v, v.Archive, slog.Default())
	request := httptest.NewRequest(http.MethodPost, "/halyard.v1.Exchange/GetBlock", strings.NewReader(`{"height":1,"format":"FORMAT_BOTH"}`))
	request.Header.Set("Content-Type", "application/json")
	var written, held int64
	port.ServeHTTP(watchedWriter{httptest.NewRecorder(), func(p []byte) { written, held = int64(len(p)), port.exchange.answers.inUse() }}, request)
	require.Greater(t, written, int64(freeBytes))
	require.GreaterOrEqual(t, held, written)
	require.Less(t, held, 2*written)
	require.Zero(t, port.exchange.answers.inUse())
}

func TestALongQueryGivesWayToThoseThatWait(t *testing.T) {
	v := start(t, nil)
	port := Handler(v, v.Archive, slog.Default())
	port.exchange.queries = NewTurns(1)
	otherRan := make(chan error, 1)
	require.NoError(t, port.Query(callFrom(t, "192.0.2.1"), func(ctx context.Context) error {
		go func() { otherRan <- port.Query(callFrom(t, "192.0.2.2"), func(context.Context) error { return nil }) }()
		for len(otherRan) == 0 {
			GiveWay(ctx)
			time.Sleep(time.Millisecond)
		}
		return <-otherRan
	}))
}

func TestABlockComesInPages(t *testing.T) {
	v := start(t, nil)
	v.invent(fillsOf(account(5), maxWholeFills+1), nil, nil)
	c := v.client()
	equal(t, "the whole", refusalIn(failure(t, c.GetBlock, &pb.GetBlockRequest{Height: 1})).GetCode(), "too_large")
	equal(t, "too long a page", refusalIn(failure(t, c.GetBlock, &pb.GetBlockRequest{Limit: maxBlockPage + 1})).GetCode(), "bad_request")
	asked, next := &pb.GetBlockRequest{Height: 1, Limit: maxBlockPage, Format: pb.Format_FORMAT_CANONICAL}, uint32(0)
	for isFirst := true; isFirst || asked.FromSequence != 0; isFirst = false {
		page := call(t, c.GetBlock, asked)
		require.LessOrEqual(t, len(page.FillLeaves), maxBlockPage)
		for _, leaf := range page.FillLeaves {
			equal(t, "the next fill", leaf.Index, next)
			next++
		}
		asked.FromSequence = page.NextSequence
	}
	equal(t, "fills", next, maxWholeFills+1)
}

func TestASessionEndsBeforeABlockThatItCannotBringAndSaysWhereToGoOn(t *testing.T) {
	v := start(t, nil)
	v.invent(fillsOf(account(5), 3), statementsOf(5), nil)
	v.invent(fillsOf(account(5), maxSessionFills+1), statementsOf(5), nil)
	v.invent(fillsOf(account(5), 1), statementsOf(5), nil)
	for parameter, code := range map[string]string{"": "not_kept", "&max_fills=3": "too_large", "&max_fills=999999": "too_large"} {
		s, statements := v.openSession(t, "account=%v&from=1%s", account(5), parameter), 0
		update := s.next()
		for ; update.End == nil; update = s.next() {
			statements += len(update.Statements)
		}
		equal(t, "statements before the end", statements, 1)
		equal(t, "its code", update.End.Code, code)
		equal(t, "where to go on", update.End.KeptFrom, 3)
	}
	require.Len(t, v.openSession(t, "account=%v&from=3", account(5)).next().Blocks[0].Fills, 1)
}

func TestASessionBringsABlockIfAndOnlyIfAClientCanReadIt(t *testing.T) {
	const fit, tooMany = 108_000, 120_000 // By the estimate, neither fits.
	v := start(t, nil)
	v.invent(fillsOf(account(5), fit), statementsOf(5), nil)
	v.invent(fillsOf(account(5), tooMany), statementsOf(5), nil)
	s := v.openSession(t, "account=%v&from=1", account(5))
	update := s.next()
	require.Nil(t, update.End)
	equal(t, "fills", len(update.Blocks[0].Fills), fit)
	require.Less(t, sizeOf(update), int64(64<<20))
	equal(t, "statements", len(s.next().Statements), 1)
	equal(t, "the end", s.next().GetEnd().GetCode(), "not_kept")
}

func TestAnswersHoldNoMoreThanTheManualSays(t *testing.T) {
	v := start(t, nil)
	port := Handler(v, v.Archive, slog.Default())
	text, answered := make([]byte, 1<<20), 0
	for ; answered < 1000; answered++ {
		ctx, _ := port.Lease(t.Context())
		ctx, giveUp := context.WithCancel(ctx)
		_, err := port.Answer(ctx, func(context.Context) ([]byte, error) {
			giveUp() // It will not wait for room.
			return text, nil
		})
		if err != nil {
			break
		}
	}
	equal(t, "answers of 1 MiB that are held at once, at four times their size", answered, 256/4)
}

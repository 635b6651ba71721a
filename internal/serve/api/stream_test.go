package api

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// item is what the tests see of a fill, an outcome or a depth change.
type item struct {
	at       cursor
	accounts [2]string
	market   string
	serial   string // unique
}

// pastTrading is made-up blocks, and what a reader should see of each stream.
type pastTrading struct {
	*validator
	random                 *rand.Rand
	serial                 int64
	fills, outcomes, depth []item
}

func newHistory(v *validator) *pastTrading {
	return &pastTrading{validator: v, random: rand.New(rand.NewPCG(1, 2))}
}

func account(n int) unit.Address { return unit.Address{byte(n >> 8), byte(n)} }

// add commits a block of n fills, n depth changes and about n outcomes, among the even accounts below 2×accounts.
func (h *pastTrading) add(n, accounts int) {
	_, height := h.Ledger()
	note := func(list *[]item, sequence int, market unit.Market, a, b unit.Address) int64 {
		h.serial++
		*list = append(*list, item{cursor{height + 1, uint32(sequence)}, [2]string{a.String(), b.String()}, fmt.Sprint("M", market), fmt.Sprint(h.serial)})
		return h.serial
	}
	fills, depth := make([]block.Fill, n), make([]block.Level, n)
	for i := range n {
		f := &fills[i]
		f.Market, f.Maker.Account, f.Taker.Account = unit.Market(h.random.IntN(3)), account(2*h.random.IntN(accounts)), account(2*h.random.IntN(accounts))
		f.Maker.Order = unit.ID(note(&h.fills, i, f.Market, f.Maker.Account, f.Taker.Account))
		depth[i].Market = unit.Market(3 * i / n)
		depth[i].Price = 100 * unit.Ticks(note(&h.depth, i, depth[i].Market, unit.Address{}, unit.Address{}))
	}
	var statements []block.Statement
	for a, sequence := 0, 0; a < accounts && n > 0; a++ {
		s := block.Statement{Account: account(2 * a), First: uint32(sequence)}
		for range n/accounts + h.random.IntN(3) {
			s.Outcomes = append(s.Outcomes, block.Outcome{ID: unit.ID(note(&h.outcomes, sequence, 0, s.Account, s.Account))})
			sequence++
		}
		if len(s.Outcomes) > 0 {
			statements = append(statements, s)
		}
	}
	h.invent(fills, statements, depth)
}

// seen is a page of any stream.
type seen struct {
	height uint64
	next   cursor
	block  *pb.Block
	items  []item
	bytes  int
}

type anyPage interface {
	proto.Message
	GetNext() *pb.Cursor
	GetHeight() uint64
	GetBlock() *pb.Block
}

func see(p anyPage) seen {
	s := seen{height: p.GetHeight(), next: cursor{unit.Height(p.GetNext().Height), p.GetNext().Sequence}, block: p.GetBlock(), bytes: proto.Size(p)}
	add := func(sequence uint32, serial any) {
		s.items = append(s.items, item{at: cursor{unit.Height(s.height), sequence}, serial: fmt.Sprint(serial)})
	}
	switch p := p.(type) {
	case *pb.FillsPage:
		for _, f := range p.Fills {
			add(f.Sequence, f.Maker.OrderId)
		}
	case *pb.OutcomesPage:
		for _, o := range p.Outcomes {
			add(o.Sequence, o.Id)
		}
	case *pb.DepthPage:
		for _, c := range p.Changes {
			add(c.Sequence, c.Price)
		}
	}
	return s
}

// read takes a stream's pages to the end of a height, and checks how they are framed.
func read[T any](t *testing.T, stream *connect.ServerStreamForClient[T], from cursor, last unit.Height) (pages []seen) {
	t.Helper()
	for at, fresh := from, true; at.height <= last; {
		if !stream.Receive() {
			t.Fatalf("at %v: %v", at, stream.Err())
		}
		p := see(any(stream.Msg()).(anyPage))
		if p.height != uint64(at.height) || fresh != (p.block != nil) || p.bytes > 1<<20 || (p.next != at.nextHeight() && p.next.height != at.height) {
			t.Fatalf("at %v came a page of height %d and %d bytes, with block %v and next %v", at, p.height, p.bytes, p.block, p.next)
		}
		pages, at, fresh = append(pages, p), p.next, p.next.height > at.height
	}
	return pages
}

// ask is what a subscriber asks for.
type ask struct {
	accounts, markets []string
	format            pb.Format
}

func (h *pastTrading) read(t *testing.T, c halyardv1connect.ExchangeClient, kind string, a ask, from cursor) []seen {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, last := h.Ledger()
	switch kind {
	case "fills":
		return read(t, must(c.StreamFills(ctx, connect.NewRequest(&pb.FillsRequest{From: from.message(), Accounts: a.accounts, Markets: a.markets, Format: a.format}))), from, last)
	case "outcomes":
		return read(t, must(c.StreamOutcomes(ctx, connect.NewRequest(&pb.OutcomesRequest{From: from.message(), Accounts: a.accounts, Format: a.format}))), from, last)
	}
	return read(t, must(c.StreamDepth(ctx, connect.NewRequest(&pb.DepthRequest{From: from.message(), Markets: a.markets}))), from, last)
}

func (h *pastTrading) streams() map[string][]item {
	return map[string][]item{"fills": h.fills, "outcomes": h.outcomes, "depth": h.depth}
}

// check compares pages with the obvious way of choosing from all the items.
func check(t *testing.T, kind string, all []item, a ask, from cursor, pages []seen) {
	t.Helper()
	var got, want []item
	for _, p := range pages {
		got = append(got, p.items...)
	}
	for _, i := range all {
		due := i.at.height > from.height || (i.at.height == from.height && i.at.sequence >= from.sequence)
		mine := kind == "depth" || a.accounts == nil || slices.Contains(a.accounts, i.accounts[0]) || slices.Contains(a.accounts, i.accounts[1])
		if due && mine && (kind == "outcomes" || a.markets == nil || slices.Contains(a.markets, i.market)) {
			want = append(want, item{at: i.at, serial: i.serial})
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%s for %v from %v: got %d items, want %d\n%.500v\n%.500v", kind, a, from, len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
	}
}

func names(numbers ...int) (accounts []string) {
	for _, n := range numbers {
		accounts = append(accounts, account(n).String())
	}
	return accounts
}

func TestStreamsResumeFromEveryPointAcrossARestart(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(16, 16)
	h.Apply(nil)
	h.add(0, 1)
	h.add(5, 2)
	h.restart()
	h.add(3, 9)
	c := h.client()
	for kind, all := range h.streams() {
		starts := []cursor{{2, 0}, {3, 9}, {4, math.MaxUint32}}
		for _, i := range all {
			starts = append(starts, i.at)
		}
		for _, a := range []ask{{}, {accounts: names(2, 3), format: pb.Format_FORMAT_BOTH}, {accounts: names(0, 1, 2, 6, 8, 8, 30, 99), markets: []string{"M0", "M2"}}} {
			for _, from := range starts {
				check(t, kind, all, a, from, h.read(t, c, kind, a, from))
			}
		}
	}
}

func TestALargeBlockIsSplitIntoPagesThatEachResume(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(depthChangesPerPage+1, 2) // so a statement's outcomes span pages too
	c := h.client()
	for kind, all := range h.streams() {
		pages := h.read(t, c, kind, ask{}, cursor{height: 1})
		if check(t, kind, all, ask{}, cursor{height: 1}, pages); len(pages) < 2 {
			t.Fatalf("%s came in one page", kind)
		}
		for _, i := range []int{0, len(pages) - 2} {
			check(t, kind, all, ask{}, cursor{height: 1}, append(pages[:i+1:i+1], h.read(t, c, kind, ask{}, pages[i].next)...))
		}
	}
}

func TestLiveStreamsMissNothing(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(4, 4)
	c := h.client()
	fills := must(c.StreamFills(t.Context(), connect.NewRequest(&pb.FillsRequest{})))
	outcomes := must(c.StreamOutcomes(t.Context(), connect.NewRequest(&pb.OutcomesRequest{From: &pb.Cursor{Height: 1}})))
	fills.ResponseHeader() // its start is now fixed
	const last = 100
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range last - 1 {
			h.add(3, 4)
		}
	}()
	outcomePages, fillPages := read(t, outcomes, cursor{height: 1}, last), read(t, fills, cursor{height: 2}, last)
	<-done
	check(t, "fills", h.fills, ask{}, cursor{height: 2}, fillPages)
	check(t, "outcomes", h.outcomes, ask{}, cursor{height: 1}, outcomePages)
}

func TestTheVerifyingClientAcceptsEveryProof(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(fillsPerPage+5, 2000)
	h.Apply(nil)
	h.add(1, 3)
	h.add(0, 1)
	h.restart()
	conn := must(client.NewConn(h.url, client.NewVerifier(h.Genesis)))
	// Odd accounts never have a statement, and 9999 sorts after all that do.
	for _, numbers := range [][]int{nil, {0}, {1}, {9999}, {2, 3, 5, 6, 700, 701, 3998}} {
		sub := client.Subscription{From: client.Cursor{Height: 1}, Complete: true}
		for _, n := range numbers {
			sub.Accounts = append(sub.Accounts, account(n))
		}
		var fills, outcomes seen
		for b, err := range conn.Fills(t.Context(), sub) {
			for _, f := range must(b, err).Fills {
				fills.items = append(fills.items, item{at: cursor{f.Height, f.Sequence}, serial: fmt.Sprint(f.Maker.Order)})
			}
			if b.Height == 4 {
				break
			}
		}
		for b, err := range conn.Outcomes(t.Context(), sub) {
			for _, o := range must(b, err).Outcomes {
				outcomes.items = append(outcomes.items, item{at: cursor{o.Height, o.Sequence}, serial: fmt.Sprint(o.ID)})
			}
			if b.Height == 4 {
				break
			}
		}
		check(t, "fills", h.fills, ask{accounts: names(numbers...)}, cursor{}, []seen{fills})
		check(t, "outcomes", h.outcomes, ask{accounts: names(numbers...)}, cursor{}, []seen{outcomes})
	}
}

// withStatements makes a block's header claim some, so that they cannot be told from it alone.
func withStatements(r *ledger.Result) *ledger.Result {
	r.Header.Statements.Count = 1
	return r
}

func TestAGapInOutcomesIsReportedAndNeverSkipped(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(2, 2)
	state, _ := h.Ledger()
	now := state.Time() + unit.Second
	h.Apply(withStatements(state.Begin(2, now, state.Cut()).Seal())) // which the book never follows
	h.add(2, 2)
	c, request := h.client(), &pb.OutcomesRequest{From: &pb.Cursor{Height: 1}}

	stream := must(c.StreamOutcomes(t.Context(), connect.NewRequest(request)))
	read(t, stream, cursor{height: 1}, 1)
	if stream.Receive() {
		t.Fatalf("the stream went on with %v", stream.Msg())
	}
	listed := call(t, c.ListOutcomes, request)
	if len(listed.Pages) != 1 || listed.Next.Height != 2 || !listed.More {
		t.Errorf("the list did not stop at the gap: %v", listed)
	}
	for _, err := range []error{stream.Err(), failure(t, c.ListOutcomes, &pb.OutcomesRequest{From: listed.Next})} {
		if r := refusalIn(err); r.GetCode() != refusal.NotKept.String() || r.KeptFrom != 3 || !r.Retryable {
			t.Errorf("at the gap: %v", err)
		}
	}
}

func TestASubscriberIsNotKeptWaitingForTheBook(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(2, 2)
	state, _ := h.Ledger()
	h.Apply(withStatements(state.Begin(2, state.Time()+unit.Second, state.Cut()).Seal())) // which the book has yet to follow
	h.Lag.Store(int64(maxBookLag - time.Millisecond))
	open := func() *connect.ServerStreamForClient[pb.OutcomesPage] {
		stream := must(h.client().StreamOutcomes(t.Context(), connect.NewRequest(&pb.OutcomesRequest{From: &pb.Cursor{Height: 1}})))
		read(t, stream, cursor{height: 1}, 1)
		return stream
	}
	waiting := open()
	h.Lag.Store(math.MaxInt64)
	for _, stream := range []*connect.ServerStreamForClient[pb.OutcomesPage]{waiting, open()} {
		if stream.Receive() {
			t.Fatalf("the stream went on with %v", stream.Msg())
		}
		if r := refusalIn(stream.Err()); r.GetCode() != refusal.CatchingUp.String() || !r.Retryable {
			t.Errorf("the stream ended with %v", stream.Err())
		}
	}
}

func TestAStreamRunsThroughAResetWithNoBook(t *testing.T) {
	v := start(t, nil)
	v.Lag.Store(math.MaxInt64)
	v.Apply(nil)
	state, _ := v.Ledger()
	v.Apply(state.Reset(2))
	from := cursor{height: 1}
	pages := read(t, must(v.client().StreamDepth(t.Context(), connect.NewRequest(&pb.DepthRequest{From: from.message()}))), from, 2)
	if !pages[0].block.Empty || !pages[1].block.BookReset {
		t.Fatalf("got %v and %v", pages[0].block, pages[1].block)
	}
}

func TestListsPageThroughHistory(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(3, 3)
	h.Apply(nil)
	h.add(3*fillsPerPage, 3)
	h.add(3, 3)
	c, calls := h.client(), 0
	var pages []seen
	for response := (&pb.ListFillsResponse{More: true}); response.More; calls++ {
		response = call(t, c.ListFills, &pb.FillsRequest{From: response.Next, Format: pb.Format_FORMAT_BOTH})
		for _, p := range response.Pages {
			pages = append(pages, see(p))
		}
	}
	if check(t, "fills", h.fills, ask{}, cursor{}, pages); calls < 2 {
		t.Error("it all came in one response")
	}
}

func TestASubscriberThatStopsReadingIsDroppedAndCanResume(t *testing.T) {
	ended := make(chan struct{}, 1)
	h := newHistory(start(t, func(x *exchange, server *http.Server) {
		x.stallTimeout = 50 * time.Millisecond
		server.Handler = then(server.Handler, func() { ended <- struct{}{} })
	}))
	h.add(200, 4)
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	c := halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, h.url)
	stream := must(c.StreamFills(t.Context(), connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}})))
	for range 10 {
		h.add(200, 4)
	}
	<-ended

	pages, from := []seen(nil), cursor{height: 1}
	for stream.Receive() {
		pages = append(pages, see(stream.Msg()))
		from = pages[len(pages)-1].next
	}
	if stream.Err() == nil {
		t.Fatal("the stream ended as if it were whole")
	}
	h.tune = nil
	h.restart()
	check(t, "fills", h.fills, ask{}, cursor{}, append(pages, h.read(t, h.client(), "fills", ask{}, from)...))
}

func TestStreamsOutliveTheServersTimeouts(t *testing.T) {
	const timeout = 300 * time.Millisecond
	v := start(t, func(x *exchange, server *http.Server) {
		x.stallTimeout, server.ReadTimeout, server.WriteTimeout = timeout, timeout, timeout
	})
	var streams []*connect.ServerStreamForClient[pb.Block]
	for _, c := range []halyardv1connect.ExchangeClient{v.client(), halyardv1connect.NewExchangeClient(http.DefaultClient, v.url)} {
		streams = append(streams, must(c.StreamBlocks(t.Context(), connect.NewRequest(&pb.StreamBlocksRequest{FromHeight: 1}))))
	}
	time.Sleep(2 * timeout)
	v.Apply(nil)
	for i, stream := range streams {
		if !stream.Receive() || stream.Msg().Height != 1 {
			t.Errorf("stream %d: %v", i, stream.Err())
		}
	}
}

func TestFollowedAccountsAreBounded(t *testing.T) {
	ended := make(chan struct{}, 3)
	v := start(t, func(x *exchange, server *http.Server) {
		x.followed = NewBound(3)
		server.Handler = then(server.Handler, func() { ended <- struct{}{} })
	})
	v.Apply(nil)
	open := func(ctx context.Context) error {
		stream := must(v.client().StreamFills(ctx, connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}, Accounts: names(1, 2)})))
		stream.Receive()
		return stream.Err()
	}
	first, hangUp := context.WithCancel(t.Context())
	equal(t, "the first stream", open(first), nil)
	equal(t, "the second", refusalIn(open(t.Context())).GetCode(), "overloaded")
	hangUp()
	<-ended
	<-ended
	equal(t, "once the first has gone", open(t.Context()), nil)
}

package api

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func nextOf[M any](t *testing.T, stream *connect.ServerStreamForClient[M]) *M {
	t.Helper()
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	return stream.Msg()
}

func TestABookComesInPagesAndThenBlockByBlock(t *testing.T) {
	v := start(t, nil)
	const perEnvelope = 100
	for range ordersPerPage / perEnvelope {
		v.Commit(v.sign("ana", slices.Repeat([]envelope.Action{order(unit.Sell, 10, 100_001)}, perEnvelope)...))
	}
	stream := must(v.client().StreamBookOrders(t.Context(), connect.NewRequest(&pb.BookOrdersRequest{Market: "M0"})))
	var page *pb.BookOrdersPage
	next := func() string {
		page = nextOf(t, stream)
		return fmt.Sprintf("%d orders at %d, snapshot %t, more %t", len(page.Orders), page.Height, page.Snapshot, page.More)
	}
	equal(t, "the first page", next(), "2000 orders at 20, snapshot true, more true")
	oldest := page.Orders[0]
	equal(t, "the second", next(), "0 orders at 20, snapshot true, more false")

	v.Commit(v.sign("ben", order(unit.Buy, 4, 100_001)))
	equal(t, "a fill", next(), "1 orders at 21, snapshot false, more false")
	equal(t, "its order", page.Orders[0].Arrival, oldest.Arrival)
	equal(t, "what is left", page.Orders[0].Size, v.Genesis.Markets[0].FormatSize(6))
	v.CommitEmpty()
	equal(t, "an empty block", next(), "0 orders at 22, snapshot false, more false")
	v.Commit(v.sign("ana", cancelAll), v.sign("ben", order(unit.Buy, 10, 99_999)))
	equal(t, "a cancel of all", next(), "2000 orders at 23, snapshot false, more true")
	equal(t, "its size", page.Orders[0].Size, "0")
	equal(t, "the new order", next(), "1 orders at 23, snapshot false, more false")

	v.Mirrors().Interrupt()
	equal(t, "a page after the book was replaced", stream.Receive(), false)
	equal(t, "the refusal", refusalIn(stream.Err()).GetCode(), "catching_up")
}

func TestAnAccountIsStreamedAfterEachBlock(t *testing.T) {
	v := start(t, nil)
	v.Commit(v.sign("ana", order(unit.Sell, 10, 100_000)))
	stream := must(v.client().StreamAccount(t.Context(), connect.NewRequest(&pb.GetAccountRequest{Account: testkit.Address("ben").String()})))
	equal(t, "the margin at first", nextOf(t, stream).Account.InitialMargin, "0")
	v.Commit(v.sign("ben", order(unit.Buy, 10, 100_000)))
	update := nextOf(t, stream)
	equal(t, "the height", update.Account.Height, 2)
	equal(t, "the positions", len(update.Account.Positions), 1)
	equal(t, "an unused rate", update.Rate.ActionsLeft, update.Rate.MaxActions)
}

func TestWhatIsLeftOfARateCanBeSent(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	c, poor := v.client(), &pb.GetAccountRequest{Account: testkit.Address("poor").String()}
	full := call(t, c.GetRate, poor)
	all := slices.Repeat([]envelope.Action{order(unit.Buy, 10, 99_000)}, int(full.ActionsLeft))
	var envelopes [][]byte
	for actions := range slices.Chunk(all, envelope.MaxActions) {
		envelopes = append(envelopes, v.sign("poor", actions...).Raw)
	}
	equal(t, "the receipts", submit(t, c, envelopes...), "received received")
	if spent := call(t, c.GetRate, poor); spent.ActionsLeft >= full.ActionsLeft || spent.CancelsLeft != full.CancelsLeft {
		t.Errorf("the rate went from %v to %v", full, spent)
	}
	nobody := &pb.GetAccountRequest{Account: testkit.Address("nobody").String()}
	equal(t, "a stranger", refusalIn(failure(t, c.GetRate, nobody)).GetCode(), "unknown_account")
}

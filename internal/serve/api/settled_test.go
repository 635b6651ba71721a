package api

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var settleM0 = charter.Amendment{Settlements: charter.Settlements{{Name: "M0", Price: 1000 * unit.USD}}}

func startWithOperators(t *testing.T) *validator {
	g := testkit.WithOperators(testkit.Genesis(1, 3, "ana", "ben"))
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	return startFrom(t, g, nil)
}

func TestASnapshotHasNoOrderOfAMarketThatWasSettledInAnEmptyBlock(t *testing.T) {
	v := startWithOperators(t)
	state, _ := v.Ledger()
	v.Commit(v.sign("ana", order(unit.Sell, 10, 100_001)), v.sign("clerk", testkit.Enact(testkit.Amend(state.Charters(), settleM0))))
	snapshot := func() string {
		stream := must(v.client().StreamBookOrders(t.Context(), connect.NewRequest(&pb.BookOrdersRequest{Market: "M0"})))
		defer stream.Close()
		if !stream.Receive() {
			return refusalIn(stream.Err()).GetCode()
		}
		return fmt.Sprint(len(stream.Msg().Orders), " orders")
	}
	for range charter.NoticeOf(&v.Genesis.Rules) - 1 {
		v.CommitEmpty()
	}
	equal(t, "before the settlement", snapshot(), "1 orders")
	v.CommitEmpty()
	equal(t, "in its first block", snapshot(), "catching_up")
	v.Commit()
	equal(t, "after a match", snapshot(), "0 orders")
}

func TestAMarketsTradesTellABankruptcyFromASettlement(t *testing.T) {
	v := startWithOperators(t)
	v.Enact(settleM0)
	settlement := block.Fill{Kind: block.Deleverage, Price: 100_000, Size: 1}
	settlement.Maker.Account, settlement.Taker.Account = testkit.Address("ana"), testkit.Address("ben")
	bankruptcy := settlement
	bankruptcy.Taker.Fee = -unit.USD
	state, height := v.Ledger()
	last := must(v.Archive.Block(height)).Header
	r := &ledger.Result{State: state, Fills: []block.Fill{bankruptcy, settlement}}
	r.Header = block.Header{
		Height: height + 1, Time: last.Time + 1, Parent: last.Ledger, Ledger: last.Ledger,
		Body: unit.Sum(r.Body.Append(nil)), Fills: block.ListOf(merkle.Of(r.Fills)),
	}
	v.Archive.PublishBook(v.Apply(r), nil, nil, nil)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan error)
	index := v.OpenHistory()
	go func() { ended <- index.Run(ctx) }()
	defer func() { cancel(); <-ended }()
	equal(t, "the wait", index.Await(ctx, v.Archive.Height()), nil)
	var causes []string
	for _, trade := range call(t, v.client().ListTrades, &pb.MarketHistoryRequest{Market: "M0", Range: &pb.Range{OldestFirst: true}}).Trades {
		causes = append(causes, trade.Cause)
	}
	equal(t, "the causes", fmt.Sprint(causes), "[deleverage settlement]")
}

package api

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnOutsiderChecksTheOrdersBehindAFillAndTheIndexAtItsHeight(t *testing.T) {
	v := start(t, nil)
	v.SetPrices(100_010, 100_020)
	v.Commit(v.sign("ana", order(unit.Sell, 7, 100_000)), v.sign("ben", order(unit.Buy, 3, 100_005)))
	v.SetPrices(100_030, 100_040)
	v.Commit()
	empty := v.Apply(nil)
	traded := empty - 2
	outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
	defer outsider.Close()

	fill := must(outsider.SignedFill(t.Context(), client.Cursor{Height: traded}))
	equal(t, "the maker", fill.MakerOrder.Account, testkit.Address("ana"))
	equal(t, "the size that it signed", fill.MakerOrder.Action.Order.Size, 7)
	equal(t, "the taker's order", fill.TakerOrder.ID(), fill.Taker.Order)
	equal(t, "its limit", fill.TakerOrder.Action.Order.Price, 100_005)
	var signatures signature.Batch
	fill.MakerOrder.Enlist(&signatures, v.Genesis)
	fill.TakerOrder.Enlist(&signatures, v.Genesis)
	good, _ := signatures.Verify()
	equal(t, "their signatures are good", good, true)

	equal(t, "the index then", must(outsider.Index(t.Context(), traded))[0].Price, 100_010)
	equal(t, "the index a block later", must(outsider.Index(t.Context(), traded+1))[0].Price, 100_030)
	equal(t, "the prices of an empty block", len(must(outsider.Index(t.Context(), empty))), 0)

	// No byte of either can be changed.
	b := must(outsider.Block(t.Context(), traded))
	body := call(t, v.client().GetFill, &pb.GetFillRequest{Height: uint64(traded), WithOrders: true}).Body
	for i := range body {
		if _, err := b.Body(flip(body, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("a body with byte %d changed: %v", i, err)
		}
	}
	index := call(t, v.client().GetIndex, &pb.GetIndexRequest{Height: uint64(traded)}).Index
	for i := range index {
		if _, err := b.Index(flip(index, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("an index with byte %d changed: %v", i, err)
		}
	}
}

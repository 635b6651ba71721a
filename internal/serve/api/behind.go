package api

// This file shows an outsider what lies behind a fill: the orders that were signed, and the index at the time.

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// addOrders gives a fill's signed orders, and the block's body, whose hash in the header proves them.
func (x *exchange) addOrders(response *pb.GetFillResponse, height unit.Height, sequence uint32, allowsUnmatched bool) error {
	txs, err := x.node.Txs(height)
	if err != nil {
		return err
	}
	b, err := block.Decode(txs)
	if err != nil {
		return err
	}
	unmatched := b.Body.Unmatched(int(b.Header.Fills.Count))
	if unmatched > 0 && !allowsUnmatched {
		const text = "the first %d fills of block %d close a mass bankruptcy, and have no matches in its body: set allow_unmatched, or upgrade your client"
		return refusal.Errorf(refusal.BadRequest, text, unmatched, height)
	}
	maker, taker := b.Body.OrdersOf(int(sequence) - unmatched)
	response.Body = txs[1]
	response.MakerOrder = x.describeSigned(maker)
	response.TakerOrder = x.describeSigned(taker)
	return nil
}

func (x *exchange) describeSigned(signed *envelope.Excerpt) *pb.SignedOrder {
	if signed == nil {
		return nil
	}
	order := match.OpenOrder{ID: signed.ID(), Order: signed.Action.Order}
	terms := describeOrder(&x.terms().Markets[order.Order.Market], &order)
	terms.Filled = "" // it is not part of what was signed
	return &pb.SignedOrder{Terms: terms, Signer: signed.Signer.String(), Excerpt: signed.Append(nil)}
}

func (x *exchange) GetIndex(
	ctx context.Context, request *connect.Request[pb.GetIndexRequest],
) (*connect.Response[pb.GetIndexResponse], error) {
	height := unit.Height(request.Msg.Height)
	if height == 0 {
		return nil, refusal.Errorf(refusal.BadRequest, "heights start at 1")
	}
	return query(ctx, x, func(ctx context.Context) (*pb.GetIndexResponse, error) {
		record, err := x.committed(ctx, height)
		if err != nil {
			return nil, err
		}
		return x.describeIndex(record), nil
	})
}

func (x *exchange) describeIndex(record *archive.Record) *pb.GetIndexResponse {
	render := renderer{charters: x.charters, leaves: true, proofs: true}
	response := &pb.GetIndexResponse{Block: render.block(record)}
	if record.Empty() {
		return response
	}
	response.Index = record.Index.Append(nil)
	for i, p := range record.Index.Prices {
		m := &x.terms().Markets[i]
		described := &pb.IndexPrice{Market: m.Name, Price: m.FormatPrice(p.Price), Stale: p.Stale}
		response.Prices = append(response.Prices, described)
	}
	return response
}

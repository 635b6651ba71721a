package liar

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// reporter is the liar's hand in the streams that its clients read.
type reporter struct{ *liar }

func (reporter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (reporter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (r reporter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		stream := &falseStream{StreamingHandlerConn: conn, liar: r.liar}
		// A session names its account in its URL, and a stream in its request.
		stream.victim, _ = unit.ParseAddress(conn.Peer().Query.Get("account"))
		return next(ctx, stream)
	}
}

type falseStream struct {
	connect.StreamingHandlerConn
	*liar
	victim unit.Address
}

func (s *falseStream) Receive(message any) error {
	err := s.StreamingHandlerConn.Receive(message)
	if request, ok := message.(*pb.FillsRequest); ok && len(request.Accounts) > 0 {
		_ = s.victim.UnmarshalText([]byte(request.Accounts[0])) // the API refuses a bad one
	}
	return err
}

func (s *falseStream) Send(message any) error {
	if page, ok := message.(*pb.FillsPage); ok && page.GetBlock().GetFills() > 0 && s.tries(workload.FalseReport) {
		message = s.falsify(proto.CloneOf(page))
	}
	if update, ok := message.(*pb.SessionUpdate); ok && len(update.Blocks) > 0 {
		message = s.falsifyUpdate(update)
	}
	return s.StreamingHandlerConn.Send(message)
}

// falsifyUpdate tells a session the same lie, about the first of an update's blocks that has fills.
func (s *falseStream) falsifyUpdate(update *pb.SessionUpdate) *pb.SessionUpdate {
	for i, b := range update.Blocks {
		header, err := wire.Decode[block.Header](b.Proof.Header)
		if err != nil || header.Fills.Count == 0 {
			continue
		}
		if !s.tries(workload.FalseReport) {
			break
		}
		update = proto.CloneOf(update)
		b = update.Blocks[i]
		page := s.falsify(&pb.FillsPage{Height: uint64(header.Height), Block: &pb.Block{Proof: b.Proof}, Leaves: b.Fills})
		b.Fills = page.Leaves
		break
	}
	return update
}

// falsify makes a true fill larger, or else invents one. Every other time it also
// rewrites the header, so that the fill's own proof holds and only the commit does not.
func (s *falseStream) falsify(page *pb.FillsPage) *pb.FillsPage {
	fill := &block.Fill{Price: 1, Taker: block.Party{Account: s.victim, Order: 1}}
	leaf := new(pb.Leaf)
	if len(page.Leaves) > 0 {
		leaf = page.Leaves[0]
		fill, _ = wire.Decode[block.Fill](leaf.Item) // this validator has just encoded it
	}
	fill.Size++
	leaf.Item = fill.Append(nil)
	if header, err := wire.Decode[block.Header](page.Block.GetProof().GetHeader()); err == nil && page.Height%2 == 0 {
		leaf.Index, leaf.Path = 0, nil
		header.Fills = block.List{Root: merkle.Leaf(leaf.Item), Count: 1}
		page.Block.Proof.Header, page.Block.Fills = header.Append(nil), 1
	}
	page.Leaves = []*pb.Leaf{leaf}
	return page
}

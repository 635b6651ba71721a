package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// fillLister is a validator that answers ListFills as it likes.
type fillLister struct {
	halyardv1connect.UnimplementedExchangeHandler
	list func(from *pb.Cursor) *pb.ListFillsResponse
}

func (l fillLister) ListFills(_ context.Context, r *connect.Request[pb.FillsRequest]) (*connect.Response[pb.ListFillsResponse], error) {
	return connect.NewResponse(l.list(r.Msg.From)), nil
}

// listerThenHonest is a client that tries the lister first, and then an honest validator.
func listerThenHonest(t *testing.T, chain *chain, lister fillLister) *Client {
	_, handler := halyardv1connect.NewExchangeHandler(lister)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	honest := (&validator{chain: chain}).start(t)
	c, err := New(Config{Genesis: chain.genesis, Endpoints: []string{server.URL, honest.server.URL}, Patience: 200 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// A bot that polls PastFills over adjoining ranges, as `halyard fills` does, must get each fill once.
func TestALiarCannotHavePastFillsRepeatAFillOfAnotherRange(t *testing.T) {
	for name, hidesHeights := range map[string]bool{"control": false, "pages of height 0": true} {
		t.Run(name, func(t *testing.T) {
			chain, want := tradingChain()
			c := listerThenHonest(t, chain, fillLister{list: func(from *pb.Cursor) *pb.ListFillsResponse {
				list := &pb.ListFillsResponse{Next: &pb.Cursor{Height: lastHeight + 1}}
				for _, b := range chain.blocks[from.Height-1:] {
					page := &pb.FillsPage{Height: uint64(b.signed.Height), Block: &pb.Block{Proof: b.proof}, Leaves: fillsOf([]string{trader.String()})(b)}
					if hidesHeights {
						page.Height = 0
					}
					list.Pages = append(list.Pages, page)
				}
				return list
			}})
			var got []Fill
			for _, height := range []Cursor{{Height: 2}, {Height: 3}, {Height: 4}, {Height: 5}} {
				blocks, err := c.PastFills(deadline(t), height.Height, height.Height, trader)
				if err != nil {
					t.Fatal(err)
				}
				for _, b := range blocks {
					got = append(got, b.Fills...)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("the trader has %d fills, and the client gave %d as proved", len(want), len(got))
			}
		})
	}
}

// "A validator can delay. Client notices within a few times its Patience."
func TestALiarCannotKeepPastFillsAskingForEver(t *testing.T) {
	chain, want := tradingChain()
	var calls atomic.Int64
	c := listerThenHonest(t, chain, fillLister{list: func(from *pb.Cursor) *pb.ListFillsResponse {
		calls.Add(1)
		time.Sleep(time.Millisecond)
		return &pb.ListFillsResponse{More: true, Next: &pb.Cursor{Height: from.Height, Sequence: from.Sequence + 1}}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 25*c.config.Patience)
	defer cancel()
	blocks, err := c.PastFills(ctx, 2, lastHeight, trader)
	if err != nil || len(blocks) != len(want)/3 {
		t.Errorf("after 25 times its patience and %d empty answers, the client has not asked the honest validator: %v", calls.Load(), err)
	}
}

func TestALiarCannotHideAFillFromAListOfEveryones(t *testing.T) {
	chain, _ := tradingChain()
	count := func(validators ...*validator) (fills int) {
		blocks, err := connectTo(t, patient, validators...).PastFills(deadline(t), 2, lastHeight)
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range blocks {
			fills += len(b.Fills)
		}
		return fills
	}
	want := count(&validator{chain: chain})
	for name, hide := range map[string]func(*showing){
		"one fill":  func(s *showing) { s.leaves = s.leaves[1:] },
		"the block": func(s *showing) { s.leaves = nil },
	} {
		if got := count(&validator{chain: chain, tamper: at(liedAt, hide)}, &validator{chain: chain}); got != want || want == 0 {
			t.Errorf("a liar hid %s, and the client gave %d of %d fills", name, got, want)
		}
	}
}

package api

import (
	"math"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// Bug 184.
func TestAnEmptyBlocksPageOfDepthHasItsChangesOrSaysThatItLacksThem(t *testing.T) {
	v := start(t, nil)
	v.Apply(nil) // The book skips this one.
	followed := v.Apply(nil)
	v.Archive.PublishBook(followed, nil, nil, []block.Level{{Price: 100_000}})
	v.Apply(nil) // And it is lost before this one.
	v.Lag.Store(math.MaxInt64)

	for range 2 {
		request := &pb.DepthRequest{From: &pb.Cursor{Height: 1}}
		stream := must(v.client().StreamDepth(t.Context(), connect.NewRequest(request)))
		for range 3 {
			if !stream.Receive() {
				t.Fatal(stream.Err())
			}
			page := stream.Msg()
			isKnown := page.Height == uint64(followed)
			if page.Incomplete == isKnown || (len(page.Changes) == 1) != isKnown {
				t.Errorf("the page is %v", page)
			}
		}
		_ = stream.Close()
		v.restart()
	}
}

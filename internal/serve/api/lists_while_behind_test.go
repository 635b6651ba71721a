package api

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// docs/api/streams.md: the lists give the pages "up to the present", and a client calls again "while more is true".
// A validator that has come back with an old or empty disk knows that it does not have the present.
func TestAValidatorThatIsCatchingUpDoesNotSayThatThereAreNoMoreFills(t *testing.T) {
	v := start(t, nil)
	v.Commit(v.sign("ana", order(unit.Buy, 1, 100_000)))
	v.Behind.Store(true)
	c, accounts := v.client(), []string{testkit.Address("ana").String()}
	control := failure(t, c.GetAccount, &pb.GetAccountRequest{Account: accounts[0]})
	equal(t, "the control, GetAccount", refusalIn(control).GetCode(), "catching_up")

	for name, from := range map[string]*pb.Cursor{"the latest blocks": nil, "a height that it lacks": {Height: 500}} {
		fills, err := c.ListFills(t.Context(), connect.NewRequest(&pb.FillsRequest{Accounts: accounts, From: from}))
		if err == nil && !fills.Msg.More {
			t.Errorf("ListFills of %s says that there are %d pages and no more", name, len(fills.Msg.Pages))
		}
		outcomes, err := c.ListOutcomes(t.Context(), connect.NewRequest(&pb.OutcomesRequest{Accounts: accounts, From: from}))
		if err == nil && !outcomes.Msg.More {
			t.Errorf("ListOutcomes of %s says that there are %d pages and no more", name, len(outcomes.Msg.Pages))
		}
	}
}

// With no cursor the list is of the latest 256 blocks. This validator jumped over most of them, and has yet to fetch their fills.
func TestAListOfTheLatestFillsDoesNotPassOverAJumpInSilence(t *testing.T) {
	v := start(t, nil)
	state, _ := v.Ledger()
	if err := v.Archive.Jump(state, 1000); err != nil {
		t.Fatal(err)
	}
	v.restart()
	v.Commit()
	c := v.client()
	control := failure(t, c.ListFills, &pb.FillsRequest{From: &pb.Cursor{Height: 900}})
	equal(t, "the control, from height 900", refusalIn(control).GetCode(), "not_kept")

	if list, err := c.ListFills(t.Context(), connect.NewRequest(&pb.FillsRequest{})); err == nil && list.Msg.Next.GetHeight() > 1000 {
		t.Errorf("it lacks 255 of the latest 256 blocks, but lists %d pages, with more = %v and the next height %d",
			len(list.Msg.Pages), list.Msg.More, list.Msg.Next.GetHeight())
	}
}

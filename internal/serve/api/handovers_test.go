package api

import (
	"strings"
	"testing"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestHandoversComeInPages(t *testing.T) {
	v := start(t, nil)
	v.handovers = handover.New("test", handovertest.Of(0).Members())
	for i := range maxHandovers + 2 {
		if err := v.handovers.Add(handovertest.Of(i).HandOver("test", unit.Height(10*i+10), handovertest.Of(i+1))); err != nil {
			t.Fatal(err)
		}
	}
	first := call(t, v.client().ListHandovers, &pb.ListHandoversRequest{})
	equal(t, "the first page", len(first.Handovers), maxHandovers)
	last := call(t, v.client().ListHandovers, &pb.ListHandoversRequest{FromHeight: first.NextHeight})
	equal(t, "the last page", len(last.Handovers), 2)
	equal(t, "what follows it", last.NextHeight, 0)
	equal(t, "its first key", unit.Key(last.Handovers[0].Next[0].Key), handovertest.Of(maxHandovers + 1).Members()[0].Key)
}

func TestANodeThatIsBehindDoesNotCallItsHandoversWhole(t *testing.T) {
	v := start(t, nil)
	v.handovers = handover.New("test", handovertest.Of(0).Members())
	for _, isBehind := range []bool{false, true} {
		v.Behind.Store(isBehind)
		equal(t, "incomplete", call(t, v.client().ListHandovers, &pb.ListHandoversRequest{}).Incomplete, isBehind)
	}
}

func TestAncestryLeadsFromTheNewestHeaderToAnOldOne(t *testing.T) {
	v := start(t, nil)
	for range 4 {
		v.Commit()
	}
	c, top := v.client(), uint64(v.Archive.Height())
	newest, err := handover.ParseHeader(v.Genesis.ChainID, call(t, c.GetAncestry, &pb.GetAncestryRequest{Height: 1}).Headers[0])
	equal(t, "the newest header's error", err, nil)
	l := handover.NewLineage(newest)
	equal(t, "the error", l.Extend(call(t, c.GetAncestry, &pb.GetAncestryRequest{Height: 1, FromHeight: top}).Headers...), nil)
	equal(t, "the height reached", l.Nearest(1), 1)

	for want, requests := range map[string][]*pb.GetAncestryRequest{
		"bad_request": {{}, {Height: 2, FromHeight: 2}},
		"not_kept":    {{Height: 1, FromHeight: top + 1}, {Height: 1, FromHeight: 1<<64 - 1}},
	} {
		for _, request := range requests {
			if got := failure(t, c.GetAncestry, request); !strings.Contains(got.Error(), want) {
				t.Errorf("%v: %s", request, got)
			}
		}
	}
}

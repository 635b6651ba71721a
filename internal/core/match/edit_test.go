package match_test

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// edit signs an edit of one of ana's bids, after any other actions.
func (v *venue) edit(old unit.ID, first ...envelope.Action) *envelope.Envelope {
	o := bidAt(95_000)
	o.Replaces = old
	return v.sign("ana", append(first, envelope.Action{Kind: envelope.WithOptions, Options: envelope.OrKeepOld}, testkit.Place(o))...)
}

func lastReason(r *match.Result) refusal.Code {
	outcomes := r.Statements[0].Outcomes
	return outcomes[len(outcomes)-1].Reason
}

func TestAnEditIsRefusedBeforeProtocol4(t *testing.T) {
	g := testkit.Genesis(4, 1, "ana")
	g.Upgrade.Founding = genesis.Protocol3
	v := newVenue(t, g)
	if err := v.state.Admit(v.edit(1), 0, v.time); refusal.CodeOf(err) != refusal.BadRequest || !strings.Contains(err.Error(), "protocol 4") {
		t.Errorf("the gate says %v", err)
	}
}

func TestAnEditDoesNothingIfOnlyCancelsAreCarriedOut(t *testing.T) {
	g := testkit.Genesis(4, 1, "ana")
	g.Rules.HaltGap = 5 * unit.Second
	v := newVenue(t, g)
	bid := v.sign("ana", testkit.Place(bidAt(96_000)))
	v.commit(bid)
	expectOldOrder := func(when string) {
		t.Helper()
		if open := v.openOrders("ana"); len(open) != 1 || open[0] != bid.Nonce {
			t.Errorf("%s the open orders are %v, and not %d", when, open, bid.Nonce)
		}
	}

	v.commit(v.edit(bid.Nonce, envelope.Action{Kind: envelope.Cancel, Target: 1}).WithoutPlacements())
	expectOldOrder("after a split envelope")

	v.time += 20 * unit.Second
	if r := v.commit(v.edit(bid.Nonce)); lastReason(r) != refusal.CancelOnly {
		t.Errorf("in a cancel-only block the outcomes are %+v", r.Statements)
	}
	expectOldOrder("after a cancel-only block")
}

// The old order and its stop must stay.
func TestAnEditThatTheReviewWouldDropIsDroppedFirst(t *testing.T) {
	editOf := func(old unit.ID, o envelope.Order) []envelope.Action {
		o.Replaces = old
		return []envelope.Action{{Kind: envelope.WithOptions, Options: envelope.OrKeepOld}, testkit.Place(o)}
	}
	t.Run("beyond a vault's cost limit", func(t *testing.T) {
		v := newVenue(t, testkit.Genesis(4, 1, "ana"))
		vault, o := v.openVault(), bidAt(99_000)
		o.Size = 5_000
		old := testkit.SignFor(testkit.Key("ana"), vault, unit.ID(v.time), testkit.Place(o))
		v.commit(old)
		o.Price = 101_000
		r := v.commit(testkit.SignFor(testkit.Key("ana"), vault, unit.ID(v.time), editOf(old.Nonce, o)...))
		if open := v.matcher.OpenOrders(vault); len(open) != 1 || open[0].ID != old.Nonce || lastReason(r) != refusal.VaultLimit {
			t.Errorf("the outcomes are %+v", r.Statements)
		}
	})
	t.Run("behind an order that closes the whole position", func(t *testing.T) {
		g := testkit.Genesis(4, 1)
		addAccount(g, "ana", 10_000, -100)
		addAccount(g, "ben", 10_000, 100)
		v, o := newVenue(t, g), bidAt(99_000)
		o.ReduceOnly = true
		old := v.sign("ana", testkit.Place(bidAt(95_000)))
		v.commit(old, v.sign("ana", testkit.Place(o)))
		o.Price = 98_000
		r := v.commit(v.sign("ana", editOf(old.Nonce, o)...))
		if len(v.openOrders("ana")) != 2 || lastReason(r) != refusal.NothingToReduce {
			t.Errorf("the outcomes are %+v", r.Statements)
		}
	})
}

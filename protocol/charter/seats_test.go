package charter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func founded(validators int) charter.History {
	return charter.Founding(testkit.WithOperators(testkit.Genesis(validators, 1)))
}

func TestAReplacedSeatKeepsItsNumberAndLosesItsVoice(t *testing.T) {
	h := founded(4)
	g := h.Newest()
	d := testkit.Amend(h, testkit.Replace(0, 4))
	text, err := d.Marshal()
	require.NoError(t, err)
	parsed, err := charter.ParseDecree(text)
	require.NoError(t, err)
	require.Equal(t, d, parsed)

	require.NoError(t, h.Admit(d, g.Hash(), 10, 0))
	h = h.Enact(d, 10, &g.Rules)
	begins := h[h.Last()].Height
	powers := func(height unit.Height) (all []int64) {
		for _, v := range h.SeatsAt(height) {
			all = append(all, v.Power)
		}
		return all
	}
	require.Equal(t, []int64{1, 1, 1, 1, 0}, powers(begins-1))
	require.Equal(t, []int64{0, 1, 1, 1, 1}, powers(begins))
	require.Equal(t, []unit.Height{1, begins}, []unit.Height{h.SeatedFrom(begins - 1), h.SeatedFrom(begins)})
	require.Equal(t, g.Hash(), h.Newest().Hash())

	next := testkit.Amend(h, testkit.Replace(1, 5))
	next.Signatures = next.Signatures[1:]
	operators := h.Operators(h.Last())
	require.ErrorContains(t, next.CheckSignatures(h.Newest(), operators), "needs 3")
	next.Sign(g.ChainID, 4, testkit.OperatorKey(4))
	require.NoError(t, next.CheckSignatures(h.Newest(), operators))
	next.Sign(g.ChainID, 0, testkit.OperatorKey(0))
	require.ErrorContains(t, next.CheckSignatures(h.Newest(), operators), "seat 0 is retired")
}

func TestAnUnsafeChangeOfSeatsIsRefused(t *testing.T) {
	type changes = charter.SeatChanges
	for _, c := range []struct {
		validators int
		edit       func(*changes)
		want       string
	}{
		{4, func(c *changes) { c.Retire = []string{"nobody"} }, "no sitting validator"},
		{4, func(c *changes) { c.Retire = []string{"v0", "v0"} }, "no sitting validator"},
		{19, func(c *changes) { c.Retire = []string{"v0", "v1"} }, "may retire one seat"},
		{20, func(c *changes) { c.Retire, c.Add = []string{"v0", "v1"}, append(c.Add, testkit.Seat(31)) }, ""},
		{19, func(c *changes) { c.Add = append(c.Add, testkit.Seat(31)) }, "may add one seat"},
		{4, func(c *changes) { c.Add[0].Power = 2 }, "no stronger than the strongest"},
		{4, func(c *changes) { c.Add[0].Power = 0 }, "power is 0"},
		{4, func(c *changes) { c.Add[0].Key = testkit.Seat(0).Key }, "the same key"},
		{4, func(c *changes) { c.Add[0].NodeKey = testkit.Seat(2).Key }, "the same key"},
		{4, func(c *changes) { c.Add[0].OperatorKey = unit.Key{} }, "needs an operator key"},
		{4, func(c *changes) { c.Add[0].Name = "v0" }, "has been used"},
		{4, func(c *changes) { c.Add[0].Contact.Orders = "nowhere" }, "a host and a port"},
		{1, func(*changes) {}, "add the new seat first"},
		{1, func(c *changes) { c.Add = nil }, "no validator would be left"},
		{1, func(c *changes) { c.Retire = nil }, ""},
	} {
		h, a := founded(c.validators), testkit.Replace(0, 30)
		c.edit(&a.Seats)
		err := h.Admit(testkit.Amend(h, a), h.Newest().Hash(), 10, 0)
		if c.want == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, c.want)
		}
	}
}

func TestNoChangeOfSeatsMayEndAllDecrees(t *testing.T) {
	admit := func(h charter.History, seats charter.SeatChanges) error {
		return h.Admit(testkit.Amend(h, charter.Amendment{Seats: seats}), h.Newest().Hash(), 10, 0)
	}
	add := charter.SeatChanges{Add: []charter.Seat{testkit.Seat(400)}}
	require.NoError(t, admit(founded(358), add))
	require.ErrorContains(t, admit(founded(359), add), "no further decree")

	g := testkit.WithOperators(testkit.Genesis(7, 1))
	clear(g.Upgrade.Operators[5:])
	retire := charter.SeatChanges{Retire: []string{"v0"}}
	require.ErrorContains(t, admit(charter.Founding(g), retire), "no further decree")
	g.Upgrade.Founding = 2
	require.NoError(t, admit(charter.Founding(g), retire), "blocks of protocol 2 must replay")
}

func TestEveryNetworkThatCanBeFoundedCanPassADecree(t *testing.T) {
	for founders, isAccepted := range map[int]bool{359: true, 360: false} {
		h := founded(founders)
		g := h.Newest()
		require.NoError(t, g.Validate())

		signed := testkit.Amend(h, charter.Amendment{Listings: testkit.Listing("NEW")})
		received, err := wire.Decode[charter.Decree](signed.Append(nil))
		if !isAccepted {
			require.ErrorContains(t, g.Validators.CheckFounders(), "no decree could ever pass")
			require.Error(t, err, "founders are refused who could pass a decree")
			continue
		}
		require.NoError(t, g.Validators.CheckFounders())
		require.NoError(t, err, "no node can read a decree that a quorum has signed")
		require.NoError(t, received.CheckSignatures(g, h.Operators(h.Last())))
		require.NoError(t, h.Admit(received, g.Hash(), 10, 0))
	}
}

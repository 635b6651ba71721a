package readindex

import (
	"errors"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/charter"
)

// Validator 0 is at block 9, the last that the founders decide. Seat 4 then replaces seat 1, which stays where it was.
func TestOnlyTheValidatorsOfTheNextBlockCanConfirmAHeight(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	g.Rules.DecreeNotice = 8
	charters := testkit.Reseated(charter.Founding(g), testkit.Replace(1, 4), 10)
	for name, c := range map[string]struct {
		peers     []uint64
		confirmed bool
	}{
		"the leaver and a liar make a quorum of the founders": {[]uint64{9, 9, 10, 10}, false},
		"the newcomer completes a quorum":                     {[]uint64{silent, 9, silent, 9}, true},
		"the new validators have precommitted nothing lately": {[]uint64{silent, 1, 1, 1}, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, c.peers...)
			r.cfg.Charters = func() charter.History { return charters }
			index, err := r.Confirm(t.Context())
			if c.confirmed && (err != nil || index != 9) || !c.confirmed && !errors.Is(err, ErrUnconfirmed) {
				t.Errorf("%s: the read index is %d, %v", name, index, err)
			}
		})
	}

	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, 9, 10, 10)
		r.cfg.Charters = func() charter.History { return charters }
		r.head.Store(voter.Head{Height: 8})
		time.AfterFunc(time.Second/2, func() { r.head.Store(voter.Head{Height: 9}) })
		time.AfterFunc(time.Second, func() { r.head.Store(voter.Head{Height: 10}) })
		if index, err := r.Confirm(t.Context()); err != nil || index != 10 {
			t.Errorf("a question that waited across the change got the founders' index: %d, %v", index, err)
		}
	})
}

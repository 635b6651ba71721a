package lane_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const blockBegan = 1000 * unit.Second

// A sealed is a batch of one envelope.
type sealed struct {
	origin  unit.Validator
	stamp   unit.Time
	account int
}

// mergeOrder gives the places in the list of a block's batches, in the order in which it takes them.
// The list is by origin. Each block has other hashes.
func mergeOrder(t *testing.T, block, lanes int, list []sealed) (order []int) {
	return orderIn(t, merge(block, lanes, list), list)
}

func merge(block, lanes int, list []sealed) lane.Span {
	var batches []lane.Checked
	for i, s := range list {
		e := &envelope.Envelope{Seal: envelope.Seal{Account: unit.Address{byte(s.account)}, Nonce: unit.ID(i)}}
		b := lane.Seal(testkit.ChainID, testkit.ValidatorKey(0), lane.Header{
			Origin: s.origin, Number: uint64(i + 1), Stamp: s.stamp, Previous: unit.Sum(fmt.Append(nil, block)),
		}, new(lane.Contents))
		batches = append(batches, lane.Checked{Batch: b, Verdict: lane.Sound, Contents: &lane.Contents{Envelopes: []*envelope.Envelope{e}}})
	}
	return lane.Merge(batches, lanes)
}

func orderIn(t *testing.T, span lane.Span, list []sealed) (order []int) {
	for i, e := range span.Envelopes {
		if span.Origins[i] != list[e.Nonce].origin {
			t.Fatalf("an envelope of lane %d is put down to lane %d", list[e.Nonce].origin, span.Origins[i])
		}
		order = append(order, int(e.Nonce))
	}
	return order
}

func TestNoStampBuysFirstPlaceInABlock(t *testing.T) {
	const lanes, blocks = 10, 300
	for _, stamp := range []unit.Time{blockBegan - unit.Millisecond, blockBegan - 60*unit.Second, math.MinInt64} {
		list := []sealed{{0, stamp, 0}}
		for honest := 1; honest < lanes; honest++ {
			list = append(list, sealed{unit.Validator(honest), blockBegan + unit.Time(honest)*25*unit.Millisecond, honest})
		}
		first := 0
		for block := range blocks {
			if mergeOrder(t, block, lanes, list)[0] == 0 {
				first++
			}
		}
		if first > 2*blocks/lanes {
			t.Errorf("with the stamp %d, one lane of %d was first in %d blocks of %d", stamp, lanes, first, blocks)
		}
	}
}

// The two liars have 6% of the power, and two seats of five.
func TestManySmallLiarsCannotHaveASlotToThemselves(t *testing.T) {
	const blocks = 200
	g := testkit.Genesis(5, 1)
	list := []sealed{{0, blockBegan - unit.Second, 0}, {1, blockBegan - unit.Second, 1}}
	g.Validators[0].Power, g.Validators[1].Power = 1, 1
	for honest := 2; honest < len(g.Validators); honest++ {
		g.Validators[honest].Power = 10
		list = append(list, sealed{unit.Validator(honest), blockBegan, honest})
	}
	for protocol, areAlwaysFirst := range map[genesis.Protocol]bool{genesis.Protocol4: true, genesis.Protocol5: false} {
		g.Upgrade.Founding = protocol
		charters, first := charter.Founding(g), 0
		for block := range blocks {
			span, _ := merge(block, len(list), list).Under(charters, charters.At(1))
			if orderIn(t, span, list)[0] < 2 {
				first++
			}
		}
		if areAlwaysFirst && first < blocks || !areAlwaysFirst && first > blocks/2 {
			t.Errorf("in protocol %d a liar was first in %d blocks of %d", protocol, first, blocks)
		}
	}
}

func TestTheDrawKeepsTheOrderOfALaneOfAnAccountAndOfABacklog(t *testing.T) {
	const ms = unit.Millisecond
	list := []sealed{
		{0, blockBegan, 1}, {0, blockBegan + 10*ms, 2}, {0, blockBegan + 2000*ms, 3},
		{1, blockBegan + 30*ms, 4},
		{2, blockBegan + 20*ms, 4},
		{3, blockBegan + 1000*ms, 5},
	}
	for block := range 50 {
		order := mergeOrder(t, block, 4, list)
		before := func(a, b int) bool { return slices.Index(order, a) < slices.Index(order, b) }
		if !before(0, 1) || !before(4, 3) || !slices.Equal(order[4:], []int{5, 2}) {
			t.Fatalf("block %d takes them in the order %v", block, order)
		}
	}
}

// frontRuns counts the blocks of 100 in which the list's first envelope, which is a liar's, goes before its last.
func frontRuns(t *testing.T, list []sealed) (count int) {
	for block := range 100 {
		order := mergeOrder(t, block, 4, list)
		if slices.Index(order, 0) < slices.Index(order, len(list)-1) {
			count++
		}
	}
	return count
}

// The liar has seen the victim's order. It backdates its own, and puts any old envelope of the victim's beside it.
func TestAReplayedEnvelopeDoesNotPushItsAccountsOrderBack(t *testing.T) {
	const liar, victim = 1, 2
	list := []sealed{{0, blockBegan - 2, liar}, {0, blockBegan - 1, victim}, {1, blockBegan, victim}}
	if count := frontRuns(t, list); count > 70 {
		t.Errorf("the liar went before its victim in %d blocks of 100", count)
	}
}

// The liar's account keeps an envelope that does nothing at the front of every lane, and then backdates its real order.
func TestAnAccountCannotKeepAPlaceForABackdatedOrder(t *testing.T) {
	const liar, victim = 1, 2
	list := []sealed{{0, blockBegan - 1, liar}, {1, blockBegan, liar}, {1, blockBegan + 1, victim}}
	if count := frontRuns(t, list); count > 70 {
		t.Errorf("the liar went before its victim in %d blocks of 100", count)
	}
}

// Each list has the liar's real order first and its victim's last. The rest is what the liar adds to better its chance.
func TestAnAccountHasOneChanceHoweverManyLanesItUses(t *testing.T) {
	const liar, victim = 1, 2
	for name, list := range map[string][]sealed{
		"a place and a replay":     {{0, blockBegan - 2, liar}, {0, blockBegan - 1, victim}, {1, blockBegan, liar}, {1, blockBegan + 1, victim}},
		"its order in three lanes": {{0, blockBegan - 1, liar}, {1, blockBegan, liar}, {2, blockBegan, liar}, {3, blockBegan, victim}},
		"a replay in three lanes": {
			{0, blockBegan - 2, liar}, {0, blockBegan - 1, victim}, {1, blockBegan - 1, victim}, {2, blockBegan - 1, victim}, {3, blockBegan, victim},
		},
	} {
		if count := frontRuns(t, list); count < 35 || count > 65 {
			t.Errorf("with %s, the liar went before its victim in %d blocks of 100", name, count)
		}
	}
}

// The peak puts about 30,000 envelopes into a block if each has one action.
func BenchmarkMerge(b *testing.B) {
	var batches []lane.Checked
	for i := range 600 {
		contents := new(lane.Contents)
		for j := range 50 {
			account := (50*i + j) % 20_000
			contents.Envelopes = append(contents.Envelopes, &envelope.Envelope{Seal: envelope.Seal{Account: unit.Address{byte(account), byte(account >> 8)}}})
		}
		header := lane.Header{Origin: unit.Validator(i / 10), Number: uint64(i%10 + 1), Stamp: blockBegan + unit.Time(i%10)*25*unit.Millisecond}
		batch := lane.Seal(testkit.ChainID, testkit.ValidatorKey(0), header, new(lane.Contents))
		batches = append(batches, lane.Checked{Batch: batch, Verdict: lane.Sound, Contents: contents})
	}
	for b.Loop() {
		lane.Merge(slices.Clone(batches), 60)
	}
}

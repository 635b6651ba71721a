package gate

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lateRig is a gate whose shared allowance for late cancels is spent, at a validator
// that knows which orders are open. All that the rig signs is older than the nonce window.
type lateRig struct {
	*validator
	*admission.Queue
	t    *testing.T
	gate *Gate
}

// withLateRig runs a test on a clock that stands still, so that no allowance fills again.
func withLateRig(t *testing.T, test func(*testing.T, *lateRig)) {
	bubble.Test(t, func(t *testing.T) {
		r := &lateRig{validator: newValidator(traders()), t: t}
		r.Queue = r.newQueue()
		r.nonce -= unit.ID((2 * time.Hour).Microseconds())
		now := unit.TimeOf(time.Now())
		r.Adopt(admission.NewBook(), now, now-unit.Second*60)
		r.gate = New(r)
		r.gate.limiter.latecomers.cancels = *rate.NewLimiter(0, 0)
		test(t, r)
	})
}

func (r *lateRig) newQueue() *admission.Queue {
	return admission.New(0, r.state.Genesis().Rules.NonceBehind)
}

// burstOf is how many cancels an account may send at once.
func (r *lateRig) burstOf(owner string) int {
	openOrders, perSecond, _ := r.state.Limits(testkit.Address(owner))
	_, burst := bursts(openOrders, perSecond)
	return burst
}

func (r *lateRig) report(owner string, outcome block.Outcome) {
	r.Followed([]block.Statement{{Account: testkit.Address(owner), Outcomes: []block.Outcome{outcome}}}, []match.Terms{{}})
}

func (r *lateRig) rest(owner string, name unit.ClientID) unit.ID {
	r.nonce++
	r.report(owner, block.Outcome{ID: r.nonce, ClientID: name, Status: block.Resting})
	return r.nonce
}

func (r *lateRig) signMany(owner string, count int, action envelope.Action) [][]byte {
	raws := make([][]byte, count)
	for i := range raws {
		raws[i] = r.sign(owner, action).Raw
	}
	return raws
}

func (r *lateRig) send(raws ...[]byte) string { return admit(trusted(r.t), r.gate, raws...) }

func (r *lateRig) received(raws ...[]byte) int { return strings.Count(r.send(raws...), "received") }

func cancelOf(id unit.ID) envelope.Action { return envelope.Action{Kind: envelope.Cancel, Target: id} }

func cancelNamed(name unit.ClientID) envelope.Action {
	return envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: name}}
}

func TestLateCancelsOfOpenOrdersPassThoughTheSharedAllowanceIsSpent(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		var byID, byName [][]byte
		for i := range byte(100) {
			name := unit.ClientID{1, i}
			r.rest("ana", name)
			byName = append(byName, r.sign("ana", cancelNamed(name)).Raw)
			byID = append(byID, r.sign("ana", cancelOf(r.rest("ana", unit.ClientID{}))).Raw)
		}
		equal(t, "by ID", r.received(byID...), len(byID))
		equal(t, "by client ID", r.received(byName...), len(byName))
		equal(t, "of a market", r.send(r.sign("ana", envelope.Action{Kind: envelope.CancelMarket}).Raw), "received")
		equal(t, "of everything", r.send(r.sign("ana", cancelAll).Raw), "received")
		equal(t, "a copy", r.send(byID[0]), "replayed")
	})
}

func TestReplaysNeitherFloodTheLaneNorKeepOutALateCancelOfAnOpenOrder(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		name := unit.ClientID{1}
		ended := r.rest("poor", name)
		byID, byName := r.signMany("poor", 50, cancelOf(ended)), r.signMany("poor", 50, cancelNamed(name))
		ofAll := r.signMany("poor", 50, cancelAll)
		r.report("poor", block.Outcome{ID: ended, ClientID: name, Status: block.Cancelled})
		equal(t, "replays while no order is open", r.received(slices.Concat(byID, byName, ofAll)...), 0)

		open := r.rest("poor", name)
		equal(t, "replays by ID", r.received(byID...), 0)
		equal(t, "replays of a client ID that is in use again", r.received(byName...), 0)
		equal(t, "replays of cancels of everything", r.received(ofAll...), 0)
		equal(t, "the open order's, by ID", r.send(r.sign("poor", cancelOf(open)).Raw), "received")
		equal(t, "and by client ID", r.send(r.sign("poor", cancelNamed(name)).Raw), "received")
	})
}

func TestBackdatedCancelsAreLimitedAndSpareTheUsualAllowance(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		open := r.rest("poor", unit.ClientID{})
		burst := r.burstOf("poor")
		equal(t, "backdated cancels", r.received(r.signMany("poor", burst+10, cancelOf(open))...), burst)

		r.nonce = unit.ID(time.Now().UnixMicro())
		equal(t, "a fresh one", r.send(r.sign("poor", cancelOf(open)).Raw), "received")
	})
}

func TestAValidatorWithNoBookDoesNotTakeEveryReplayForUseful(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		r.Queue = r.newQueue()
		equal(t, "replays", r.received(r.signMany("ana", 50, cancelOf(1))...), unsureBurst)
	})
}

func TestReplaysCannotKeepOutALateCancelOfEverything(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		replays := r.signMany("ana", 50, cancelAll)
		r.rest("ana", unit.ClientID{})
		r.send(replays...)
		equal(t, "the cancel that reaches the order", r.send(r.sign("ana", cancelAll).Raw), "received")
	})
}

func TestLateCancelsOfMarketsPassExactlyIfTheyReachAnOrder(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		const markets = 20
		book := admission.NewBook()
		for market := range unit.Market(markets) {
			book.Add(testkit.Address("ana"), 1+unit.ID(market), unit.ClientID{}, market, false)
		}
		r.Adopt(book, unit.TimeOf(time.Now()), unit.TimeOf(time.Now()))
		ofMarket := func(market unit.Market) envelope.Action {
			return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: market}}
		}
		equal(t, "replays, of a market with no orders", r.received(r.signMany("ana", 50, ofMarket(markets))...), 0)
		for market := range unit.Market(markets) {
			equal(t, "of a market with an order", r.send(r.sign("ana", ofMarket(market)).Raw), "received")
		}
	})
}

func TestReplaysCannotKeepOutALateCancelOfAClientIDThatIsNeverOutOfUse(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		name := unit.ClientID{1}
		ended := r.rest("poor", name)
		replays := r.signMany("poor", r.burstOf("poor")+10, cancelNamed(name))
		r.rest("poor", name)
		r.report("poor", block.Outcome{ID: ended, ClientID: name, Status: block.Cancelled})
		equal(t, "replays", r.received(replays...), 0)
		equal(t, "the open order's cancel", r.send(r.sign("poor", cancelNamed(name)).Raw), "received")
	})
}

// trail gives the validator a book from before all that the rig will sign, as if it had been read back from disk.
func (r *lateRig) trail() {
	r.Queue = r.newQueue()
	r.Adopt(admission.NewBook(), r.nonce.Time(), unit.TimeOf(time.Now()))
}

// replayUnseen sends more cancels than an allowance covers, of orders that have ended since the time of a trailing book.
func (r *lateRig) replayUnseen(owner string) {
	var replays [][]byte
	for range r.burstOf(owner) + 10 {
		r.nonce++
		ended := r.nonce
		replays = append(replays, r.sign(owner, cancelOf(ended)).Raw, r.sign(owner, cancelAll).Raw)
	}
	r.send(replays...)
}

func TestReplaysCannotKeepOutALateCancelWhileTheBookTrails(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		r.trail()
		open := r.rest("poor", unit.ClientID{})
		r.replayUnseen("poor")
		equal(t, "the open order's cancel", r.send(r.sign("poor", cancelOf(open)).Raw), "received")
	})
}

func TestLateCancelsOfOrdersThatATrailingBookLacksPass(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		r.trail()
		equal(t, "by ID", r.received(r.signMany("poor", 20, cancelOf(r.nonce))...), 20)
		equal(t, "of everything", r.received(r.signMany("poor", 20, cancelAll)...), 20)
	})
}

// The validator knows no more of the open order than of those that have ended, so its late cancel looks like a replay.
// Promise P50 then has the validator say so, and take the cancel once it is signed again.
func TestATrailingValidatorTakesARefusedLateCancelOnceItIsSignedAgain(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		r.trail()
		r.nonce++
		open := r.nonce
		r.replayUnseen("poor")
		equal(t, "the late cancel", r.send(r.sign("poor", cancelOf(open)).Raw), "nonce_too_old")
		r.nonce = unit.ID(unit.TimeOf(time.Now()))
		equal(t, "the cancel, signed again", r.send(r.sign("poor", cancelOf(open)).Raw), "received")
	})
}

func TestAnObserverPassesOnAsManyLateCancelsAsAnAccountCanNeed(t *testing.T) {
	withLateRig(t, func(t *testing.T, r *lateRig) {
		r.gate.appraiser = nil
		burst := r.burstOf("poor")
		equal(t, "one account's", r.received(r.signMany("poor", burst+10, cancelOf(1))...), burst)
		equal(t, "another's", r.send(r.sign("ana", cancelOf(1)).Raw), "received")
		r.nonce = unit.ID(time.Now().UnixMicro())
		equal(t, "a fresh one of the first", r.send(r.sign("poor", cancelOf(1)).Raw), "received")
	})
}

func TestReplaysFromAnotherAddressCannotKeepOutALateCancel(t *testing.T) {
	for name, blind := range map[string]func(*lateRig){
		"a book that trails": (*lateRig).trail,
		"no book":            func(r *lateRig) { r.Queue = r.newQueue() },
		"an observer":        func(r *lateRig) { r.gate.appraiser = nil },
	} {
		withLateRig(t, func(t *testing.T, r *lateRig) {
			blind(r)
			r.nonce++
			stranger := FromAddress(trusted(t), netip.MustParseAddr("192.0.2.1"))
			admit(stranger, r.gate, r.signMany("poor", r.burstOf("poor")+2*doubtedBurst/reserveShares, cancelOf(r.nonce))...)
			equal(t, "one more replay, with "+name, admit(stranger, r.gate, r.sign("poor", cancelOf(r.nonce)).Raw), "nonce_too_old")
			owner := connectionFrom(t, "192.0.2.2")
			equal(t, "the owner's cancel, with "+name, admit(owner, r.gate, r.sign("poor", cancelOf(r.nonce)).Raw), "received")
		})
	}
}

package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// The refusal codes that the model knows.
const (
	keyNotAllowed      = 8
	insufficientMargin = 16
	wouldCross         = 18
	noLiquidity        = 19
	nothingToReduce    = 20
	selfTrade          = 21
	outsideBand        = 17
	blockFull          = 24
	orderClosed        = 25
	deadMan            = 27
	positionClosed     = 42
	siblingFilled      = 43
	entryUnfilled      = 44
	exitRefused        = 45
	withdrawalsPaused  = 47
	cancelOnly         = 50
)

// A name is an action's: each ID is taken once for an account.
type name struct {
	account wire.Address
	id      int64
}

// An action is one that was signed, with what the chain has said of it so far. A height of 0 means not yet.
type action struct {
	name
	wire.Action
	envelope *record.Signed
	copies   []*record.Call // each time it was sent, if it is its envelope's first

	read, armed, rested, ended int64
	end                        wire.Status
	filled                     int64
	lastFill                   int64 // the height of its latest fill
	cancelled                  int64 // the first height known to have read a cancel of it

	waited    int64   // the height at which an exit began to wait for its entry
	delayed   bool    // a cancel-only block has kept its trigger from firing
	armedLast bool    // its entry ended, and so armed it, when that block's triggers had already fired
	entry     *action // of an exit that has one
	sibling   *action // the other exit of its bracket

	arrival int   // its number among all orders that have rested
	cut     int64 // lots that a reduce-only order has lost, for want of a position

	slicesGone int64 // of a TWAP: how many were due in the last block that took one
}

func (a *action) String() string {
	return fmt.Sprintf("action %d of %s %+v (armed %d, rested %d, ended %d, filled %d)", a.id, a.account, a.Action, a.armed, a.rested, a.ended, a.filled)
}

func (c *checker) addSigned(e *record.Signed) {
	for i, signed := range e.Actions {
		a := &action{name: name{e.Account, e.ID + int64(i)}, Action: signed, envelope: e}
		c.actions[a.name] = a
		c.tieBracket(a)
		if owner := c.accounts[e.Account]; e.Attack == "" && (a.Kind < wire.Deposit && a.Kind != wire.Place || a.Target != 0) {
			owner.cancels = append(owner.cancels, a)
		}
	}
}

// replay takes each block in turn, and after each the checks of the answers that name its height.
func (c *checker) replay(snapshots map[int64][]func()) {
	c.last = &block{Block: &wire.Block{Height: c.Height - 1}}
	for {
		b := c.blocks[c.last.Height+1]
		if b == nil || !b.hasFills || !b.hasOutcomes && !c.mayLackOutcomes(b) {
			break
		}
		c.last = b
		switch {
		case b.Empty:
		case b.hasOutcomes:
			c.apply(b)
		default:
			c.applyWithoutOutcomes(b)
		}
		for _, check := range snapshots[b.Height] {
			check()
		}
		c.saw("blocks: replayed")
	}
	c.expect(Outcomes, c.last.seen > c.Zero+(c.Duration-longestWait).Microseconds(),
		"no validator proved the fills and outcomes of height %d, so the rest is unchecked", c.last.Height+1)
	for _, a := range c.actions {
		if attack := a.envelope.Attack; attack != "" {
			c.saw("attacks: %s", attack)
			c.expect(Signed, a.ended == 0 && a.read == 0 || a.end == wire.Refused, "%s, yet it had an effect: %v", attack, a)
		} else if a.Kind == wire.Place && a.read == 0 {
			c.saw("orders: no outcome, which is allowed")
		} else if len(a.copies) > 1 && a.read != 0 {
			c.saw("envelopes: read, and sent more than once")
		}
	}
}

// A report is an outcome with its action.
type report struct {
	*action
	wire.Outcome
}

// apply follows docs/trading.md#matching, as far as outcomes show the order of things.
func (c *checker) apply(b *block) {
	if c.checkReset(b); b.Reset {
		c.saw("blocks: reset the book")
		for _, o := range c.book {
			o.ended, o.end = b.Height, wire.Dropped
		}
		clear(c.book)
		c.resetFloor = b.Time + c.genesis.Rules.NonceAhead
	}
	c.checkCancelOnly(b)
	reports := c.reports(b)
	for _, r := range reports {
		if r.Kind != wire.Place {
			c.settle(r)
		}
	}
	c.fireSwitches()
	// An order that expires at the end of its last block may have traded in it.
	beforeFills := func(r report) bool { return r.Status == wire.Cancelled || r.Status == wire.Expired && r.expiredAt(b) }
	for _, r := range reports {
		if r.Kind == wire.Place && beforeFills(r) {
			c.takeOutcome(r, reports)
		}
	}
	leaving := map[*action]bool{}
	for _, r := range reports {
		leaving[r.action] = leaving[r.action] || r.Status == wire.Dropped
	}
	for _, f := range b.fills {
		c.fill(f, reports, leaving)
	}
	for _, r := range reports {
		if r.Kind == wire.Place && !beforeFills(r) {
			c.takeOutcome(r, reports)
		}
	}
	c.checkExits(reports)
	c.checkBook()
}

// reports pairs a block's outcomes with what was signed, and notes the cancels that it must have read.
func (c *checker) reports(b *block) (reports []report) {
	for _, outcome := range b.outcomes {
		a := c.actions[name{outcome.Account, outcome.ID}]
		if !c.expect(Signed, a != nil && a.envelope.At < b.seen, "height %d has an outcome of nothing that was signed: %+v", b.Height, outcome) {
			continue
		}
		reports = append(reports, report{a, outcome})
		c.saw("outcomes: %v, reason %d", outcome.Status, outcome.Reason)
		c.checkFingerprint(a, outcome)
		if a.read != 0 {
			continue
		}
		if a.read = b.Height; outcome.Status == wire.Cancelled {
			continue // its cancel may have overtaken it
		}
		rules := c.genesis.Rules
		c.expect(Once, a.id <= b.Time+rules.NonceAhead && (a.id >= b.Time-rules.NonceBehind || a.Kind != wire.Place && a.Kind < wire.Deposit),
			"height %d read %v, which is %v from its time", b.Height, a, time.Duration(a.id-b.Time)*time.Microsecond)
		for _, beside := range a.envelope.Actions {
			if target := c.actions[name{a.account, beside.Target}]; target != nil && target.cancelled == 0 {
				target.cancelled = b.Height
			}
		}
	}
	return reports
}

// checkFingerprint requires an action's first outcome to name its envelope, and no later one to name any.
// The audit does not encode a wallet's envelope, so of that it can only require that there is a name.
func (c *checker) checkFingerprint(a *action, outcome wire.Outcome) {
	var holds bool
	switch {
	case outcome.Fingerprint == "":
		overtaken := outcome.Status == wire.Cancelled
		holds = a.read != 0 || overtaken
	case a.read == 0:
		holds = a.envelope.Wallet || outcome.Fingerprint == a.envelope.Fingerprint
	}
	c.expect(Fingerprints, holds, "height %d says %+v of %v, which was sent in the envelope %q",
		c.last.Height, outcome, a, a.envelope.Fingerprint)
}

// fireSwitches fires the dead-man switches that are due.
func (c *checker) fireSwitches() {
	for address, a := range c.accounts {
		if a.deadline == 0 || c.last.Time < a.deadline {
			continue
		}
		for _, o := range c.book {
			if o.account == address && o.id < a.deadline && o.cancelled == 0 {
				o.cancelled = c.last.Height
			}
		}
		a.deadline = 0
	}
}

func (c *checker) isCancelled(o *action) bool {
	return o.cancelled != 0 || o.id < c.accounts[o.account].cancelledBelow
}

// cancelSigned reports whether the owner had signed anything that cancels o, by the time the block was seen.
func (c *checker) cancelSigned(o *action, reason int64) bool {
	return slices.ContainsFunc(c.accounts[o.account].cancels, func(x *action) bool {
		switch {
		case x.envelope.At > c.last.seen:
			return false
		case x.Kind == wire.CancelAfter:
			return reason == deadMan && o.id < x.Until && x.Until <= c.last.Time
		case reason == deadMan:
			return false
		case x.Target != 0:
			return x.Target == o.id
		}
		// One that is too old for an outcome works all the same.
		return o.id < x.id && (x.end == wire.Done || x.id < c.last.Time-c.genesis.Rules.NonceBehind)
	})
}

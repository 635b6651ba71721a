package check

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// A receipt is a validator's answer to one native envelope.
type receipt struct {
	height  int64
	refusal string // the code; empty if the envelope was received
}

// receiptOf reads an answer to Submit. It is not ok if there was none, or if the validator lies.
func (c *checker) receiptOf(call *record.Call) (r receipt, ok bool) {
	var answer struct {
		Height   wire.Int
		Receipts []struct{ Refusal struct{ Code string } }
	}
	err := json.Unmarshal(call.Response, &answer)
	if err != nil || len(answer.Receipts) != 1 || c.Liar(call.Validator) {
		return r, false
	}
	return receipt{int64(answer.Height), answer.Receipts[0].Refusal.Code}, true
}

// checkSubmissions holds what honest validators refused against docs/api.md#submitting.
func (c *checker) checkSubmissions() {
	for _, a := range c.actions {
		if a.envelope.Attack != "" {
			continue
		}
		if a.envelope.Wallet {
			c.checkNothingSent(a)
			continue
		}
		copies := c.actions[name{a.account, a.envelope.ID}].copies
		c.checkRefusals(a, copies)
		if a.Kind == wire.Cancel {
			for _, call := range copies {
				c.checkCancelPasses(a, call)
			}
		}
	}
}

// checkRefusals requires that an action has no effect if every copy of it was refused or shed.
func (c *checker) checkRefusals(a *action, copies []*record.Call) {
	isCancel := a.Kind != wire.Place && a.Kind < wire.Deposit
	mayHavePassed := func(call *record.Call) bool {
		r, ok := c.receiptOf(call)
		return !ok || r.refusal == "" || r.refusal == "unknown_outcome" || r.refusal == "placements_shed" && isCancel
	}
	if len(copies) == 0 || slices.ContainsFunc(copies, mayHavePassed) {
		return
	}
	overtaken := a.end == wire.Cancelled && a.ended == a.read
	c.expect(Refusals, a.read == 0 || overtaken, "every copy was refused, yet a block read %v", a)
}

// checkNothingSent requires that a wallet's request has no effect if /exchange answered every copy with
// the status 503, which means that nothing was sent (docs/hyperliquid-server.md).
func (c *checker) checkNothingSent(a *action) {
	mayHavePassed := func(call *record.Call) bool {
		return call.Status != http.StatusServiceUnavailable || c.Liar(call.Validator)
	}
	if len(a.copies) == 0 || slices.ContainsFunc(a.copies, mayHavePassed) {
		return
	}
	overtaken := a.end == wire.Cancelled && a.ended == a.read
	c.expect(Refusals, a.read == 0 || overtaken, "/exchange said of every copy that nothing was sent, yet a block read %v", a)
}

// checkCancelPasses requires that a cancel is taken if its order was open, as of the height of the answer.
func (c *checker) checkCancelPasses(cancel *action, call *record.Call) {
	r, ok := c.receiptOf(call)
	o := c.actions[name{cancel.account, cancel.Target}]
	if !ok || o == nil || r.height > c.last.Height || o.read == 0 || o.read > r.height {
		return
	}
	// The validator may have taken the next block between naming its height and looking at its book.
	if o.ended != 0 && o.ended <= r.height+1 {
		return
	}
	if c.hasNoQuorum(c.elapsed(call.At)) {
		c.saw("cancels: of open orders, answered during a halt")
	}
	if r.refusal != "" {
		c.saw("cancels: of open orders, answered %s", r.refusal)
	} else {
		c.noteCancelDelay(o, call)
	}
	c.expect(CancelsPass, !turnsAway(r.refusal, cancel),
		"at %.1f s validator %d answered %s to a cancel of %v", c.second(call.At), call.Validator, call.Response, o)
}

// turnsAway reports whether a code refuses a cancel of an open order for the state of the node, or for load.
// The codes unknown_outcome and placements_shed say that the cancel was taken. A guest never uses up its allowance of cancels.
func turnsAway(code string, cancel *action) bool {
	if code == "catching_up" {
		// A node that is not current says this of a key that its ledger does not allow. It always knows the account's own.
		return cancel.envelope.Signer == cancel.account
	}
	return code == "overloaded" || code == "rate_limited"
}

// noteCancelDelay counts the cancels that a node received, and that still let their order outlive a few blocks.
// A receipt promises nothing, so this is only a figure. It shows how well observers make up for upstreams that fail.
func (c *checker) noteCancelDelay(o *action, call *record.Call) {
	const slow = 3 * time.Second
	at := c.elapsed(call.Done)
	nodeFails := slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.From <= at+slow && at < f.To && slices.Contains(f.Validators, call.Validator)
	})
	if nodeFails || 3*len(c.struck(at-haltMargin, at+slow, absent)) >= c.Validators() {
		return
	}
	c.saw("cancels: received by a sound node, while there was a quorum")
	if o.ended == 0 || c.elapsed(c.blocks[o.ended].Time) > at+slow {
		c.saw("cancels: received so at %.0f s, yet the order was open %v later", at.Seconds(), slow)
	}
}

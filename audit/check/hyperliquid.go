package check

import (
	"encoding/json"
	"math"
	"net/http"
	"slices"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// checkHyperliquid holds /exchange and /info to docs/hyperliquid-server.md.
func (c *checker) checkHyperliquid() {
	each(c, Hyperliquid, "/exchange", c.compareReply)
	each(c, Hyperliquid, "/info", func(call *record.Call, q question, raw json.RawMessage) {
		if call.Done > c.last.seen-settledAfter {
			return
		}
		if q.Type == "userFillsByTime" {
			c.compareUserFills(call, q, raw)
		} else if o := c.actions[name{q.User, q.OID}]; o != nil {
			c.compareOrderStatus(call, o, raw)
		}
	})
}

type reply struct {
	Status, Code string
	Height       wire.Int
	Response     json.RawMessage
}

func (c *checker) compareReply(call *record.Call, _ question, r reply) {
	a, h := c.actions[name{call.Account, call.ID}], int64(r.Height)
	if c.saw("/exchange: %s %s", r.Status, r.Code); a == nil || h > c.last.Height {
		return
	}
	var response struct {
		Data struct{ Statuses [1]json.RawMessage }
	}
	var status struct {
		Code            string
		Resting, Filled *struct {
			OID     int64
			TotalSz wire.Decimal
		}
	}
	// Only orders and cancels have statuses, and a cancel's may be a string.
	_ = json.Unmarshal(r.Response, &response)
	_ = json.Unmarshal(response.Data.Statuses[0], &status)
	var holds bool
	switch {
	case r.Code == "replayed":
		holds = c.anotherCopy(a, call, call.Done)
	case status.Code == "replayed": // the block that answers must not be the one that took it
		holds = c.anotherCopy(a, call, call.Done) && a.read != 0 && a.read < h
	case r.Status != "ok":
		holds = c.anotherCopy(a, call, math.MaxInt64) || a.filled == 0 && a.rested == 0 && a.end != wire.Done
	case a.Kind == wire.Cancel && string(response.Data.Statuses[0]) == `"success"`:
		target := c.actions[name{a.account, a.Target}]
		holds = target.end == wire.Cancelled && target.ended <= h
	case a.Kind == wire.Cancel:
		target := c.actions[name{a.account, a.Target}]
		holds = target.rested == 0 || target.ended != 0 && target.ended <= h
	case a.Kind != wire.Place:
		holds = a.end == wire.Done && a.ended == h
	case status.Resting != nil:
		holds = status.Resting.OID == a.id && a.rested != 0 && a.rested <= h && (a.ended == 0 || a.ended > h)
	case status.Filled != nil:
		holds = status.Filled.OID == a.id && a.ended == h && c.lots(status.Filled.TotalSz) == a.filled
	default:
		holds = a.filled == 0 && (a.rested == 0 || a.ended == h)
	}
	c.expect(Hyperliquid, holds, "at %.1f s validator %d answered %s to %v", c.second(call.At), call.Validator, call.Response, a)
}

// anotherCopy reports whether some other call, made before a time, can have brought a to the chain.
// One that an honest validator said had changed nothing cannot, unless it was a block that refused it.
func (c *checker) anotherCopy(a *action, call *record.Call, before int64) bool {
	return slices.ContainsFunc(a.copies, func(other *record.Call) bool {
		var r reply
		refused := other.Status == http.StatusOK && json.Unmarshal(other.Response, &r) == nil && r.Status == "err"
		byBlock := a.end == wire.Refused && r.Code != "replayed"
		return other != call && other.At < before && (!refused || byBlock || c.Liar(other.Validator))
	})
}

func (c *checker) compareOrderStatus(call *record.Call, o *action, raw []byte) {
	var answer struct {
		Status string
		Order  struct{ Status string }
	}
	holds := json.Unmarshal(raw, &answer) == nil
	switch {
	case answer.Status == "unknownOid":
		holds = holds && !c.settled(o.read, call)
	case answer.Order.Status == "open":
		holds = holds && o.read != 0 && !c.settled(o.ended, call)
	case o.end == wire.Cancelled:
		holds = holds && answer.Order.Status == "canceled"
	default:
		holds = holds && o.ended != 0 && (answer.Order.Status == "filled") == (o.end == wire.Filled)
	}
	promise := Hyperliquid
	if o.filled == 0 && o.rested == 0 { // kept apart, so that evidence about these cannot crowd out the worse
		promise = OrderStatus
	}
	c.expect(promise, holds, "at %.1f s validator %d says %s of %v", c.second(call.At), call.Validator, raw, o)
}

// compareUserFills checks that a list has only true fills, and every one up to its newest or that is settled.
func (c *checker) compareUserFills(call *record.Call, q question, raw []byte) {
	var served []struct {
		Height, Sequence, OID      wire.Int
		Px, Sz, Fee, StartPosition wire.Decimal
		Side                       string
	}
	holds, newest := json.Unmarshal(raw, &served) == nil, int64(0)
	due := slices.DeleteFunc(slices.Clone(c.accounts[q.User].fills), func(f accountFill) bool { return f.time/1000 < q.StartTime || f.time/1000 > q.EndTime })
	for _, s := range served {
		before := len(due)
		due = slices.DeleteFunc(due, func(f accountFill) bool {
			return f == accountFill{int64(s.Height), int64(s.Sequence), f.time, int64(s.OID), c.ticks(s.Px), c.lots(s.Sz), s.Side == "A", int64(s.Fee), f.start}
		})
		holds, newest = holds && len(due) < before, max(newest, int64(s.Height))
	}
	due = slices.DeleteFunc(due, func(f accountFill) bool { return f.height > newest && !c.settled(f.height, call) })
	c.expect(Hyperliquid, holds && len(due) == 0, "at %.1f s validator %d answered %s with %.300s, and lacks %v", c.second(call.At), call.Validator, call.Request, raw, due)
}

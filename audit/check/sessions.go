package check

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// checkSessions holds what each session proved against what the streams did.
func (c *checker) checkSessions() {
	for _, call := range c.sessions {
		var q question
		var updates [][]byte
		var heights []wire.Proved
		err := errors.Join(json.Unmarshal(call.Request, &q), json.Unmarshal(call.Response, &updates))
		if err == nil {
			heights, err = c.verifier.ProveSession(updates, call.Height, q.Account)
		}
		if err != nil && c.Liar(call.Validator) {
			c.saw("sessions: forged by a liar, and refused")
			continue
		}
		c.expect(Committed, err == nil, "validator %d's session from height %d: %v", call.Validator, call.Height, err)
		for _, got := range heights {
			c.compareSession(call, q.Account, got)
		}
	}
}

func (c *checker) compareSession(call *record.Call, account wire.Address, got wire.Proved) {
	b := c.blocks[got.Height]
	if b == nil {
		return
	}
	c.saw("sessions: heights proved")
	c.expect(NoFork, b.Hash == got.Hash,
		"validator %d's session proves a second block at height %d", call.Validator, b.Height)
	if b.hasOutcomes {
		own := slices.DeleteFunc(slices.Clone(b.outcomes), func(o wire.Outcome) bool { return o.Account != account })
		c.expect(SameOutcomes, slices.Equal(own, got.Outcomes),
			"validator %d's session has other outcomes at height %d", call.Validator, b.Height)
	}
	if b.hasFills && !c.Liar(call.Validator) {
		isOthers := func(f wire.Fill) bool { return f.Maker.Account != account && f.Taker.Account != account }
		own := slices.DeleteFunc(slices.Clone(b.fills), isOthers)
		c.expect(SameFills, slices.Equal(own, got.Fills),
			"validator %d's session has other fills at height %d", call.Validator, b.Height)
	}
}

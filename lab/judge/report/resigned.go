package report

import (
	"fmt"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// addResigned takes cancels that a shipped client has signed again under new IDs. They are no new
// messages: their receipts and outcomes count as those of the cancels that the workload scheduled.
func (h *history) addResigned(s *record.Sent) error {
	a := h.account(s.Account)
	if a == nil {
		return fmt.Errorf("request %d of the record is damaged", s.Request)
	}
	h.resigned[s.Request] = s
	if a.originals == nil {
		a.originals = map[unit.ID]unit.ID{}
	}
	for i, cancel := range s.Actions {
		if order := a.find(cancel.Target); order != nil {
			a.originals[s.ID(i)] = order.partner
		}
	}
	return nil
}

func (h *history) addResignedReceipt(s *record.Sent, e *record.Receipts, code refusal.Code) {
	for i := range s.Actions {
		if original := h.account(s.Account).originalOf(s.ID(i)); original != nil {
			h.addReceipt(original, e, code)
		}
	}
}

// originalOf is the cancel that was signed again under that ID, or nil.
func (a *account) originalOf(id unit.ID) *message {
	original, known := a.originals[id]
	if !known {
		return nil
	}
	return a.find(original)
}

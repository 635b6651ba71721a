package checker

// This file checks that a payment which an honest node called received has an outcome, whatever then became of that node.

import (
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// payments follows the transfers and withdrawals that accounts sign with their own keys. Another key may end first.
type payments struct {
	sent     map[uint64]*record.Sent // by request, until it is received
	received []receivedPayment
}

type receivedPayment struct {
	*record.Sent
	receipt
}

func isPayment(a envelope.Action) bool {
	return a.Kind == envelope.Transfer || a.Kind == envelope.Withdraw
}

func (p *payments) noteSent(e *record.Sent) {
	if e.Key != 0 || !slices.ContainsFunc(e.Actions, isPayment) {
		return
	}
	if p.sent == nil {
		p.sent = map[uint64]*record.Sent{}
	}
	p.sent[e.Request] = e
}

func (c *checker) notePaymentReceipts(e *record.Receipts) {
	p := &c.payments
	for _, item := range e.Items {
		if sent := p.sent[item.Request]; sent != nil && item.Refusal == refusal.None && c.isBelieved(int(e.Validator)) {
			p.received = append(p.received, receivedPayment{sent, receipt{int(e.Validator), e.At}})
			delete(p.sent, item.Request)
		}
	}
}

// checkPayments follows the replay.
func (c *checker) checkPayments() {
	outcomesAreLost := false
	for _, block := range c.told {
		outcomesAreLost = outcomesAreLost || block.outcomesLost
	}
	for _, p := range c.payments.received {
		for i, a := range p.Actions {
			if isPayment(a) {
				c.checkPayment(p, p.ID(i), outcomesAreLost)
			}
		}
	}
}

func (c *checker) checkPayment(p receivedPayment, id unit.ID, outcomesAreLost bool) {
	sent := c.trader(p.Address).transfers[id]
	c.expect(Outcomes, sent.done || sent.answered || c.excused(DiskHarmed, outcomesAreLost), 0,
		"payment %d of %v has no outcome, though node %d called it received at %v of the run",
		id, p.Address, p.node, (p.at - c.Zero).Duration())
}

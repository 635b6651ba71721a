package client

// A withdrawal to an address waits for queries, which a halt leaves unanswered. This file keeps that from the rest of its Send.

import (
	"context"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var paymentKinds = []envelope.Kind{envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount, envelope.OpenVault, envelope.VaultDeposit}

// whichWait tells for each action of a Send whether it waits for the check. Actions that move money stay together and
// in their order if there are no others. Otherwise only payments wait, since an order may count on a change of its margin.
func whichWait(actions []envelope.Action) []bool {
	onlyMovesMoney := !slices.ContainsFunc(actions, func(a envelope.Action) bool {
		return !a.Kind.IsAccount() || a.Kind == envelope.GrantKey || a.Kind == envelope.RevokeKey
	})
	waits := make([]bool, len(actions))
	for i, a := range actions {
		waits[i] = onlyMovesMoney || slices.Contains(paymentKinds, a.Kind)
	}
	return waits
}

// sendWithWithdrawals is Send for actions that withdraw to those payees.
func (c *Client) sendWithWithdrawals(ctx context.Context, actions []envelope.Action, payees []unit.Address) ([]*Ticket, error) {
	waits := whichWait(actions)
	var payments, others []envelope.Action
	for i, action := range actions {
		if waits[i] {
			payments = append(payments, action)
		} else {
			others = append(others, action)
		}
	}
	prompt, err := c.signAndPost(ctx, others)
	if err != nil {
		return nil, err
	}
	var checked []*Ticket
	if err = c.checkNotOwn(ctx, payees); err == nil {
		checked, err = c.signAndPost(ctx, payments)
	}
	if err != nil && len(prompt) == 0 {
		return nil, err
	}
	if err != nil {
		for _, payment := range payments {
			checked = append(checked, unsentTicket(payment, err))
		}
		// The reason is not wrapped, since it is no validator's word on the actions that were sent.
		cause := fmt.Errorf("the payments beside it were not sent: %v", err)
		err = &UnknownError{Ticket: prompt[0], Cause: cause}
	}
	return merge(waits, prompt, checked), err
}

// merge puts tickets back in the order of their actions.
func merge(waits []bool, others, payments []*Ticket) []*Ticket {
	tickets := make([]*Ticket, len(waits))
	for i, waited := range waits {
		if waited {
			tickets[i], payments = payments[0], payments[1:]
		} else {
			tickets[i], others = others[0], others[1:]
		}
	}
	return tickets
}

// unsentTicket is that of an action which was never signed.
func unsentTicket(action envelope.Action, why error) *Ticket {
	t := &Ticket{Action: action}
	t.answer(why)
	t.first.give(Result{}, why)
	t.final.give(Result{}, why)
	return t
}

package trader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const crossingPoll = 500 * time.Millisecond

// errWaiting is what a look returns while the money is on its way.
var errWaiting = errors.New("waiting")

// An arrival is where a deposit or a withdrawal ended.
type arrival struct {
	Number  uint64       `json:"number,string"`
	Outcome string       `json:"outcome"` // credited, paid, refunded or returned
	Amount  unit.Micros  `json:"amount"`
	To      unit.Address `json:"to"`
}

// until looks again and again, through any failure of a node, until the look succeeds or finds that it never will.
func until[T any](ctx context.Context, c *crossing, look func() (T, error)) (T, error) {
	for {
		result, err := look()
		if err == nil || errors.Is(err, evm.ErrReverted) || errors.Is(err, evm.ErrReplaced) || errors.Is(err, errBridge) {
			return result, err
		}
		if !errors.Is(err, errWaiting) && ctx.Err() == nil {
			c.step("Still trying: %v", err)
		}
		select {
		case <-ctx.Done():
			return result, context.Cause(ctx)
		case <-time.After(crossingPoll):
		}
	}
}

func (c *crossing) waitFor(format string, args ...any) error {
	c.step("Waiting for "+format+".", args...)
	return errWaiting
}

// sendForGood sends a call, and returns once a final block has it.
func (c *crossing) sendForGood(ctx context.Context, wallet *evm.Sender, call evm.Call) (*evm.Receipt, error) {
	ctx, cancel := c.longer(ctx, crossingPatience)
	defer cancel()
	sent, err := wallet.Submit(ctx, call)
	if err != nil {
		return nil, err
	}
	return c.awaitFinal(ctx, sent)
}

func (c *crossing) awaitFinal(ctx context.Context, sent *evm.Sent) (*evm.Receipt, error) {
	receipt, err := until(ctx, c, func() (*evm.Receipt, error) { return c.finalReceipt(ctx, sent) })
	return receipt, sent.Doubt(err)
}

// finalReceipt is a look at whether a transaction is in a final block. Until then, even a revert can be undone.
func (c *crossing) finalReceipt(ctx context.Context, sent *evm.Sent) (*evm.Receipt, error) {
	final, err := c.contract.Node.Block(ctx, evm.Finalized)
	if err != nil {
		return nil, err
	}
	receipt, outcome := sent.Await(ctx)
	if receipt == nil {
		return nil, outcome
	}
	if number := receipt.Block.Uint64(); number <= final.Number.Uint64() {
		// Behind a balancer, the receipt may come from a node that has yet to undo its block.
		block, err := c.contract.Node.Block(ctx, evm.Tag(fmt.Sprintf("%#x", number)))
		if err != nil || bytes.Equal(block.Hash, receipt.BlockHash) {
			return receipt, cmp.Or(err, outcome)
		}
	}
	return nil, c.waitFor("block %d to be final", receipt.Block.Uint64())
}

// follow shows the steps of a deposit or a withdrawal. It fails if the money came back to where it started.
func (c *crossing) follow(ctx context.Context, number uint64) error {
	pages := math.MaxInt // the credit may be old; after the first look, it can only be new
	a, err := until(ctx, c, func() (arrival, error) {
		v, err := c.contract.View(ctx, evm.Latest)
		if err != nil {
			return arrival{}, err
		}
		if !v.IsRefund(number) {
			return c.lookAtPayment(ctx, v, number)
		}
		a, err := c.lookAtDeposit(ctx, v, number, pages)
		if errors.Is(err, errWaiting) {
			pages = 1
		}
		return a, err
	})
	if errors.Is(err, errBridge) {
		return doneInPart(err)
	} else if err != nil {
		return doneInPart(fmt.Errorf("%w\nThe money IS on its way. `halyard bridge follow %d` goes on watching", err, number))
	}
	closing := map[string]string{
		"credited": "Credited %v USD to %v.",
		"paid":     "Paid %v USD to %v.",
		"refunded": "The ledger refused the deposit, so its %v USD went back to %v.",
		"returned": "It could not be paid, so its %v USD is going back to the account %v as a new deposit.",
	}
	if err := c.report(a, closing[a.Outcome], a.Amount, a.To); err != nil {
		return doneInPart(err)
	}
	if a.Outcome == "refunded" || a.Outcome == "returned" {
		return doneInPart(fmt.Errorf("%w: number %d was %s", errBridge, number, a.Outcome))
	}
	return nil
}

func (c *crossing) lookAtDeposit(ctx context.Context, v *contract.View, number uint64, pages int) (arrival, error) {
	final, err := c.contract.View(ctx, evm.Finalized)
	if err != nil {
		return arrival{}, err
	} else if number > final.LastDeposit {
		return arrival{}, c.waitFor("deposit %d to be final", number)
	}
	list, err := final.Deposits(ctx, number-1, number)
	if err != nil {
		return arrival{}, err
	}
	var credit *bridge.Credit
	wanted := func(n uint64) bool { return n == number && credit == nil }
	for _, account := range []unit.Address{list[0].Account, bridge.RefundAccount} {
		err := c.ledger.Credits(ctx, account, pages, wanted, func(found bridge.Credit) {
			if found.Number == number {
				credit = &found
			}
		})
		switch {
		case err != nil:
			return arrival{}, err
		case credit != nil && (!credit.IsOf(list[0]) || credit.Height <= c.sentAbove):
			return arrival{}, fmt.Errorf("%w: deposit %d is NOT credited: at height %d the ledger gave its number to another, of %v USD for %v. Tell the custodians",
				errBridge, number, credit.Height, credit.Amount, credit.Account)
		case credit != nil && credit.Account == bridge.RefundAccount:
			return c.lookAtPayment(ctx, v, number)
		case credit != nil:
			return arrival{number, "credited", credit.Amount, credit.Account}, nil
		}
	}
	if number > final.LastSettled {
		if approval, err := c.ledger.Approval(ctx, list[0].Account); err == nil && bridge.IsHeld(approval) && list[0].Sender != list[0].Account {
			return arrival{}, c.waitFor("the key of %v to free itself, since %s has approved it as an API wallet. "+
				"If it is yours, run `halyard apikey free`. Otherwise the deposit goes back within a day", list[0].Account, Printable(approval.Holder))
		}
		return arrival{}, c.waitFor("the custodians to credit deposit %d", number)
	}
	// Its credit is older than the validators' history, but the batch that settled it tells where it went.
	refund, err := final.Payments(ctx, []uint64{number})
	if err != nil {
		return arrival{}, err
	} else if refund[0].State != contract.None {
		return c.lookAtPayment(ctx, v, number)
	}
	isCredited, err := c.ledger.HasCredited(ctx, number)
	if err == nil && !isCredited[number] {
		err = c.waitFor("the custodians to credit deposit %d", number)
	}
	return arrival{number, "credited", list[0].Amount, list[0].Account}, err
}

func (c *crossing) lookAtPayment(ctx context.Context, v *contract.View, number uint64) (arrival, error) {
	list, err := v.Payments(ctx, []uint64{number})
	if err != nil {
		return arrival{}, err
	}
	p, paid, lead := list[0], "paid", ""
	if v.IsRefund(number) {
		paid, lead = "refunded", "its refund, which needs "
	}
	isOlder := p.State == contract.None && number <= v.LastWithdrawal
	if p.IsClosed() || isOlder {
		if err := c.confirm(ctx, p); err != nil {
			return arrival{}, err
		}
	}
	switch {
	case isOlder:
		return arrival{}, fmt.Errorf("%w: this contract does not pay withdrawal %d, and counts it among those that were paid before it was deployed", errBridge, number)
	case p.State == contract.Paid:
		return arrival{number, paid, p.Amount, p.To}, nil
	case p.State == contract.Returned:
		return arrival{number, "returned", p.Amount, p.Account}, nil
	case p.State == contract.Queued || v.Locked:
		return arrival{}, c.waitFor("%s%s", lead, bridge.WaitOf(v, p))
	}
	return arrival{}, c.waitFor("%sthe custodians to sign a batch", lead)
}

// confirm fails unless a final block has a payment in the same state, and it is the one that the ledger meant by its number.
func (c *crossing) confirm(ctx context.Context, p contract.Payment) error {
	final, err := c.contract.View(ctx, evm.Finalized)
	if err != nil {
		return err
	}
	switch list, err := final.Payments(ctx, []uint64{p.Number}); {
	case err != nil:
		return err
	case list[0] != p:
		return c.waitFor("its claim, which is mined, to be final")
	case final.IsRefund(p.Number) || p.State == contract.None:
		return nil
	}
	w, err := c.ledger.Withdrawal(ctx, p.Number)
	if err == nil && !bridge.Pays(p, w) {
		err = fmt.Errorf("%w: withdrawal %d is NOT paid: the contract gave its number to another, of %v USD for %v. "+
			"After a rollback it goes back to its account. If it does not, tell the custodians",
			errBridge, p.Number, p.Amount, p.To)
	}
	return err
}

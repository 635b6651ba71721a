package trader

import (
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

// until looks again and again, through any failure of a node but a transaction that reverted.
func until[T any](ctx context.Context, c *crossing, look func() (T, error)) (T, error) {
	for {
		result, err := look()
		if err == nil || errors.Is(err, evm.ErrReverted) {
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

// awaitFinalDeposit gives a deposit's number once it is final, since a reorganisation can change it until then.
func (c *crossing) awaitFinalDeposit(ctx context.Context, hash evm.Data) (uint64, error) {
	return until(ctx, c, func() (uint64, error) {
		final, err := c.contract.Node.Block(ctx, evm.Finalized)
		if err != nil {
			return 0, err
		}
		receipt, err := c.contract.Node.Await(ctx, hash)
		if err != nil {
			return 0, err
		}
		if receipt.Block.Uint64() > final.Number.Uint64() {
			return 0, c.waitFor("block %d to be final", receipt.Block.Uint64())
		}
		return c.contract.DepositNumber(receipt), nil
	})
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
	if err != nil {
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
	list, err := v.Deposits(ctx, number-1, number)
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
		case credit != nil && credit.Account == bridge.RefundAccount:
			return c.lookAtPayment(ctx, v, number)
		case credit != nil:
			return arrival{number, "credited", credit.Amount, credit.Account}, nil
		}
	}
	return arrival{}, c.waitFor("the custodians to credit deposit %d", number)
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
	switch {
	case p.State == contract.Paid:
		return arrival{number, paid, p.Amount, p.To}, nil
	case p.State == contract.Returned:
		return arrival{number, "returned", p.Amount, p.Account}, nil
	case p.State == contract.Queued || v.Locked:
		return arrival{}, c.waitFor("%s%s", lead, bridge.WaitOf(v, p))
	}
	return arrival{}, c.waitFor("%sthe custodians to sign a batch", lead)
}

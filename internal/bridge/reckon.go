package bridge

// The ledger can go back, and the contract cannot. This file works out from the two what the ledger's restarts have left to
// put right, so that nobody has to remember it.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Loss is money that an account has, though it has also had it another way. No tokens stand behind it.
type Loss struct {
	// Kind is withdrawal for one that was paid and then given up, return for one that was returned, given up and credited
	// all the same, and refund for a deposit that was refunded and credited too.
	Kind    string       `json:"kind"`
	Number  uint64       `json:"number,string"`
	Account unit.Address `json:"account"`
	Amount  unit.Micros  `json:"amount"`
}

// A Reckoning is what the ledger's restarts have left to put right, as of a view of the contract. It is never changed.
type Reckoning struct {
	Losses []Loss

	timeline    timeline.ID
	lastDeposit uint64
	strays      []stray
	// displaced are the strays that are closed, and whose successors have yet to be given back to their accounts.
	displaced []stray
	giveBacks map[uint64]bool // their numbers as deposits
	// orphans are the returns of given-up withdrawals, by their numbers as deposits. Each of those withdrawals is back in its
	// account already, so its return goes to the refund account, and nobody is owed it.
	orphans map[uint64]bool
}

// isDue reports whether a deposit that is a return or a give-back is known to be owed to its account. r may be nil.
func (r *Reckoning) isDue(number uint64) bool {
	return r != nil && (r.giveBacks[number] || number <= r.lastDeposit && !r.orphans[number])
}

// giveBackBase is above the numbers of any contract that halyard bridge deploy makes.
const giveBackBase = 1 << 62

// giveBackOf is the deposit that returns a withdrawal whose number the contract has closed for another. Its own number is drawn
// from the withdrawal, so the ledger credits it once, and no attestation of it can take the place of another after a later restart.
func giveBackOf(w *client.Withdrawal) contract.Deposit {
	hash := signature.Keccak(fmt.Appendf(nil, "halyard/bridge/give-back %d %d %x %d", w.Number, uint64(w.Height), w.Account[:], int64(w.Amount)))
	return contract.Deposit{Number: giveBackBase + binary.BigEndian.Uint64(hash[:])%giveBackBase, Account: w.Account, Amount: w.Amount}
}

func isGiveBack(number uint64) bool { return number >= giveBackBase }

// Reckon compares a view of the contract with the ledger. It fails while the ledger is halted, since a restart may follow.
func Reckon(ctx context.Context, ledger *Ledger, v *contract.View) (*Reckoning, error) {
	present, err := ledger.confirmedPlace(ctx)
	if err != nil {
		return nil, err
	}
	return new(reckoner).reckon(ctx, ledger, present, v, v)
}

// confirmedPlace is that of a block which a validator has just confirmed to be the newest.
func (l *Ledger) confirmedPlace(ctx context.Context) (timeline.Place, error) {
	for {
		head, err := l.Head(ctx)
		if err != nil {
			return timeline.Place{}, err
		}
		// The verifier passes over an opening block, whose header does not show its own timeline yet.
		if place := l.config.Verifier.Place(); place.Height >= head.Height {
			return place, nil
		}
		if !sleep(ctx, indexPause) {
			return timeline.Place{}, errors.New("the ledger is being restarted")
		}
	}
}

// A reckoner keeps what need not be read again for the next reckoning.
type reckoner struct {
	timeline timeline.ID
	era      uint64
	search   straySearch

	lastKept     map[timeline.ID]unit.Time // the time of each restart's last kept block
	isGivenBack  map[uint64]bool           // by the give-back's number
	refundLosses map[uint64]*Loss          // by the deposit's number; nil if it has been credited, and not to its account
	returns      []contract.Deposit        // those up to depositsRead
	depositsRead uint64
}

// reckon takes the latest view, and one that no reorganisation can undo.
func (r *reckoner) reckon(ctx context.Context, ledger *Ledger, present timeline.Place, v, final *contract.View) (_ *Reckoning, err error) {
	result := &Reckoning{timeline: present.Timelines.Newest(), lastDeposit: v.LastDeposit, giveBacks: map[uint64]bool{}, orphans: map[uint64]bool{}}
	if present.Timelines.Count == 0 {
		return result, nil
	}
	if r.timeline != result.timeline || r.era != v.Era {
		*r = reckoner{
			timeline: result.timeline, era: v.Era, search: newStraySearch(),
			lastKept: map[timeline.ID]unit.Time{}, isGivenBack: map[uint64]bool{}, refundLosses: map[uint64]*Loss{},
		}
	}
	if result.strays, err = r.search.find(ctx, ledger, present, v, final.QueueLength); err != nil {
		return nil, err
	}
	for _, s := range result.strays {
		if s.State == contract.Paid {
			result.Losses = append(result.Losses, Loss{kindWithdrawal, s.Number, s.Account, s.Amount})
		}
	}
	if err := r.findDisplaced(ctx, ledger, result); err != nil {
		return nil, err
	}
	if err := r.findOrphans(ctx, ledger, v, final, result); err != nil {
		return nil, err
	}
	if err := r.findCreditedRefunds(ctx, ledger, present, v, result); err != nil {
		return nil, err
	}
	return result, nil
}

func (r *reckoner) findDisplaced(ctx context.Context, ledger *Ledger, result *Reckoning) error {
	var waiting []stray
	var numbers []uint64
	for _, s := range result.strays {
		if s.IsClosed() && s.successor != nil && !r.isGivenBack[giveBackOf(s.successor).Number] {
			waiting, numbers = append(waiting, s), append(numbers, giveBackOf(s.successor).Number)
		}
	}
	isCredited, err := ledger.hasCreditedEach(ctx, numbers)
	maps.Copy(r.isGivenBack, isCredited)
	result.displaced = slices.DeleteFunc(waiting, func(s stray) bool { return isCredited[giveBackOf(s.successor).Number] })
	for _, s := range result.displaced {
		result.giveBacks[giveBackOf(s.successor).Number] = true
	}
	return err
}

// findCreditedRefunds finds the deposits that were credited after their refunds. Honest programs attest no such credit. But an
// attestation from before the restart stays good if it names no epoch, and anyone may bring it.
func (r *reckoner) findCreditedRefunds(ctx context.Context, ledger *Ledger, present timeline.Place, v *contract.View, result *Reckoning) error {
	numbers, err := r.refundsInDoubt(ctx, ledger, present, v)
	if err != nil {
		return err
	}
	refunds, err := v.Payments(ctx, numbers)
	if err != nil {
		return err
	}
	isCredited, err := ledger.hasCreditedEach(ctx, numbers)
	if err != nil {
		return err
	}
	isWanted := map[uint64]bool{}
	for _, refund := range refunds {
		if refund.IsClosed() && isCredited[refund.Number] {
			isWanted[refund.Number] = true
		}
	}
	if err := r.sortOutRefunds(ctx, ledger, v, isWanted); err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(r.refundLosses)) {
		if loss := r.refundLosses[number]; loss != nil {
			result.Losses = append(result.Losses, *loss)
		}
	}
	return nil
}

// sortOutRefunds finds out whose each of some credits is. Nearly all are the refund account's, and only a loss needs a proof.
func (r *reckoner) sortOutRefunds(ctx context.Context, ledger *Ledger, v *contract.View, isWanted map[uint64]bool) error {
	if len(isWanted) == 0 {
		return nil
	}
	err := ledger.creditsSoFar(ctx, RefundAccount, func(number uint64) (needsProof bool) {
		if isWanted[number] {
			r.refundLosses[number] = nil
			delete(isWanted, number)
		}
		return false
	}, nil)
	if err != nil {
		return err
	}
	for number := range isWanted {
		one, err := v.Deposits(ctx, number-1, number)
		if err != nil {
			return err
		}
		var loss *Loss
		err = ledger.Credits(ctx, one[0].Account, math.MaxInt, func(listed uint64) bool { return listed == number }, func(c Credit) {
			if c.Number == number && c.Account != RefundAccount {
				loss = &Loss{kindRefund, number, c.Account, c.Amount}
			}
		})
		if err != nil {
			return err
		}
		r.refundLosses[number] = loss
	}
	return nil
}

// refundsInDoubt lists the refunds that were queued around a restart's given-up blocks, and whose credits have not been looked at.
func (r *reckoner) refundsInDoubt(ctx context.Context, ledger *Ledger, present timeline.Place, v *contract.View) ([]uint64, error) {
	inDoubt := map[uint64]bool{}
	for _, restart := range present.Timelines.Starts {
		if _, isKnown := r.lastKept[restart.ID]; !isKnown {
			opening, err := ledger.Block(ctx, restart.Kept+1) // It is dated before the blocks that were given up.
			if refusal.CodeOf(err) == refusal.NotKept {
				opening.Time = restart.Began // No earlier credit can be proved either.
			} else if err != nil {
				return nil, err
			}
			r.lastKept[restart.ID] = opening.Time
		}
		firstTime, lastTime := r.lastKept[restart.ID].Clock().Add(-newsTime), lastStrayTime(restart, present, v)
		for number, at := range r.search.queuedAt {
			if _, isKnown := r.refundLosses[number]; v.IsRefund(number) && !isKnown && at.After(firstTime) && !at.After(lastTime) {
				inDoubt[number] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(inDoubt)), nil
}

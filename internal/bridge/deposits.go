package bridge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxDeposits bounds the deposits in memory. The rest wait in the contract.
const maxDeposits = 1 << 17

// A deposit is one of the contract, and what the ledger has made of it.
type deposit struct {
	contract.Deposit
	// Until isFinal, a reorganisation may give its number to another. It is then guarded and counted, but not attested.
	isFinal    bool
	credit     *Credit // nil until it is proved
	refused    bool    // the ledger would not credit its account, or it has been turned back, so this custodian attests its refund
	clearance  clearance
	epoch      unit.Time // the ledger's when the clearance was given. It is attested for that alone.
	alerted    bool      // it is miscredited, and the contract has been locked since
	seen       time.Time
	vettedAt   time.Time
	heldUntil  time.Time // by the EVM chain's clock, or zero if it has never been held
	provedAt   time.Time // when its credit was
	turnedAway time.Time // since when validators have been too busy to take it, or zero
	tried      time.Time // when this program last sent it
	sought     time.Time // when this program last looked for its credit
}

func (d *deposit) refunded() bool { return d.credit != nil && d.credit.Account == RefundAccount }

// miscredited reports whether the ledger gave d's number to another amount or owner, which takes a threshold of liars.
func (d *deposit) miscredited() bool {
	return d.isFinal && d.credit != nil && !d.credit.IsOf(d.Deposit)
}

// deposits holds each deposit until it is credited, a final batch has settled it, and any refund is paid.
type deposits struct {
	mu       sync.Mutex
	byNumber map[uint64]*deposit

	// These belong to follow.
	read uint64 // the last number that it has read
	era  uint64
}

// follow reads the new deposits of a final view.
func (ds *deposits) follow(ctx context.Context, final *contract.View) error {
	if ds.read == 0 || final.Era != ds.era { // an order may have voided what batches had settled
		ds.read, ds.era = min(cmp.Or(ds.read, final.LastSettled), final.LastSettled), final.Era
	}
	room := uint64(max(0, maxDeposits-len(ds.where(func(d *deposit) bool { return d.isFinal }))))
	list, err := final.Deposits(ctx, ds.read, min(final.LastDeposit, ds.read+room))
	ds.read += uint64(len(list))
	ds.add(list, true)
	return err
}

// preview reads the deposits that are not final yet, afresh.
func (ds *deposits) preview(ctx context.Context, s *chainState) error {
	after := s.latest.LastSettled
	if s.final != nil {
		after = s.final.LastDeposit
	}
	list, err := s.latest.Deposits(ctx, after, min(s.latest.LastDeposit, after+maxDeposits))
	ds.add(list, false)
	return err
}

// hold reads a deposit, unless it is held already.
func (ds *deposits) hold(ctx context.Context, v *contract.View, number uint64) error {
	if _, isHeld := ds.get(number); isHeld {
		return nil
	}
	list, err := v.Deposits(ctx, number-1, number)
	ds.add(list, false)
	return err
}

// add takes the contract's records. What the ledger has done with a number stays.
func (ds *deposits) add(list []contract.Deposit, isFinal bool) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.byNumber == nil {
		ds.byNumber = map[uint64]*deposit{}
	}
	for _, record := range list {
		d := ds.byNumber[record.Number]
		if d == nil {
			d = &deposit{seen: time.Now()}
			ds.byNumber[record.Number] = d
		}
		if isFinal && !d.isFinal {
			d.isFinal, d.seen = true, time.Now()
		}
		if isFinal == d.isFinal {
			d.Deposit = record
		}
	}
}

func (ds *deposits) get(number uint64) (d deposit, ok bool) {
	ds.edit(number, func(held *deposit) { d, ok = *held, true })
	return d, ok
}

func (ds *deposits) edit(number uint64, change func(*deposit)) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if d := ds.byNumber[number]; d != nil {
		change(d)
	}
}

func (ds *deposits) awaits(number uint64) bool {
	d, ok := ds.get(number)
	return ok && d.credit == nil
}

func (ds *deposits) credited(c Credit) {
	ds.edit(c.Number, func(d *deposit) { d.credit, d.provedAt = &c, cmp.Or(d.provedAt, time.Now()) })
}

// where lists copies of some deposits, by number.
func (ds *deposits) where(keep func(*deposit) bool) (list []deposit) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, d := range ds.byNumber {
		if keep(d) {
			list = append(list, *d)
		}
	}
	slices.SortFunc(list, func(a, b deposit) int { return cmp.Compare(a.Number, b.Number) })
	return list
}

// uncredited lists the final deposits that wait for their credits.
func (ds *deposits) uncredited() []deposit {
	return ds.where(func(d *deposit) bool { return d.isFinal && d.credit == nil })
}

// runFrom says whether each of the credited deposits that follow a number with no gap was refunded, up to a count.
func (ds *deposits) runFrom(after uint64, most int) (refunds []bool) {
	for len(refunds) < most {
		d, ok := ds.get(after + uint64(len(refunds)) + 1)
		if !ok || !d.isFinal || d.credit == nil {
			break
		}
		refunds = append(refunds, d.refunded())
	}
	return refunds
}

// forget drops those of the numbers that are done with.
func (ds *deposits) forget(done map[uint64]bool) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	maps.DeleteFunc(ds.byNumber, func(number uint64, _ *deposit) bool { return done[number] })
}

func depositNumbers(list []deposit) (numbers []uint64) {
	for _, d := range list {
		numbers = append(numbers, d.Number)
	}
	return numbers
}

func numbersOf(list []contract.Deposit) (numbers []uint64) {
	for _, d := range list {
		numbers = append(numbers, d.Number)
	}
	return numbers
}

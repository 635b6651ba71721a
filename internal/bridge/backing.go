package bridge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

var errBlind = errors.New("the EVM node's old block may lack deposits that the ledger has credited, so the contract's backing is unknown")

const (
	// staleBlock is the age at which the EVM node's latest block raises BridgeChainStale, and may explain a shortfall.
	staleBlock = 5 * time.Minute
	// shortReadings is how many readings must find the contract short before any payment counts as unbacked.
	shortReadings = 4
	// leastShortfall, in dollars, allows for rounding.
	leastShortfall = 1
)

// A shortage adds up the time for which the contract has held less than is owed, less the time for which it has not.
// A thief can make one reading fail, and money on its way can hide him from another, so neither starts it afresh.
type shortage struct {
	readAt   time.Time
	wasShort bool
	lasted   time.Duration
	isLong   bool // the contract is short, and has been for the limit

	coveredAt time.Time // by the EVM chain's clock, when two readings in a row last found enough; or zero
	readings  int       // that have found it short since
}

// note takes a reading, and reports whether the contract is short and has been for the limit.
func (s *shortage) note(now time.Time, isShort bool, limit time.Duration) bool {
	if elapsed := now.Sub(s.readAt); isShort && s.wasShort {
		s.lasted = min(s.lasted+elapsed, limit)
	} else if !isShort && !s.wasShort {
		s.lasted -= min(elapsed, s.lasted)
	}
	s.readAt, s.wasShort = now, isShort
	s.isLong = isShort && s.lasted == limit
	return s.isLong
}

// noteBlock takes a reading's block, before note takes the reading.
func (s *shortage) noteBlock(blockTime time.Time, isShort bool) {
	if isShort {
		s.readings++
	} else if !s.wasShort && !s.readAt.IsZero() {
		s.coveredAt, s.readings = blockTime, 0
	}
}

// noteFailure counts a reading that failed as short if the last one was, since a thief can silence the validators.
func (s *shortage) noteFailure() {
	if s.wasShort {
		s.readings++
	}
}

// isInDoubt reports whether the contract has yet to be seen to hold enough, in this run or since it was last found short.
func (s *shortage) isInDoubt() bool { return s.coveredAt.IsZero() || s.readings > 0 }

// wasCoveredSince reports whether the contract has been seen to hold enough at or after a time of the EVM chain.
func (s *shortage) wasCoveredSince(blockTime time.Time) bool { return !s.coveredAt.Before(blockTime) }

// hasLastedSince reports whether the contract is short, and has not been seen to hold enough since a time of the EVM chain.
func (s *shortage) hasLastedSince(blockTime time.Time) bool {
	return s.readings >= shortReadings && !s.wasCoveredSince(blockTime)
}

// watchBacking finds out whether the contract has long held less than is owed.
// A thief with the attestation keys can credit himself money and withdraw it on real receipts, so this is the only sign of him.
func (p *program) watchBacking(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	began := time.Now()
	shortfall, err := p.shortfall(ctx, s)
	if err != nil {
		p.shortage.noteFailure()
		p.backing.Store(new(p.shortage))
		return err
	}
	r := reading{shortfall, s.latest, began, time.Now()}
	if shortfall < leastShortfall {
		p.deferred = nil
		p.count(r)
		return nil
	}
	p.deferred = slices.DeleteFunc(append(p.deferred, r), func(r reading) bool { return time.Since(r.at) > staleBlock })
	return p.countDeferred(ctx, s)
}

// A reading compares the ledger, as it was at some time, with a view of the contract.
type reading struct {
	shortfall float64
	view      *contract.View
	began, at time.Time
}

func (p *program) count(r reading) {
	p.isBlind.Store(false)
	p.metrics.shortfall.Set(max(0, r.shortfall))
	p.shortage.noteBlock(r.view.Time(), r.shortfall >= leastShortfall)
	p.shortage.note(r.at, r.shortfall >= leastShortfall, p.terms.DisputePeriod/2)
	p.backing.Store(new(p.shortage))
	p.receipts.noteReading(r.began)
}

// countDeferred counts the short readings. The view of any may have lacked deposits that the ledger had credited, so each waits
// for a state from after it, which shows what those brought in. So a node that trails or is down makes no shortfall.
func (p *program) countDeferred(ctx context.Context, s *chainState) error {
	for len(p.deferred) > 0 {
		r := p.deferred[0]
		if isLater, err := p.isLater(ctx, s, r); !isLater {
			if err == nil && time.Since(s.readAt) > staleBlock {
				err = errBlind
			}
			if errors.Is(err, errBlind) {
				p.isBlind.Store(true)
			}
			return err
		}
		p.deferred = p.deferred[1:]
		since, err := s.latest.Deposits(ctx, min(r.view.LastDeposit, s.latest.LastDeposit), s.latest.LastDeposit)
		if err != nil {
			return err
		}
		slices.SortFunc(since, func(a, b contract.Deposit) int { return cmp.Compare(b.Amount, a.Amount) })
		since = since[:min(len(since), depositsPerRound)]
		isCredited, err := p.ledger.hasCreditedEach(ctx, numbersOf(since))
		if err != nil {
			return err
		}
		for _, d := range since {
			if isCredited[d.Number] {
				r.shortfall -= dollars(d.Amount)
			}
		}
		p.count(r)
	}
	return nil
}

// isLater reports whether a state has every deposit that the ledger had credited at a reading. It fails with errBlind if the
// EVM node is too far behind for that.
func (p *program) isLater(ctx context.Context, s *chainState, r reading) (bool, error) {
	switch {
	case !s.readAt.After(r.at):
		return false, nil
	case s.latest.Time().After(r.at):
		return true, nil
	case time.Since(s.latest.Time()) <= staleBlock:
		return false, nil
	case !r.view.IsBefore(s.latest):
		return false, errBlind
	}
	// Blocks keep coming, and look old. Either the node trails, or this machine's clock is ahead. Held deposits leave gaps
	// among the ledger's numbers, so it is asked about the next few, and about others ever further on.
	var next []uint64
	for step := uint64(1); len(next) < numbersPerQuestion; step += 1 + step/6 {
		next = append(next, s.latest.LastDeposit+step)
	}
	isCredited, err := p.ledger.HasCredited(ctx, next...)
	if slices.ContainsFunc(next, func(number uint64) bool { return isCredited[number] }) {
		return false, errBlind
	}
	return err == nil, err
}

// shortfall is how many dollars more are owed than the contract holds. It is a float, which forged amounts cannot overflow.
// Whatever moves between the readings makes the debt look smaller, in the order that they are made here. So an old state
// will do, as long as it has every deposit that the ledger has credited.
func (p *program) shortfall(ctx context.Context, s *chainState) (float64, error) {
	unbatched := p.receipts.runFrom(s.latest.LastWithdrawal, maxReceipts)
	held := p.deposits.where(everyDeposit)
	accounts, err := p.ownedOnLedger(ctx)
	if err != nil {
		return 0, err
	}
	with := func(deposits []deposit) (float64, error) {
		debts, err := debtsOf(ctx, s.latest, deposits, s.unpaid, unbatched)
		shortfall := dollars(accounts) - dollars(p.Unbacked) - dollars(s.latest.Balance)
		for _, debt := range p.presentReckoning().withoutGivenUp(debts) {
			shortfall += dollars(debt.Amount)
		}
		return shortfall, err
	}
	// This counts a deposit twice if its credit has yet to be found.
	if most, err := with(held); err != nil || most < leastShortfall {
		return most, err
	}
	incoming, unheard := p.incoming(ctx, s)
	least, err := with(append(slices.DeleteFunc(held, func(d deposit) bool { return d.credit == nil }), incoming...))
	if err == nil && least < leastShortfall {
		err = unheard
	}
	return least, err
}

// incoming lists the largest deposits whose tokens are in the contract, and that the ledger still has not credited.
func (p *program) incoming(ctx context.Context, s *chainState) ([]deposit, error) {
	list := p.deposits.where(func(d *deposit) bool { return d.credit == nil && d.Number <= s.latest.LastDeposit })
	slices.SortFunc(list, func(a, b deposit) int { return cmp.Compare(b.Amount, a.Amount) })
	var incoming []deposit
	for some := range slices.Chunk(list[:min(len(list), depositsPerRound)], numbersPerQuestion) {
		isCredited, err := p.ledger.HasCredited(ctx, depositNumbers(some)...)
		if err != nil {
			return incoming, err
		}
		incoming = append(incoming, slices.DeleteFunc(some, func(d deposit) bool { return isCredited[d.Number] })...)
	}
	return incoming, nil
}

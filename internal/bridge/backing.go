package bridge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

var errBlind = errors.New("the ledger has credited deposits that the EVM node's old block lacks, so the contract's backing is unknown")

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
	if next := s.latest.LastDeposit + 1; shortfall >= leastShortfall {
		isCredited, err := p.ledger.HasCredited(ctx, next)
		switch {
		case err == nil && !isCredited[next]:
		case time.Since(s.latest.Time()) <= staleBlock:
			p.deferred = append(p.deferred, r)
			return p.countDeferred(ctx, s.latest)
		case err != nil:
			return err
		default:
			p.isBlind.Store(true)
			return errBlind
		}
	}
	p.deferred = nil
	p.count(r)
	return nil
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

// countDeferred counts the readings whose views may have lacked credited deposits, once a block from after them shows what those
// brought in. So a node that trails makes no shortfall, and a thief who credits the next numbers only delays each reading.
func (p *program) countDeferred(ctx context.Context, latest *contract.View) error {
	for len(p.deferred) > 0 && latest.Time().After(p.deferred[0].at) {
		r := p.deferred[0]
		p.deferred = p.deferred[1:]
		since, err := latest.Deposits(ctx, min(r.view.LastDeposit, latest.LastDeposit), latest.LastDeposit)
		if err != nil {
			return err
		}
		slices.SortFunc(since, func(a, b contract.Deposit) int { return cmp.Compare(b.Amount, a.Amount) })
		for some := range slices.Chunk(since[:min(len(since), depositsPerRound)], numbersPerQuestion) {
			var numbers []uint64
			for _, d := range some {
				numbers = append(numbers, d.Number)
			}
			isCredited, err := p.ledger.HasCredited(ctx, numbers...)
			if err != nil {
				return err
			}
			for _, d := range some {
				if isCredited[d.Number] {
					r.shortfall -= dollars(d.Amount)
				}
			}
		}
		p.count(r)
	}
	return nil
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
		for _, debt := range debts {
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

package ledger

// This file scores the positions against which others are closed by force.

import (
	"iter"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// wantedSides says, by queueID, which holders to score.
type wantedSides []bool

// sidesWith wants the queues against which some lots are to be closed.
func sidesWith(lots []unit.Lots) wantedSides {
	wanted := make(wantedSides, len(lots))
	for id := range lots {
		wanted[id] = lots[id] > 0
	}
	return wanted
}

// scoreAll lists the wanted holders of a directory by queueID, in no order. Only the lists that are not wanted are nil.
func (h *head) scoreAll(accounts directory, wanted wantedSides) [][]rank {
	var parts []iter.Seq2[unit.Address, *Account]
	chooser := wanted.chooser()
	for _, part := range accounts.parts() {
		parts = append(parts, byAddress(readChosen(part, chooser)))
	}
	return h.scoreParts(parts, wanted, false)
}

// scoreChanged is scoreAll for the accounts that the block has changed, which it marks as isRescored.
func (d *Draft) scoreChanged(wanted wantedSides) [][]rank {
	var parts []iter.Seq2[unit.Address, *Account]
	for some := range slices.Chunk(d.edited, itemsPerHelper/2) {
		parts = append(parts, func(yield func(unit.Address, *Account) bool) {
			for i, t := range some {
				prefetchTraders(some[i:], itself)
				t.isRescored = true
				yield(t.address, t.account())
			}
		})
	}
	return d.scoreParts(parts, wanted, true)
}

// scoreParts reads some parts of the accounts side by side.
func (h *head) scoreParts(parts []iter.Seq2[unit.Address, *Account], wanted wantedSides, isRescored bool) [][]rank {
	scored := make([][][]holder, len(parts))
	scanCrew.Each(len(parts), func(i int) { scored[i] = h.scoreHolders(parts[i], wanted, isRescored) })
	byQueue := dealOut(len(parts), len(wanted), func(part int, deal func(int, rank)) {
		for _, some := range scored[part] {
			for i := range some {
				deal(int(some[i].queue), rankOf(&some[i]))
			}
		}
	})
	for id := range byQueue {
		if !wanted[id] {
			byQueue[id] = nil
		}
	}
	return byQueue
}

// earlyHolders are those of the accounts that a block begins with, at its prices. They are scored while
// it trades, if that can be foreseen. A Draft shares them with its shadow. They are safe for concurrent use.
type earlyHolders struct {
	mu     sync.Mutex
	scored [][]rank // as scoreAll gives them
}

// including returns lists that are whole at least where they are wanted. The caller may only read those.
// It reads nothing of d that changes after Open, so any goroutine may call it.
func (f *earlyHolders) including(wanted wantedSides, d *Draft) [][]rank {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.scored == nil {
		f.scored = make([][]rank, len(wanted))
	}
	missing := make(wantedSides, len(wanted))
	for id := range wanted {
		missing[id] = wanted[id] && f.scored[id] == nil
	}
	if slices.Contains(missing, true) {
		for id, ranks := range d.scoreAll(d.accounts, missing) {
			if missing[id] {
				f.scored[id] = ranks
			}
		}
	}
	return f.scored
}

// scoreAhead scores the holders for the pools that may be deleveraged in this block. It changes nothing but speed.
func (d *Draft) scoreAhead() { d.holders.including(d.rating().likely, d) }

// holdersOf chooses the accounts that may be in the wanted queues.
type holdersOf struct{ longs, shorts traits }

func (wanted wantedSides) chooser() (of holdersOf) {
	for m := range unit.Market(len(wanted) / 2) {
		if wanted[queueOfHolder(m, 1)] {
			of.longs |= holds(m)
		}
		if wanted[queueOfHolder(m, -1)] {
			of.shorts |= holds(m)
		}
	}
	return of
}

func (of holdersOf) prefetch(p *accountPage) { byTraits(of.longs | of.shorts).prefetch(p) }

func (of holdersOf) choose(p *accountPage) slots {
	return p.hasLong&p.having(of.longs) | p.hasShort&p.having(of.shorts)
}

// scoreHolders lists the wanted positions of some accounts, in short lists, so that none is ever moved.
func (h *head) scoreHolders(accounts iter.Seq2[unit.Address, *Account], wanted wantedSides, isRescored bool) (scored [][]holder) {
	const fewest, most = 8, 256
	var last []holder
	for address, a := range accounts {
		var crossEquity, crossNotional wide.Int
		isValued := false
		for i := range a.positions {
			p := &a.positions[i]
			if p.Size == 0 || !wanted[queueOfHolder(p.Market, p.Size)] {
				continue
			}
			if !isValued {
				crossEquity, crossNotional = h.crossLeverage(a)
				isValued = true
			}
			mark, equity, notional := &h.markets[p.Market].mark, crossEquity, crossNotional
			if p.Isolated {
				equity, notional = p.Equity(mark), wide.Product(p.Lots(), mark.Value)
			}
			if len(last) == cap(last) {
				scored, last = append(scored, last), make([]holder, 0, min(max(2*cap(last), fewest), most))
			}
			last = append(last, holder{score(p, mark, equity, notional), equity, p.Lots(), address, queueOfHolder(p.Market, p.Size), p.Isolated, isRescored})
		}
	}
	return append(scored, last)
}

// crossLeverage is the equity of a's cross pool, and the value of its positions.
func (h *head) crossLeverage(a *Account) (equity, notional wide.Int) {
	equity = a.balance
	for i := range a.positions {
		if p := &a.positions[i]; !p.Isolated {
			mark := &h.markets[p.Market].mark
			equity, notional = equity.Add(p.Equity(mark)), notional.Add(wide.Product(p.Lots(), mark.Value))
		}
	}
	return equity, notional
}

// score is a position's rate of profit times its pool's leverage, given the
// equity and notional of that pool. The highest is deleveraged first.
func score(p *margin.Position, m *margin.Mark, equity, notional wide.Int) wide.Int {
	profit := wide.Floor(p.Unrealised(m), margin.Million, wide.Max(p.Cost.Abs(), wide.Of[int64](1)))
	switch {
	case !equity.Positive():
		return wide.Lowest
	case !profit.Positive():
		return profit
	}
	return wide.Floor(profit, notional, equity)
}

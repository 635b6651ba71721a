package main

// This file keeps the guides' load going while a step loses the quorum.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// haltMarket has a halt's orders, so that one whose counterpart was refused takes no later turn's.
	haltMarket = 2
	haltPace   = 500 * time.Millisecond
	// commandsTime is how long the commands of a halt keep the quorum away on an idle machine.
	commandsTime = 2 * time.Second

	cancelled = "cancelled"
)

// throughAHalt is through for something that loses the quorum. Orders and cancels go on being sent, but
// an order may then be refused or dropped as docs/trading/overload.md says. finish judges each.
func (l *trading) throughAHalt(what string, do func()) {
	l.t.Helper()
	l.through(what, func() {
		over := make(chan struct{})
		defer close(over)
		select {
		case l.halts <- over:
		case <-l.ctx.Done():
			l.t.Fatal("the last turn before ", what, " never ended")
		}
		do()
	})
}

// withoutAQuorum runs the commands that take the quorum away and give it back.
func (l *trading) withoutAQuorum(commands func()) {
	began := time.Now()
	commands()
	l.commands = period{unit.TimeOf(began), unit.TimeOf(time.Now())}
}

// delayByCommands is how much of a gap between blocks a slow machine has caused by drawing those commands out.
func (l *trading) delayByCommands(gap period) time.Duration {
	overlap := min(gap.to, l.commands.to) - max(gap.from, l.commands.from)
	return max(0, overlap.Duration()-commandsTime)
}

// crossThroughHalt waits for no outcome between its turns. It returns once blocks trade again, and none of its orders can fill.
func (l *trading) crossThroughHalt(over <-chan struct{}) error {
	for isOver := false; !isOver; {
		for side := range l.traders {
			tickets, err := l.sendTurn(unit.Side(side), haltMarket)
			if err != nil && !isRefusalOfAHalt(err) {
				return err
			}
			l.halted[side] = append(l.halted[side], tickets...)
		}
		select {
		case <-over:
			isOver = true
		case <-time.After(haltPace):
		}
	}
	for _, c := range l.traders {
		if err := l.cancelHaltedOrders(c); err != nil {
			return err
		}
	}
	for settled := unit.TimeOf(time.Now()) + 2*unit.Second; !l.tradesAfter(settled) && l.ctx.Err() == nil; {
		time.Sleep(haltPace / 10)
	}
	return l.ctx.Err()
}

func isRefusalOfAHalt(err error) bool {
	codes := []refusal.Code{refusal.Overloaded, refusal.PlacementsShed, refusal.CatchingUp}
	return errors.Is(err, client.ErrUnreachable) || errors.Is(err, client.ErrUnknownOutcome) || slices.Contains(codes, refusal.CodeOf(err))
}

func (l *trading) cancelHaltedOrders(c *client.Client) error {
	for ; l.ctx.Err() == nil; time.Sleep(haltPace) {
		switch r, err := c.Do(l.ctx, client.CancelMarket(haltMarket)); {
		case err == nil && r.Status == block.Done:
			return nil
		case err == nil || !isRefusalOfAHalt(err):
			return fmt.Errorf("the cancel of a halt's orders ended as %+v, %v", r, err)
		}
	}
	return l.ctx.Err()
}

func (l *trading) tradesAfter(at unit.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.newest.Empty && !l.newest.Header.CancelOnly && l.newest.Time > at
}

// judgeHalted holds the orders of halts to the streamed fills, and returns how much each side traded with them.
func (l *trading) judgeHalted(fills []client.Fill) unit.Lots {
	var traded [2]unit.Lots
	ends, rested := map[string]int{}, map[unit.Height]unit.Side{}
	for side, tickets := range l.halted {
		streamed := map[unit.ID]unit.Lots{}
		for _, f := range fills {
			if f.TakerSide == unit.Side(side) {
				streamed[f.Taker.Order] += f.Size
			} else {
				streamed[f.Maker.Order] += f.Size
			}
		}
		for _, ticket := range tickets {
			end, filled := l.endOfHalted(ticket)
			if filled != streamed[ticket.ID] {
				l.t.Errorf("an order of a halt is %s with %d lots filled, and the stream shows %d", end, filled, streamed[ticket.ID])
			}
			if end == cancelled {
				l.checkRestedAlone(ticket, rested)
			}
			ends[end]++
			traded[side] += filled
		}
	}
	if len(ends) > 0 {
		l.t.Log("the orders of halts:", ends)
	}
	if traded[unit.Buy] != traded[unit.Sell] {
		l.t.Errorf("in halts, the buyer traded %d lots and the seller %d", traded[unit.Buy], traded[unit.Sell])
	}
	return traded[unit.Buy]
}

// checkRestedAlone requires that a cancelled order had no counterpart in the book. rested has the side that was there after each block.
func (l *trading) checkRestedAlone(ticket *client.Ticket, rested map[unit.Height]unit.Side) {
	first, _ := ticket.First(l.ctx) // The ticket has ended well.
	last, _ := ticket.Wait(l.ctx)
	for height := first.Height; height < last.Height; height++ {
		if side, found := rested[height]; found && side != ticket.Action.Order.Side {
			l.t.Errorf("a buy and a sell of a halt rested at one price after block %d", height)
		}
		rested[height] = ticket.Action.Order.Side
	}
}

// endOfHalted does not wait. Its market has been cancelled, so a ticket may be open only if no block took its order.
func (l *trading) endOfHalted(ticket *client.Ticket) (end string, filled unit.Lots) {
	now, cancel := context.WithCancel(l.ctx)
	cancel()
	if _, err := ticket.First(now); errors.Is(err, context.Canceled) {
		if ticket.Received(now) == nil {
			return "received and untaken", 0
		}
		return "untaken", 0
	}
	r, err := ticket.Wait(now)
	switch {
	case err != nil:
	case r.Status == block.Filled && r.Filled == orderSize:
		return "filled", r.Filled
	case r.Filled > 0:
	case r.Inferred && r.Reason == refusal.NonceTooOld:
		return "untaken", 0
	case r.Status == block.Dropped && r.Reason == refusal.CancelOnly:
		return "dropped by a cancel-only block", 0
	case r.Status == block.Cancelled && r.Reason == refusal.None:
		return cancelled, 0
	}
	l.t.Errorf("an order of a halt ended as %+v, %v", r, err)
	return "wrong", r.Filled
}

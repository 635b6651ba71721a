package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	refresh    = 200 * time.Millisecond
	levels     = 20
	levelValue = 100 * unit.USD
	spacing    = 200 // between levels, in millionths of the index
	maxLadders = 12  // a position stays within so many times one side of a ladder

	protectionLimit = 5000 * unit.USD // in a second
	switchTimeout   = 5 * time.Second
	leavingTime     = 10 * time.Second // for each step of leave
)

// A round is the tickets of one mass quote in every market.
type round []*client.Ticket

type desk struct {
	client *client.Client
	sizes  []unit.Lots // of one level, by market
	rounds []round     // whose levels may have fills that positions lacks
	sent   int
	quoted int // levels, in the last round

	mu        sync.Mutex  // guards the rest
	positions []unit.Lots // by market
	counted   unit.Height // the last block whose fills are in them
}

// run quotes until ctx ends, or until the fills can no longer be followed or the switch renewed.
func run(ctx context.Context, c *client.Client) error {
	head, err := c.Head(ctx)
	if err != nil {
		return err
	}
	account, err := c.Holdings(ctx, c.Account())
	if err != nil {
		return err
	}
	if len(account.Positions) > 0 {
		return errors.New("the account has positions; give the desk one that has none")
	}
	d := &desk{client: c, positions: make([]unit.Lots, len(c.Genesis().Markets))}
	for _, m := range c.Genesis().Markets {
		d.sizes = append(d.sizes, unit.Lots(levelValue/m.StepValue())/unit.Lots(m.StartPrice())+1)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(d.followFills(ctx, head.Height+1)) }()
	untilLeft, left := context.WithCancel(context.WithoutCancel(ctx))
	defer left()
	go func() { stop(c.KeepQuotesAlive(untilLeft, switchTimeout)) }()
	start := time.Now()
	for ticks := time.Tick(refresh); ctx.Err() == nil; <-ticks {
		if err := d.quote(ctx); err != nil && ctx.Err() == nil {
			log.Print(err)
		}
	}
	log.Printf("stopping after %d rounds in %.1f s, the last with %d levels: %v", d.sent, time.Since(start).Seconds(), d.quoted, context.Cause(ctx))
	return d.leave()
}

// followFills asks for a complete stream, from which no validator can hide a fill.
func (d *desk) followFills(ctx context.Context, from unit.Height) error {
	me := d.client.Account()
	for b, err := range d.client.Fills(ctx, client.Subscription{From: client.Cursor{Height: from}, Accounts: []unit.Address{me}, Complete: true}) {
		if err != nil {
			return err
		}
		d.mu.Lock()
		for _, f := range b.Fills {
			if f.Maker.Account == me {
				d.positions[f.Market] -= f.TakerSide.Signed(f.Size)
			} else if f.Taker.Account == me {
				d.positions[f.Market] += f.TakerSide.Signed(f.Size)
			}
		}
		d.counted = b.Height
		d.mu.Unlock()
	}
	return nil
}

// quote sends one round, and waits for no receipt or block. It leaves out a side that could pass
// its limit if every round that is not yet accounted for were to fill in full.
func (d *desk) quote(ctx context.Context) error {
	prices, err := d.client.CurrentIndex(ctx) // it is proved, so no validator can choose our prices
	if err != nil {
		return err
	}
	d.mu.Lock()
	positions, counted := slices.Clone(d.positions), d.counted
	d.mu.Unlock()
	d.forgetReplacedRounds(counted)

	actions := []envelope.Action{client.Protect(protectionLimit, time.Second, 0)} // in each round, so that it outlives a reset
	d.quoted = 0
	for market, size := range d.sizes {
		index := prices[market].Price
		step := max(1, index*spacing/unit.Million)
		var ladder []client.QuoteLevel
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			if side.Signed(positions[market])+unit.Lots(len(d.rounds)+1)*levels*size > maxLadders*levels*size {
				continue
			}
			for level := range unit.Lots(levels) {
				ladder = append(ladder, client.QuoteLevel{Side: side, Price: index - step*unit.Ticks(side.Signed(level+1)), Size: size})
			}
		}
		d.quoted += len(ladder)
		actions = append(actions, client.Quote(unit.Market(market), ladder...)...)
	}
	tickets, err := d.client.SendAsync(ctx, actions...)
	if len(tickets) > 0 {
		d.rounds = append(d.rounds, tickets)
		d.sent++
	}
	return err
}

// forgetReplacedRounds drops those that a later round had cancelled by a block whose fills are counted.
func (d *desk) forgetReplacedRounds(counted unit.Height) {
	isPending := func(t *client.Ticket) bool {
		if t.Action.Kind != envelope.Quote {
			return false
		}
		result, hasEnded := resultOf(t)
		return !hasEnded || result.Status != block.Done || result.Height > counted
	}
	for i, r := range slices.Backward(d.rounds) {
		if !slices.ContainsFunc(r, isPending) {
			d.rounds = d.rounds[i:]
			return
		}
	}
}

// resultOf does not wait. The result is zero if the ticket has ended in doubt.
func resultOf(t *client.Ticket) (result client.Result, hasEnded bool) {
	select {
	case <-t.Done():
		result, _ = t.Wait(context.Background())
		return result, true
	default:
		return result, false
	}
}

// leave compares the books, and waits for the block after which no quote can fill.
func (d *desk) leave() error {
	if err := d.compareBooks(); err != nil {
		log.Print("the books were not compared: ", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), leavingTime)
	defer cancel()
	result, err := d.client.Do(ctx, client.CancelAll())
	if err != nil {
		return fmt.Errorf("the quotes are left to the switch: %w", err)
	}
	log.Printf("all quotes are cancelled, as of block %d", result.Height)
	return nil
}

// compareBooks holds the tickets that are open against one validator's list. A fill meanwhile can make them differ.
func (d *desk) compareBooks() error {
	ctx, cancel := context.WithTimeout(context.Background(), leavingTime)
	defer cancel()
	own := map[unit.ID]*envelope.Order{}
	tickets := slices.Concat(d.rounds...)
	for _, t := range tickets {
		if err := t.Received(ctx); err != nil { // Only the end of the nonce window would settle it, and the quotes must not wait for that.
			return err
		}
	}
	for _, t := range tickets {
		if _, err := t.First(ctx); err != nil {
			return err
		}
	}
	for _, t := range tickets {
		if _, hasEnded := resultOf(t); !hasEnded {
			own[t.ID] = &t.Action.Order
		}
	}
	listed, err := d.client.OpenOrders(ctx, &halyardv1.GetOpenOrdersRequest{Account: d.client.Account().String(), Limit: 10_000})
	if err != nil {
		return err
	}
	same := 0
	for _, theirs := range listed.Orders {
		if o := own[unit.ID(theirs.Id)]; o != nil {
			m := &d.client.Genesis().Markets[o.Market]
			if theirs.Market == m.Name && theirs.Side == o.Side.String() && theirs.Price == m.FormatPrice(o.Price) && theirs.Size == m.FormatSize(o.Size) {
				same++
			}
		}
	}
	log.Printf("the desk has %d open orders and the validator %d, of which %d are the same", len(own), len(listed.Orders), same)
	return nil
}

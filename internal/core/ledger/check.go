package ledger

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Check is a voter's verdict on a decoded block at that height, and the block's
// effect if it passes. It needs no book, gossip or clock, so all honest
// validators give the same answer. It is safe on hostile blocks.
func (s *State) Check(height unit.Height, b *block.Block) (*Result, error) {
	if err := s.CheckCertificate(height, b.Certificate, &b.Header); err != nil {
		return nil, err
	}
	return s.CheckContents(height, b, nil)
}

// CheckCertificate is the first half of Check. It goes by the seats of that height, since no retired key may vouch for a block.
func (s *State) CheckCertificate(height unit.Height, c block.Certificate, h *block.Header) error {
	return c.VerifyIfAny(s.charters.TermsAt(height), h)
}

// CheckContents is all of Check but the certificate, so it can be done before there is one.
// Known, which may be nil, only makes it faster.
func (s *State) CheckContents(height unit.Height, b *block.Block, known *signature.Memory) (*Result, error) {
	return s.check(height, b, known, s.execute)
}

func (s *State) check(height unit.Height, b *block.Block, known *signature.Memory, execute func(*block.Block) (*Result, error)) (*Result, error) {
	if b.Header.Height != height || b.Header.Parent != s.root {
		return nil, fmt.Errorf("block %d on ledger %v is not block %d on %v", b.Header.Height, b.Header.Parent, height, s.root)
	}
	if err := s.charters.CheckProtocol(height); err != nil {
		return nil, err
	}
	if b.Header.Reset {
		r := s.Reset(height)
		if r.Header != b.Header {
			return nil, errors.New("a reset block does more than reset")
		}
		return r, nil
	}
	if err := s.CheckCut(b.Header.Time, b.Body.Cut); err != nil {
		return nil, err
	}
	// Every vote waits on this, so the two halves run side by side.
	signed := make(chan error)
	go func() { signed <- checkSignatures(s.charters.WithAllSeats(s.charters.At(height)), &b.Body, known) }()
	r, err := execute(b)
	if forged := <-signed; forged != nil {
		return nil, forged
	}
	return r, err
}

// CheckCut says whether a block with that time and cut may follow s.
func (s *State) CheckCut(time unit.Time, cut block.Cut) error {
	if earliest := s.time + s.genesis.Rules.BlockInterval; time < earliest || time > unit.MaxID.Time() {
		return fmt.Errorf("time %d is before %d, or out of range", time, earliest)
	}
	from := s.NextCut()
	if len(cut) != len(from) {
		return fmt.Errorf("cut of %d lanes, not %d", len(cut), len(from))
	}
	for i, tip := range cut {
		if tip != from[i] && (!from[i].Before(tip) || tip.Number == 0) {
			return fmt.Errorf("cut goes back or sideways in lane %d", i)
		}
	}
	return nil
}

// execute takes the block's steps through a Draft, and requires that they give
// the same block back. That one comparison refuses all that a Draft would not
// have done: an unused order, an unusable report, a missing deleveraging.
func (s *State) execute(b *block.Block) (*Result, error) {
	d := s.Begin(b.Header.Height, b.Header.Time, b.Body.Cut)
	if err := d.replayOpening(&b.Body); err != nil {
		return nil, err
	}
	d.BeginSurvey()
	d.reserveTrades(len(b.Body.Matches), len(b.Body.Orders)) // both have been decoded, so neither is a mere claim
	d.hints = d.takeUpOrders(b.Body.Orders)
	if err := d.replayMatches(steps{b.Body.Orders, b.Body.Matches}, nil); err != nil {
		return nil, err
	}
	d.Charge(b.Body.Usage)
	r := d.SealWith(func() block.BookDigests { return b.Body.Digests })
	r.Header.Statements, r.Header.Book = b.Header.Statements, b.Header.Book
	switch {
	case r.Header.Body != b.Header.Body:
		return nil, errors.New("the body is not the one that its own steps give")
	case r.Header != b.Header:
		return nil, fmt.Errorf("the header is %+v, but the body gives %+v", b.Header, r.Header)
	}
	return r, nil
}

// replayOpening takes the steps that come before the trades.
func (d *Draft) replayOpening(body *block.Body) error {
	d.Open(body.Reports, body.Impacts)
	d.ReplayClosed(body.Closed)
	if body.Decree != nil {
		if code := d.Act(body.Decree); code != refusal.None {
			return refusal.Errorf(code, "the decree")
		}
	}
	d.ExpectDeposits(depositsIn(body.Actions))
	for i := range body.Actions {
		if code := d.Act(&body.Actions[i]); code != refusal.None {
			return refusal.Errorf(code, "account action %d", i)
		}
	}
	for _, wallet := range body.Wallets {
		d.UseWallet(wallet)
	}
	for _, setting := range body.Switches {
		d.SetSwitch(setting)
	}
	return nil
}

// steps are a body's orders and matches, or the first of them.
type steps struct {
	orders  []envelope.Excerpt
	matches []block.Match
}

// checkFrom requires the matches from one on to name only those orders.
func (s *steps) checkFrom(first int) error {
	for i := first; i < len(s.matches); i++ {
		if m := &s.matches[i]; m.Kind != block.Deleverage && int64(max(m.Maker, m.Taker)) >= int64(len(s.orders)) {
			return fmt.Errorf("match %d names an order that is not in the block", i)
		}
	}
	return nil
}

// replayMatches makes all the matches that d has not made yet. Known must have all the trades.
// Unless more is nil, it waits for steps that go further, and reports false when there will be none.
func (d *Draft) replayMatches(known steps, more func() (steps, bool)) (err error) {
	if err := known.checkFrom(len(d.body.Matches)); err != nil {
		return err
	}
	if err := d.replayTrades(known.orders, known.matches); err != nil {
		return err
	}
	if err := d.checkFillOrKill(); err != nil {
		return err
	}
	nextFill := func(l *Liquidation) *block.Match {
		if more != nil && len(d.body.Matches) == len(known.matches) {
			if further, hasMore := more(); hasMore {
				known, d.replayedOrders, err = further, further.orders, further.checkFrom(len(known.matches))
			}
		}
		m := d.nextMatch(known.matches, block.Liquidation)
		if err != nil || m == nil || m.Account != l.Account || known.orders[m.Maker].Action.Order.Market != l.Market {
			return nil
		}
		return m
	}
	d.Liquidate(func(l *Liquidation) {
		for m := nextFill(l); m != nil; m = nextFill(l) {
			at := len(d.body.Matches)
			d.prefetchOrders(known.orders)
			if size, code := l.FillOrder(d.replayedOrder(known.orders, m.Maker), m.Size); code != refusal.None {
				err = refusal.Errorf(code, "the maker of match %d", at)
			} else if size == 0 || size != m.Size {
				err = fmt.Errorf("match %d liquidates %d lots where the rules allow %d", at, m.Size, size)
			}
		}
	}, nil)
	return err
}

// nextMatch is the first match that d has not made yet, if it is of that kind.
func (d *Draft) nextMatch(matches []block.Match, kind block.FillKind) *block.Match {
	if i := len(d.body.Matches); i < len(matches) && matches[i].Kind == kind {
		return &matches[i]
	}
	return nil
}

// replayTrades makes the matches that come next, for as long as they are trades. They must name only those orders.
func (d *Draft) replayTrades(orders []envelope.Excerpt, matches []block.Match) error {
	d.replayedOrders = orders
	for m := d.nextMatch(matches, block.Trade); m != nil; m = d.nextMatch(matches, block.Trade) {
		d.prefetchOrders(orders)
		if maker, taker := d.TradeOrders(d.replayedOrder(orders, m.Maker), d.replayedOrder(orders, m.Taker), m.Size); maker != refusal.None {
			return refusal.Errorf(maker, "the maker of match %d", len(d.body.Matches))
		} else if taker != refusal.None {
			return refusal.Errorf(taker, "the taker of match %d", len(d.body.Matches))
		}
	}
	return nil
}

// checkFillOrKill requires all of each fill-or-kill order to have filled. Of a
// reduce-only one, all is what closes the position, which later fills may hide.
func (d *Draft) checkFillOrKill() error {
	for i, x := range d.orders {
		if o := &x.Action.Order; o.TimeInForce == envelope.FOK && !o.ReduceOnly {
			if d.records[i].filled != o.Size {
				return refusal.Errorf(refusal.NoLiquidity, "fill-or-kill order %d fills in part", i)
			}
		}
	}
	return nil
}

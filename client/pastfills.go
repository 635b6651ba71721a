package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// leastHeightsPerSpan is how many heights a validator must list in a span of patience, or else give way to the next.
const leastHeightsPerSpan = 256

var errSlowList = errors.New("it lists fills slowly")

// PastFills gives the blocks between two heights, inclusive, in which any of the accounts traded, or anyone
// if none is named. It fails unless validators have read the whole range: one that is behind gives way to the next.
// Each fill is verified. If accounts are named, a liar can leave some out; to name none, and choose here, is the remedy.
func (c *Client) PastFills(ctx context.Context, from, to unit.Height, accounts ...unit.Address) ([]*Fills, error) {
	if len(accounts) == 0 {
		return c.allFills(ctx, max(from, 1), to)
	}
	list := &fillList{at: Cursor{Height: max(from, 1)}, to: to, wanted: newAccountSet(accounts)}
	for !list.isWhole() {
		// A validator's turn is many calls, so it is bounded by ctx, and each call by the patience.
		before := list.at
		err := c.ask(ctx, func(_ context.Context, conn *Conn) error { return c.readList(ctx, conn, list) })
		if err != nil && (list.at == before || errors.Is(err, ErrFork)) {
			return nil, err
		}
	}
	return joinPages(list.pages), nil
}

// allFills reads every block of a range, since a list passes over blocks with no proof that they have no fills.
func (c *Client) allFills(ctx context.Context, from, to unit.Height) (blocks []*Fills, err error) {
	if to < from {
		return nil, nil
	}
	// A stream would wait for a block that no validator has.
	if _, err := c.Block(ctx, to); err != nil {
		return nil, err
	}
	for b, err := range c.Fills(ctx, Subscription{From: Cursor{Height: from}}) {
		if err != nil {
			return nil, err
		}
		if len(b.Fills) > 0 {
			blocks = append(blocks, b)
		}
		if b.Height == to {
			break
		}
	}
	return blocks, nil
}

// A fillList is the fills of a range, as far as they have been read.
type fillList struct {
	at     Cursor // where the list goes on
	to     unit.Height
	wanted accountSet
	pages  []*Fills
}

func (l *fillList) isWhole() bool { return l.at.Height > l.to }

// readList goes on with a list at one validator, until the list is whole or the validator fails, is behind or is slow.
func (c *Client) readList(ctx context.Context, conn *Conn, list *fillList) error {
	ctx, cancel := c.during(ctx)
	defer cancel()
	spanStart, spanHeight := time.Now(), list.at.Height
	for !list.isWhole() {
		if time.Since(spanStart) > c.config.Patience {
			if list.at.Height-spanHeight < leastHeightsPerSpan {
				return errSlowList
			}
			spanStart, spanHeight = time.Now(), list.at.Height
		}
		call, cancel := context.WithTimeout(ctx, c.config.Patience)
		err := c.whileBehind(call, func() error { return list.readPage(call, conn) })
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// readPage adds a validator's next answer to the list. Of an answer that is false in any part, it keeps nothing.
func (l *fillList) readPage(ctx context.Context, conn *Conn) error {
	response, err := conn.API().ListFills(ctx, connect.NewRequest(&halyardv1.FillsRequest{
		From:     &halyardv1.Cursor{Height: uint64(l.at.Height), Sequence: l.at.Sequence},
		Accounts: l.wanted.names(), Format: halyardv1.Format_FORMAT_PROVED,
	}))
	if err != nil {
		return refusalIn(err)
	}
	answer := response.Msg
	pages, afterLast, err := l.check(ctx, conn, answer.Pages)
	if err != nil {
		return err
	}
	next := Cursor{unit.Height(answer.GetNext().GetHeight()), answer.GetNext().GetSequence()}
	// Only a proved fill moves the list on within a height, so every answer that counts brings its end nearer.
	movesOn := afterLast != l.at || next.Height > l.at.Height
	if answer.More && (next.Before(afterLast) || !movesOn) {
		return badProof("the list of fills does not move on from %v", afterLast)
	}

	l.pages = append(l.pages, pages...)
	l.at = afterLast
	if next.Height > l.at.Height {
		l.at = Cursor{Height: next.Height}
	}
	if !answer.More && !l.isWhole() {
		return behind(l.at.Height-1, l.to)
	}
	return nil
}

// check proves the fills of an answer up to the list's last height. It also returns the cursor after the last of them.
func (l *fillList) check(ctx context.Context, conn *Conn, claimed []*halyardv1.FillsPage) (pages []*Fills, at Cursor, err error) {
	at = l.at
	var b Block
	for _, page := range claimed {
		if page.GetHeight() > uint64(l.to) {
			break
		}
		if page.GetBlock() != nil {
			b, err = conn.verify(ctx, page.Block, unit.Height(page.Height))
			if err != nil {
				return nil, at, err
			}
		}
		fills := &Fills{Block: b}
		for _, leaf := range page.GetLeaves() {
			fill, err := b.Fill(leaf)
			if err != nil {
				return nil, at, err
			}
			isWanted := fill.Height <= l.to && (l.wanted.has(fill.Maker.Account) || l.wanted.has(fill.Taker.Account))
			if fill.Before(at) || !isWanted {
				return nil, at, badProof("fill %v is repeated, out of order or not asked for", fill.Cursor)
			}
			fills.Fills = append(fills.Fills, fill)
			at = Cursor{fill.Height, fill.Sequence + 1}
		}
		if len(fills.Fills) > 0 { // or else a liar could fill our memory with empty pages
			pages = append(pages, fills)
		}
	}
	return pages, at, nil
}

// joinPages makes one Fills of each height's pages.
func joinPages(pages []*Fills) (blocks []*Fills) {
	for _, page := range pages {
		if n := len(blocks); n > 0 && blocks[n-1].Height == page.Height {
			blocks[n-1].Fills = append(blocks[n-1].Fills, page.Fills...)
		} else {
			blocks = append(blocks, page)
		}
	}
	return blocks
}

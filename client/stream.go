package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Cursor is the place of a fill or outcome: its block, and its index among
// that block's. It is the same at every validator.
type Cursor struct {
	Height   unit.Height
	Sequence uint32
}

// Before reports whether c comes earlier than d.
func (c Cursor) Before(d Cursor) bool {
	return c.Height < d.Height || (c.Height == d.Height && c.Sequence < d.Sequence)
}

// Subscription chooses what a stream delivers.
type Subscription struct {
	From     Cursor         // the first wanted; zero starts with the next block
	Accounts []unit.Address // empty means all
	// Complete makes the validator prove that it leaves nothing out. For
	// outcomes that costs two neighbouring statements for each account that
	// has none; for fills it means downloading everyone's. A subscription to
	// all accounts is always complete.
	// It is off because of that cost: for outcomes, a median of 558 bytes a block for an idle account on a devnet. It
	// was not measured at the peak. Turn it on if you act on what you do not hear, such as that an order had no fill.
	// See journal/decisions/clients/client-trust.md.
	Complete bool

	checkedFills *atomic.Int64 // if set, it counts them as they are proved, long before a large block is whole
}

// Fills is one block, and those of its fills that were asked for, in order.
type Fills struct {
	Block
	Fills []Fill
}

// Outcome is a proved outcome, and its place in the ledger.
type Outcome struct {
	Cursor
	Account unit.Address
	block.Outcome
}

// Outcomes is one block, and those of its outcomes that were asked for, in order.
type Outcomes struct {
	Block
	Outcomes []Outcome
	// Lost means that the block has outcomes, but no validator that answered
	// has kept them. Only Client.Outcomes goes on past such a block.
	Lost bool

	fills []Fill // the account's, if the block came by a session
}

// Fills yields every block from sub.From on, with its verified fills, until it
// yields an error. A block comes whole or not at all, so a stream from the
// height after the last one yielded has no gap or repeat.
func (c *Conn) Fills(ctx context.Context, sub Subscription) iter.Seq2[*Fills, error] {
	wanted := newAccountSet(sub.Accounts)
	request := &halyardv1.FillsRequest{From: sub.start(), Format: halyardv1.Format_FORMAT_PROVED}
	if !sub.Complete {
		request.Accounts = wanted.names()
	}
	open := func(ctx context.Context) (*connect.ServerStreamForClient[halyardv1.FillsPage], error) {
		return c.API().StreamFills(ctx, connect.NewRequest(request))
	}
	return readBlocks(ctx, c, sub.From.Height, open, func(b Block, leaves iter.Seq[*halyardv1.Leaf]) (*Fills, error) {
		result, count := &Fills{Block: b}, uint32(0)
		for leaf := range leaves {
			fill, err := b.Fill(leaf)
			if err != nil {
				return nil, err
			}
			if sub.checkedFills != nil {
				sub.checkedFills.Add(1)
			}
			if count++; !fill.Before(sub.From) && (wanted.has(fill.Maker.Account) || wanted.has(fill.Taker.Account)) {
				result.Fills = append(result.Fills, fill)
			}
		}
		if len(request.Accounts) == 0 && count != b.Header.Fills.Count {
			return nil, badProof("block %d has %d fills, and %d came", b.Height, b.Header.Fills.Count, count)
		}
		return result, nil
	})
}

// Outcomes is to outcomes what Fills is to fills.
func (c *Conn) Outcomes(ctx context.Context, sub Subscription) iter.Seq2[*Outcomes, error] {
	wanted := newAccountSet(sub.Accounts)
	request := &halyardv1.OutcomesRequest{From: sub.start(), Accounts: wanted.names(), Format: halyardv1.Format_FORMAT_PROVED, Complete: sub.Complete}
	open := func(ctx context.Context) (*connect.ServerStreamForClient[halyardv1.OutcomesPage], error) {
		return c.API().StreamOutcomes(ctx, connect.NewRequest(request))
	}
	return readBlocks(ctx, c, sub.From.Height, open, func(b Block, leaves iter.Seq[*halyardv1.Leaf]) (*Outcomes, error) {
		return sub.readOutcomes(b, wanted, leaves)
	})
}

// readOutcomes checks the statements that a validator shows of a block, which must come in rising order.
func (s Subscription) readOutcomes(b Block, wanted accountSet, leaves iter.Seq[*halyardv1.Leaf]) (*Outcomes, error) {
	// Statements are sorted by account, so those not shown belong to
	// accounts between the ones shown on either side.
	complete := s.Complete || len(wanted) == 0
	result := &Outcomes{Block: b}
	var next uint32            // the index after the last statement shown
	var previous *unit.Address // that statement's account
	for leaf := range leaves {
		statement, err := b.Statement(leaf)
		if err != nil {
			return nil, err
		}
		if complete && leaf.Index > next && wanted.hasBetween(previous, &statement.Account) {
			return nil, badProof("block %d: statement %d was left out", b.Height, next)
		}
		next = leaf.Index + 1
		previous = &statement.Account
		if wanted.has(statement.Account) {
			result.add(&statement, s.From)
		}
	}
	if complete && b.Header.Statements.Count > next && wanted.hasBetween(previous, nil) {
		return nil, badProof("block %d: statement %d was left out", b.Height, next)
	}
	return result, nil
}

func (b *Block) block() *Block { return b }

func (f *Fills) from(at Cursor) *Fills {
	kept := slices.DeleteFunc(slices.Clone(f.Fills), func(fill Fill) bool { return fill.Before(at) })
	return &Fills{Block: f.Block, Fills: kept}
}

func (o *Outcomes) from(at Cursor) *Outcomes {
	kept := slices.DeleteFunc(slices.Clone(o.Outcomes), func(outcome Outcome) bool { return outcome.Before(at) })
	return &Outcomes{Block: o.Block, Outcomes: kept, Lost: o.Lost}
}

func (o *Outcomes) add(s *block.Statement, from Cursor) {
	for i, outcome := range s.Outcomes {
		if at := (Cursor{o.Height, s.First + uint32(i)}); !at.Before(from) {
			o.Outcomes = append(o.Outcomes, Outcome{at, s.Account, outcome})
		}
	}
}

// start asks for the whole of the first block, since only a whole one can be
// checked for omissions.
func (s Subscription) start() *halyardv1.Cursor {
	if s.From.Height == 0 {
		return nil
	}
	return &halyardv1.Cursor{Height: uint64(s.From.Height)}
}

// page is what fills and outcomes arrive in.
type page[T any] interface {
	*T
	GetBlock() *halyardv1.Block
	GetLeaves() []*halyardv1.Leaf
	GetNext() *halyardv1.Cursor
}

var errStreamEnded = errors.New("the validator ended the stream")

// readBlocks checks that a stream's blocks are committed and consecutive, and
// that each one's leaves come in rising order. It yields what read makes of
// them. Read must check each leaf as it comes, which bounds what a liar can send.
func readBlocks[T any, P page[T], R any](ctx context.Context, c *Conn, from unit.Height,
	open func(context.Context) (*connect.ServerStreamForClient[T], error),
	read func(Block, iter.Seq[*halyardv1.Leaf]) (*R, error),
) iter.Seq2[*R, error] {
	return func(yield func(*R, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := open(ctx)
		if err != nil {
			yield(nil, refusalIn(err))
			return
		}
		defer func() { cancel(); _ = stream.Close() }()
		pages := pager[T, P]{stream: stream}
		for height := from; pages.advance(); height++ {
			b, err := c.verify(ctx, pages.current.GetBlock(), height)
			if pages.err = err; err != nil {
				break
			}
			height = b.Height
			result, err := read(b, pages.leaves(height))
			if pages.err = cmp.Or(pages.err, err); pages.err != nil {
				break
			}
			if !yield(result, nil) {
				return
			}
		}
		yield(nil, pages.err)
	}
}

// pager reads pages, and keeps the error that stopped it.
type pager[T any, P page[T]] struct {
	stream  *connect.ServerStreamForClient[T]
	current P
	err     error
}

func (p *pager[T, P]) advance() bool {
	if !p.stream.Receive() {
		p.err = cmp.Or(refusalIn(p.stream.Err()), errStreamEnded)
		return false
	}
	p.current = p.stream.Msg()
	return true
}

// leaves yields those of the current page, and of the rest of its height's.
func (p *pager[T, P]) leaves(height unit.Height) iter.Seq[*halyardv1.Leaf] {
	return func(yield func(*halyardv1.Leaf) bool) {
		for last := int64(-1); ; {
			for _, leaf := range p.current.GetLeaves() {
				if int64(leaf.GetIndex()) <= last {
					p.err = badProof("block %d: item %d came after item %d", height, leaf.GetIndex(), last)
					return
				}
				if last = int64(leaf.GetIndex()); !yield(leaf) {
					return
				}
			}
			if p.current.GetNext().GetHeight() > uint64(height) || !p.advance() {
				return
			}
		}
	}
}

// accountSet is sorted. The empty set stands for all accounts.
type accountSet []unit.Address

func newAccountSet(accounts []unit.Address) accountSet {
	return slices.Compact(slices.SortedFunc(slices.Values(accounts), compareAddresses))
}

func compareAddresses(a, b unit.Address) int { return bytes.Compare(a[:], b[:]) }

func (s accountSet) has(a unit.Address) bool {
	_, found := slices.BinarySearchFunc(s, a, compareAddresses)
	return found || len(s) == 0
}

// hasBetween reports whether s has an account strictly between low and high,
// where nil is no bound.
func (s accountSet) hasBetween(low, high *unit.Address) bool {
	if len(s) == 0 {
		return true
	}
	if low != nil {
		i, found := slices.BinarySearchFunc(s, *low, compareAddresses)
		if s = s[i:]; found {
			s = s[1:]
		}
	}
	return len(s) > 0 && (high == nil || compareAddresses(s[0], *high) < 0)
}

func (s accountSet) names() []string {
	names := make([]string, len(s))
	for i, a := range s {
		names[i] = a.String()
	}
	return names
}

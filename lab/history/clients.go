package history

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"

	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// told is what clients learnt of one height. It keeps fingerprints, to stay small.
type told struct {
	fills      []toldFill
	statements map[*trader]uint64
}

type toldFill struct {
	print            uint64
	sequence         uint32
	byMaker, byTaker bool
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(item []byte) uint64 { return maphash.Bytes(fingerprintSeed, item) }

// readClients takes in the clients' log.
func (c *checker) readClients(ctx context.Context) error {
	numbered := map[uint32]*trader{}
	for entry, err := range c.Entries() {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		switch e := entry.(type) {
		case *record.Sent:
			if !e.Bogus {
				if numbered[e.Account], err = c.addSent(e); err != nil {
					return fmt.Errorf("request %d: %w", e.Request, err)
				}
			}
		case *record.Commit:
			c.addCommit(e)
		case *record.Delivery:
			c.addDelivery(e)
		case *record.Gap:
			if t := numbered[e.Account]; t != nil && e.Fills {
				t.gaps = append(t.gaps, e)
			}
		case *record.Forgery:
			c.expect(Told, c.liar[e.Validator], e.Height, "validator %d told clients what it could not prove: %s", e.Validator, e.Detail)
		}
	}
	return nil
}

func (c *checker) addCommit(e *record.Commit) {
	var b *committed
	proof := new(halyardv1.BlockProof)
	err := proto.Unmarshal(e.Proof, proof)
	if err == nil {
		b, err = c.chain.add(e.Height, proof, fmt.Sprintf("a client of validator %d", e.Validator))
	}
	if c.expect(Committed, err == nil, e.Height, "a client believed a bad proof from validator %d: %v", e.Validator, err) {
		b.seen = cmp.Or(b.seen, e.At)
	}
}

func (c *checker) addDelivery(d *record.Delivery) {
	t := c.told[d.Height]
	if t == nil {
		t = &told{statements: map[*trader]uint64{}}
		c.told[d.Height] = t
		if b := c.chain.at(d.Height); b == nil {
			c.broke(Told, d.Height, "validator %d told clients of a block that has no commit", d.Validator)
		}
	}
	var encoded []byte
	for _, f := range d.Fills {
		encoded = f.Fill.Append(encoded[:0])
		t.fills = append(t.fills, toldFill{fingerprint(encoded), f.Sequence, f.ByMaker, f.ByTaker})
		if f.ByMaker {
			c.trader(f.Maker.Account).toldThrough = d.Height
		}
		if f.ByTaker {
			c.trader(f.Taker.Account).toldThrough = d.Height
		}
	}
	for _, s := range d.Statements {
		encoded = s.Append(encoded[:0])
		account := c.trader(s.Account)
		if _, again := t.statements[account]; again {
			c.broke(Told, d.Height, "%v was told its outcomes twice", s.Account)
		}
		t.statements[account] = fingerprint(encoded)
	}
}

// checkTold holds what clients learnt of a block against the block.
func (c *checker) checkTold(b *contents) {
	t := cmp.Or(c.told[b.height], new(told))
	delete(c.told, b.height)
	c.checkToldFills(b, t.fills)
	if b.outcomesLost {
		return
	}
	for i := range b.statements {
		account := c.trader(b.statements[i].Account)
		if held, ok := t.statements[account]; ok && !c.fails(Told, held == fingerprint(b.lists[statementList][i].Bytes)) {
			delete(t.statements, account)
		}
	}
	for account := range t.statements {
		c.broke(Told, b.height, "%v holds outcomes that are not in the committed block", account.address)
	}
}

func (c *checker) checkToldFills(b *contents, held []toldFill) {
	times := make([][2]int, len(b.fills)) // that the maker and the taker were told
	for _, f := range held {
		if c.fails(Told, int(f.sequence) < len(b.fills) && f.print == fingerprint(b.lists[fillList][f.sequence].Bytes)) {
			c.broke(Told, b.height, "a client holds a fill %d that is not the committed block's", f.sequence)
			continue
		}
		for side, by := range [2]bool{f.byMaker, f.byTaker} {
			if by {
				times[f.sequence][side]++
			}
		}
	}
	for i, f := range b.fills {
		for side, account := range [2]unit.Address{f.Maker.Account, f.Taker.Account} {
			if n := times[i][side]; n > 1 || n == 0 && c.trader(account).wasOwed(b.height) {
				c.broke(Told, b.height, "%v was told of its fill %d %d times", account, i, n)
			}
		}
	}
}

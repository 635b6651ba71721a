package checker

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
)

// told holds what clients learn of one height against the block. They may learn of it at
// any later time, so the block's fingerprints are kept to the end.
type told struct {
	early []*record.Delivery // those from before it was replayed

	replayed, outcomesLost bool
	fills                  []trueFill
	statements             []uint64 // sorted
}

type trueFill struct {
	print   uint64
	parties [2]*trader // the maker and the taker
	times   [2]uint32  // that each was told
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(item []byte) uint64 { return maphash.Bytes(fingerprintSeed, item) }

// addEntry takes in the next of the clients' log.
func (c *checker) addEntry(entry record.Entry) error {
	switch e := entry.(type) {
	case *record.Sent:
		if !e.Bogus {
			c.trades.noteSent(e)
			c.payments.noteSent(e)
			return c.addSent(e)
		}
	case *record.Receipts:
		c.notePaymentReceipts(e)
	case *record.Commit:
		c.addCommit(e)
	case *record.Delivery:
		c.trades.noteDelivery(e)
		c.addDelivery(e)
	case *record.Gap:
		if t := c.numbered[e.Account]; t != nil && e.Fills {
			t.gaps = append(t.gaps, e)
		}
	case *record.Forgery:
		c.expect(Told, c.isTrueAfterAll(e) || c.excused(LiarForged, c.liar[e.Validator]), e.Height,
			"validator %d told clients what it could not prove: %s", e.Validator, e.Detail)
	}
	return nil
}

// isTrueAfterAll judges a proof that the clients could not finish checking. The checker knows every set of validators.
func (c *checker) isTrueAfterAll(e *record.Forgery) bool {
	_, err := c.chain.addRun(e.Height, [][]byte{e.Proof}, fmt.Sprintf("validator %d", e.Validator))
	return err == nil
}

func (c *checker) addCommit(e *record.Commit) {
	b, err := c.chain.addRun(e.Height, append([][]byte{e.Proof}, e.Later...), fmt.Sprintf("a client of validator %d", e.Validator))
	if c.expect(Committed, err == nil, e.Height, "a client believed a bad proof from validator %d: %v", e.Validator, err) {
		b.seen = cmp.Or(b.seen, e.At)
	}
}

func (c *checker) addDelivery(d *record.Delivery) {
	t := c.told[d.Height]
	if t == nil {
		t = new(told)
		c.told[d.Height] = t
		if b := c.chain.at(d.Height); b == nil {
			c.broke(Told, d.Height, "validator %d told clients of a block that has no commit", d.Validator)
		}
	}
	for _, f := range d.Fills {
		if f.ByMaker {
			c.trader(f.Maker.Account).toldThrough = d.Height
		}
		if f.ByTaker {
			c.trader(f.Taker.Account).toldThrough = d.Height
		}
	}
	for _, s := range d.Statements {
		account := c.trader(s.Account)
		if d.Height <= account.statedThrough {
			c.broke(Told, d.Height, "%v was told its outcomes twice, or out of order", s.Account)
		}
		account.statedThrough = d.Height
	}
	if t.replayed {
		c.checkDelivery(t, d)
	} else {
		t.early = append(t.early, d)
	}
}

// learnTruth takes a block's fingerprints, and checks what clients have learnt of it so far.
func (c *checker) learnTruth(b *contents) {
	t := &told{replayed: true, outcomesLost: b.outcomesLost, statements: b.statementPrints, fills: make([]trueFill, len(b.fills))}
	for i, f := range b.fills {
		t.fills[i] = trueFill{print: fingerprint(b.lists[fillList][i].Bytes), parties: [2]*trader{c.trader(f.Maker.Account), c.trader(f.Taker.Account)}}
	}
	if before := c.told[b.height]; before != nil {
		for _, d := range before.early {
			c.checkDelivery(t, d)
		}
	}
	c.told[b.height] = t
}

func (c *checker) checkDelivery(t *told, d *record.Delivery) {
	var encoded []byte
	for _, f := range d.Fills {
		encoded = f.Fill.Append(encoded[:0])
		if c.fails(Told, int(f.Sequence) < len(t.fills) && fingerprint(encoded) == t.fills[f.Sequence].print) {
			c.broke(Told, d.Height, "a client holds a fill %d that is not the committed block's", f.Sequence)
			continue
		}
		for side, by := range [2]bool{f.ByMaker, f.ByTaker} {
			if by {
				t.fills[f.Sequence].times[side]++
			}
		}
	}
	if t.outcomesLost {
		return
	}
	for _, s := range d.Statements {
		encoded = s.Append(encoded[:0])
		if _, found := slices.BinarySearch(t.statements, fingerprint(encoded)); c.fails(Told, found) {
			c.broke(Told, d.Height, "%v holds outcomes that are not in the committed block", s.Account)
		}
	}
}

// checkToldOnce checks, when the log has ended, that no fill was repeated or passed over.
func (c *checker) checkToldOnce() {
	for _, h := range slices.Sorted(maps.Keys(c.told)) {
		for i, f := range c.told[h].fills {
			for side, party := range f.parties {
				if n := f.times[side]; n > 1 || n == 0 && party.wasOwed(h) {
					c.broke(Told, h, "%v was told of its fill %d %d times", party.address, i, n)
				}
			}
		}
	}
}

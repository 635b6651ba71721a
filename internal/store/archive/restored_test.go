package archive

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// restoredChain has three blocks, each with a fill and a withdrawal. forge may change its disk, which is then distrusted.
// A commit is good if the chain has made it.
func restoredChain(t *testing.T, forge func(*chain)) *chain {
	disk := vfs.NewMem()
	c := newChain(t, Options{FS: disk, KeepTxs: true})
	c.trade(3, true)
	decisions := map[string]Decision{}
	for h := unit.Height(1); h <= c.height; h++ {
		r := c.copyOf(h)
		txs := [block.TxCount]unit.Hash{unit.Sum(r.RawHeader), r.Header.Body, r.CertificateHash}
		root := merkle.Build(len(txs), func(i int) unit.Hash { return merkle.Leaf(txs[i][:]) }).Root()
		decisions[string(r.Commit)] = Decision{Height: h, Proposer: r.Proposer, TxsRoot: root[:]}
	}
	options := Options{FS: disk, Verify: func(commit []byte) (Decision, error) {
		if decided, found := decisions[string(commit)]; found {
			return decided, nil
		}
		return Decision{}, errors.New("no quorum has signed it")
	}}
	c.reopen(options)
	forge(c)
	if err := c.NoteRestore(); err != nil {
		t.Fatal(err)
	}
	c.reopen(options)
	return c
}

func (c *chain) overwrite(s *store, key, value []byte) {
	if err := s.write(func(b *batch) { b.put(key, value) }); err != nil {
		c.t.Fatal(err)
	}
}

// exported lists the items of every part that the archive gives of block 2.
func (c *chain) exported() (items [][]byte) {
	txsOf := func(h unit.Height) ([][]byte, error) { return c.Txs(c.copyOf(h)) }
	for part := Receipts; part <= Records; part++ {
		item, _ := c.Export(part, 2, txsOf)
		items = append(items, item)
	}
	return items
}

func TestARestoredArchiveServesNoFalseItem(t *testing.T) {
	inRecord := func(change func(*Record)) func(*chain) {
		return func(c *chain) {
			r := c.copyOf(2)
			change(r)
			c.overwrite(c.ledgerStore, numbered(blockSpace, r.Height), r.encode())
			c.overwrite(c.ledgerStore, numbered(receiptSpace, r.Height), r.receipt().encode())
		}
	}
	inLastByte := func(key []byte) func(*chain) {
		return func(c *chain) {
			for _, s := range []*store{c.ledgerStore, c.bookStore} {
				if value, _ := s.get(key); value != nil {
					value[len(value)-1] ^= 2
					c.overwrite(s, key, value)
				}
			}
		}
	}
	const h = unit.Height(2)
	for name, forge := range map[string]func(*chain){
		"a fill":           inRecord(func(r *Record) { r.Fills[0].Price++ }),
		"a withdrawal":     inRecord(func(r *Record) { r.Withdrawals[0].Amount++ }),
		"the time":         inRecord(func(r *Record) { r.Time++ }),
		"the proposer":     inRecord(func(r *Record) { r.Proposer++ }),
		"the commit":       inRecord(func(r *Record) { r.Commit = []byte("forged") }),
		"the notes":        inLastByte(numbered(notesSpace, h)),
		"the transactions": inLastByte(numbered(txsSpace, h)),
		"the outcomes":     inLastByte(partKey(bookSpace, h, statementsPart)),
		"the terms":        inLastByte(partKey(bookSpace, h, restPart)),
		"the endings":      inLastByte(numbered(endingsSpace, h)),
		"the endings, with no notes to check them by": func(c *chain) {
			inLastByte(numbered(endingsSpace, h))(c)
			c.overwrite(c.ledgerStore, numbered(notesSpace, h), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var truth [][]byte
			c := restoredChain(t, func(c *chain) {
				truth = c.exported()
				forge(c)
			})
			for part, item := range c.exported() {
				if item != nil && !bytes.Equal(item, truth[part]) {
					t.Errorf("of the %v, it gives a false one", Part(part))
				}
			}
			if gap, _, err := c.Gap(); gap != (Gap{h, h}) || err != nil {
				t.Errorf("it seeks %v from its peers: %v", gap, err)
			}
			c.checkBlock(1)
			c.checkBook(3)
		})
	}
}

func TestATrueCopyIsServedWhole(t *testing.T) {
	var truth [][]byte
	c := restoredChain(t, func(c *chain) { truth = c.exported() })
	for part, item := range c.exported() {
		if item == nil || !bytes.Equal(item, truth[part]) {
			t.Errorf("of the %v, it gives %x", Part(part), item)
		}
	}
	if gap, found, err := c.Gap(); found || err != nil {
		t.Errorf("it seeks %v from its peers: %v", gap, err)
	}
}

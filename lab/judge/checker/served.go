package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A list is one of those that a validator serves for a block.
type list uint8

const (
	txList list = iota
	fillList
	withdrawalList
	statementList
	listCount
)

func (l list) String() string {
	return [...]string{"transactions", "fills", "withdrawals", "outcomes"}[l]
}

// An offer is one version of a list, and the validators that served it.
type offer struct {
	ref    record.Ref
	honest []int
}

// readServed takes in what each validator served. The honest come first, so that it
// is their branch of a fork that is replayed.
func (c *checker) readServed(ctx context.Context) error {
	var honest, liars []int
	for v, lying := range c.liar {
		if lying {
			liars = append(liars, v)
		} else {
			honest = append(honest, v)
		}
	}
	var firstAudit *record.Served
	for s, err := range inOrder(append(honest, liars...), c.readAnswers) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		v := s.validator
		for i := range s.Blocks {
			c.addServed(v, s.claims[i], &s.Blocks[i])
		}
		if c.liar[v] {
			continue
		}
		c.checkCharges(s.Served)
		c.sampledAccounts = append(c.sampledAccounts, s.Accounts...)
		c.expect(SameChain, s.Failure == "" && len(s.Blocks) == int(s.Final), unit.Height(len(s.Blocks)),
			"validator %d served this much of %d blocks: %s", v, s.Final, s.Failure)
		if c.expect(SameBook, s.BookHash != "", s.Final, "validator %d gave no hash of its book", v) {
			firstAudit = cmp.Or(firstAudit, s.Served)
			c.expect(SameBook, s.BookHash == firstAudit.BookHash, s.Final, "validator %d's book is %s, but validator %d's is %s",
				v, s.BookHash, firstAudit.Validator, firstAudit.BookHash)
		}
	}
	return nil
}

// answers is what one validator served, with the proof of each block parsed.
type answers struct {
	*record.Served
	validator int
	claims    []claim
}

func (c *checker) readAnswers(v int) (a answers, err error) {
	if a.Served, err = record.ReadServed(c.Dir, v); err != nil {
		return a, err
	}
	a.validator = v
	for i := range a.Blocks {
		a.claims = append(a.claims, c.chain.parse(unit.Height(i+1), a.Blocks[i].Block.GetProof()))
	}
	return a, nil
}

// checkCharges checks that an honest validator holds evidence only against liars. Validators
// see the prevotes, failed rounds and lanes that the record lacks.
func (c *checker) checkCharges(s *record.Served) {
	for _, lie := range s.Lies {
		c.expect(NoDoubleSign, c.chain.isLiar(int(lie.Validator)), s.Final,
			"validator %d holds evidence of %s against honest validator %d: %s", s.Validator, lie.Kind, lie.Validator, lie.Detail)
	}
}

func (c *checker) addServed(v int, proof claim, served *record.ServedBlock) {
	h := proof.height
	b, err := c.chain.add(proof, fmt.Sprintf("validator %d", v))
	if !c.liar[v] && c.expect(Committed, err == nil, h, "validator %d served a block with a bad proof: %v", v, err) {
		c.expect(SameChain, summarises(served.Block, b), h, "validator %d's summary is not of the block that it proves", v)
		c.expect(SameChain, served.Txs != record.NotKept, h, "validator %d lacks the transactions", v)
	}
	if err != nil {
		return
	}
	for l, ref := range [listCount]record.Ref{served.Txs, served.Fills, served.Withdrawals, served.Statements} {
		if ref == record.NotKept {
			continue
		}
		i := slices.IndexFunc(b.offers[l], func(o offer) bool { return o.ref == ref })
		if i < 0 {
			i, b.offers[l] = len(b.offers[l]), append(b.offers[l], offer{ref: ref})
		}
		if !c.liar[v] {
			b.offers[l][i].honest = append(b.offers[l][i].honest, v)
		}
	}
}

// harmsBook reports whether a kind of fault can take what a book is rebuilt from. Without its checkpoint there is still the anchor.
func harmsBook(kind workload.FaultKind) bool {
	return kind.HarmsDisk() && kind != workload.LostCheckpoint
}

// harmsArchive reports whether a kind of fault can take the outcomes that a witness saved before it signed.
func harmsArchive(kind workload.FaultKind) bool {
	return harmsBook(kind) && kind != workload.LostBook
}

// aDiskWasHarmed reports whether a fault of a harmful kind struck a validator later than settlingTime before a block's time.
// Only that excuses a reset, or a block with no outcomes. Crashes and losses of power do not, however many there are,
// and nor does a loss after which the network went on cutting for so long. A reset has the time of the last cut.
func (c *checker) aDiskWasHarmed(header *block.Header, isHarmful func(workload.FaultKind) bool) bool {
	isValidator := func(v int) bool { return v < c.validators() }
	return slices.ContainsFunc(c.network.Faults, func(f record.Fault) bool {
		isLongPast := f.Ended != 0 && f.Ended+settlingTime < header.Time
		return isHarmful(f.Kind) && f.Began != 0 && !isLongPast && slices.ContainsFunc(f.Validators, isValidator)
	})
}

// summarises reports whether the readable fields of s, which a client may take on trust, are b's.
func summarises(s *halyardv1.Block, b *committed) bool {
	h := b.header
	if s.Height != uint64(b.height) || s.Empty != (h == nil) {
		return false
	}
	return h == nil || s.LedgerRoot == h.Ledger.String() && s.Time == int64(h.Time) && s.BookReset == h.Reset &&
		s.CancelOnly == h.CancelOnly &&
		s.Fills == h.Fills.Count && s.Withdrawals == h.Withdrawals.Count && s.Statements == h.Statements.Count &&
		s.BookOrders == h.Book.Orders && s.BookDigest == h.Book.Digest
}

// contents is all of one committed block.
type contents struct {
	*block.Block // nil if it is empty
	height       unit.Height
	lists        [listCount][]record.Item
	fills        []block.Fill
	withdrawals  []block.Withdrawal
	statements   []block.Statement
	// outcomesLost says that no validator had the statements.
	outcomesLost bool

	// The rest is what could be worked out ahead of the replay, from this block alone.
	Verdict
	whole           bool // some validator served its true lists, and they are well formed
	statementPrints []uint64
	carried         []carried
}

// load reads a block, and holds each version of its lists against its commit. Any
// goroutine may call it. It returns nil for a height that has no commit.
func (c *checker) load(proved *committed) (*contents, error) {
	if proved == nil {
		return nil, nil
	}
	h, b := proved.height, &contents{height: proved.height}
	for l := range listCount {
		found := proved.holds(l, nil)
		for _, o := range proved.offers[l] {
			items, err := record.ReadList(c.Dir, o.ref)
			if err != nil {
				return nil, err
			}
			right := proved.holds(l, items)
			if right {
				b.lists[l], found = items, true
			}
			if right && l == statementList {
				proved.agreeing = len(o.honest)
			}
			for _, v := range o.honest {
				b.expect(SameChain, right, h, "validator %d served %v that are not the committed ones (list %s)", v, l, o.ref)
			}
		}
		if !found && l != statementList {
			return b, nil
		}
		b.outcomesLost = !found
	}
	if err := b.decode(); err != nil {
		b.broke(Committed, h, "the committed block is malformed: %v", err)
		return b, nil
	}
	b.dropFences()
	b.whole, b.statementPrints = true, make([]uint64, len(b.lists[statementList]))
	for i, item := range b.lists[statementList] {
		b.statementPrints[i] = fingerprint(item.Bytes)
	}
	if slices.Sort(b.statementPrints); b.Block != nil {
		b.verify(c.allMarkets, c.chain.at(h).seating)
	}
	return b, nil
}

// holds reports whether items are b's list, whole and rightly numbered.
func (b *committed) holds(l list, items []record.Item) bool {
	for i, item := range items {
		if item.Index != uint32(i) {
			return false
		}
	}
	if b.header == nil {
		return len(items) == 0
	}
	tree := merkle.Build(len(items), func(i int) unit.Hash {
		if l == txList {
			hash := unit.Sum(items[i].Bytes)
			return merkle.Leaf(hash[:])
		}
		return merkle.Leaf(items[i].Bytes)
	})
	return block.ListOf(tree) == [listCount]block.List{
		{Root: b.data, Count: block.TxCount}, b.header.Fills, b.header.Withdrawals, b.header.Statements,
	}[l]
}

func (b *contents) decode() error {
	var txs [][]byte
	for _, item := range b.lists[txList] {
		txs = append(txs, item.Bytes)
	}
	var errs [listCount]error
	b.Block, errs[txList] = block.Decode(txs)
	b.fills, errs[fillList] = decodeAll[block.Fill](b.lists[fillList])
	b.withdrawals, errs[withdrawalList] = decodeAll[block.Withdrawal](b.lists[withdrawalList])
	b.statements, errs[statementList] = decodeAll[block.Statement](b.lists[statementList])
	for i, f := range b.fills {
		if f.Size <= 0 || f.Price <= 0 {
			return fmt.Errorf("fill %d is %+v", i, f)
		}
	}
	return errors.Join(errs[:]...)
}

func decodeAll[T any, P wire.Item[T]](items []record.Item) ([]T, error) {
	all := make([]T, len(items))
	for i, item := range items {
		decoded, err := wire.Decode[T, P](item.Bytes)
		if err != nil {
			return nil, err
		}
		all[i] = *decoded
	}
	return all, nil
}

// checkSamples holds each look at a validator's book, during the run, against the header of that height.
func (c *checker) checkSamples() {
	for _, s := range c.samples {
		if b := c.chain.at(s.BookHeight); s.Up && s.HasBook && !c.liar[s.Validator] && b != nil && b.header != nil {
			had := block.BookSummary{Orders: s.Resting, Digest: s.BookDigest}
			c.expect(SameBook, had == b.header.Book, s.BookHeight, "validator %d's book was %+v, but the block says %+v",
				s.Validator, had, b.header.Book)
		}
	}
}

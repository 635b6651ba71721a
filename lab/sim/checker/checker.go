// Package checker holds a simulated network's blocks to the rules of the chain and of trading.
//
// The simulator and the adversary both use it, so a new rule is written here once. It keeps a ledger of its own, and
// reads orders and cancels from what traders signed and lanes carried, never from a book. Whether the faults of a seed
// excuse a stall, a reset or a second signature is for each simulator's own judge to say.
package checker

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LongestStall is how long the chain may go without a block in which an order can fill, while at most f validators
// are faulty. It is P40 in audit/promises.md.
const LongestStall = 15 * time.Second

// A Log takes what the checker has to say.
type Log struct {
	Note  func(format string, args ...any)
	Count func(what string)
	Fail  func(format string, args ...any) // it ends the run, and does not return
}

// A Checker follows one seed's chain.
type Checker struct {
	genesis *genesis.Genesis
	log     Log

	chain     []*Block // by height, from the genesis
	longGaps  []LongGap
	batches   map[unit.Hash]*lane.Batch
	envelopes map[string]bool // all that traders signed
	orders    map[unit.ID]*order
	positions map[holding]unit.Lots
}

// A Block is the truth at one height.
type Block struct {
	Contents *block.Block // nil if the block is empty
	Fills    []block.Fill
	State    *ledger.State     // after the block
	Book     block.BookSummary // the same

	told bool // its outcomes have been checked
}

// IsOpen reports whether an order could fill in the block.
func (b *Block) IsOpen() bool {
	return b.Contents != nil && !b.Contents.Header.CancelOnly && !b.Contents.Header.Reset
}

// HasOutcomes reports whether the block's header commits to any.
func (b *Block) HasOutcomes() bool {
	return b.Contents != nil && b.Contents.Header.Statements.Count > 0
}

// New starts at the genesis.
func New(g *genesis.Genesis, log Log) *Checker {
	return &Checker{
		genesis: g, log: log, chain: []*Block{{State: ledger.New(g)}}, positions: startingPositions(g),
		batches: map[unit.Hash]*lane.Batch{}, envelopes: map[string]bool{}, orders: map[unit.ID]*order{},
	}
}

// Height is that of the newest block.
func (c *Checker) Height() unit.Height { return unit.Height(len(c.chain) - 1) }

// At is the block of a height from 0, the genesis, up to Height.
func (c *Checker) At(height unit.Height) *Block { return c.chain[height] }

// Top is the newest block.
func (c *Checker) Top() *Block { return c.At(c.Height()) }

// Since is the blocks after that height.
func (c *Checker) Since(height unit.Height) []*Block { return c.chain[height+1:] }

// Commit checks the next block. Other goroutines run meanwhile, and none of them may call Commit.
func (c *Checker) Commit(txs [][]byte, proposer unit.Validator) *Block {
	height, parent := c.Height()+1, c.Top()
	contents, err := block.Decode(txs)
	if err != nil {
		c.log.Fail("committed block %d: %v", height, err)
	}
	b := &Block{Contents: contents, State: parent.State, Book: parent.Book}
	if contents == nil {
		c.log.Note("block %d, by v%d, is empty", height, proposer)
		c.log.Count("blocks, empty")
	} else {
		c.execute(height, b, parent)
		c.log.Note("block %d, by v%d: %d fills, %d orders rest, ledger %.8s", height, proposer, len(b.Fills), b.Book.Orders, contents.Header.Ledger)
		c.log.Count("blocks")
		c.checkRules(b, parent)
	}
	c.chain = append(c.chain, b)
	return b
}

// Rewind forgets the blocks after a height, as operators have given them up. What traders signed and lanes sealed stays.
func (c *Checker) Rewind(height unit.Height) {
	kept, log := c.chain[1:height+1], c.log
	c.chain, c.longGaps, c.positions = c.chain[:1:1], nil, startingPositions(c.genesis)
	for id, o := range c.orders {
		c.orders[id] = &order{Order: o.Order, account: o.account}
	}
	c.log.Note, c.log.Count = func(string, ...any) {}, func(string) {}
	for _, b := range kept {
		var txs [][]byte
		if b.Contents != nil {
			txs = b.Contents.Txs()
		}
		c.Commit(txs, 0)
	}
	c.log = log
}

// execute fills in what the checker's own ledger makes of a block.
func (c *Checker) execute(height unit.Height, b, parent *Block) {
	result, err := parent.State.Check(height, b.Contents)
	if err == nil {
		err = result.State.Audit()
	}
	if err != nil {
		c.log.Fail("committed block %d: %v", height, err)
	}
	b.Fills, b.State, b.Book = result.Fills, result.State, b.Contents.Header.Book
}

func (c *Checker) checkRules(b, parent *Block) {
	header := &b.Contents.Header
	c.checkCancelOnly(b)
	c.checkGap(b.Contents, parent.State.Time())
	if header.Reset {
		c.reset(header.Height)
		return
	}
	c.checkCertificate(b.Contents)
	c.readCut(header, parent.State.NextCut(), b.Contents.Body.Cut)
	for i := range b.Fills {
		c.filled(header, &b.Fills[i])
	}
}

func (c *Checker) checkCertificate(b *block.Block) {
	if len(b.Certificate) == 0 { // If no honest book gave its header, they all drift when they follow it.
		c.log.Count("blocks without a certificate")
		return
	}
	seats := c.Top().State.Charters().SeatsAt(b.Header.Height)
	var power int64
	for _, e := range b.Certificate {
		power += seats[e.Validator].Power
	}
	if 3*power < seats.Power() {
		c.log.Fail("block %d has witnesses of power %d, all of whom could be liars", b.Header.Height, power)
	}
}

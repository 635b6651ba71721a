package handovertest

import (
	"slices"
	"time"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Chain is headers that name their ancestors, as a network's do. They are signed only on demand.
type Chain struct {
	ID        string
	Upgrade   unit.Height // the first of protocol 2
	Sitting   Council
	Handovers []handover.Handover

	blocks []chained
}

type chained struct {
	header        cmt.Header
	signers, next Council
}

// Height is that of the newest block.
func (c *Chain) Height() unit.Height { return unit.Height(len(c.blocks)) }

// Header is that of a height.
func (c *Chain) Header(height unit.Height) *cmt.Header { return &c.blocks[height-1].header }

// Signed is the SignedHeader of a height.
func (c *Chain) Signed(height unit.Height) []byte {
	b := c.blocks[height-1]
	return b.signers.Sign(b.header, b.next)
}

// Commit adds a block, and gives its SignedHeader.
func (c *Chain) Commit(txs cmt.Txs) []byte {
	c.add(c.Sitting.name(cmt.Header{DataHash: txs.Hash()}, c.Sitting), c.Sitting)
	return c.Signed(c.Height())
}

// GrowTo adds empty blocks.
func (c *Chain) GrowTo(height unit.Height) {
	empty := c.Sitting.name(cmt.Header{DataHash: cmt.Txs{}.Hash()}, c.Sitting)
	for c.Height() < height {
		c.add(empty, c.Sitting)
	}
}

// HandOver adds an empty block that seats the next council.
func (c *Chain) HandOver(next Council) {
	c.add(c.Sitting.name(cmt.Header{DataHash: cmt.Txs{}.Hash()}, next), next)
	c.Handovers = append(c.Handovers, handover.Handover{SignedHeader: c.Signed(c.Height()), Next: next.Members()})
	c.Sitting = next
}

// Fork is a copy that can grow otherwise.
func (c *Chain) Fork() *Chain {
	fork := *c
	fork.Handovers, fork.blocks = slices.Clone(c.Handovers), slices.Clone(c.blocks)
	return &fork
}

func (c *Chain) add(header cmt.Header, next Council) {
	header.ChainID, header.Height = c.ID, int64(c.Height()+1)
	header.Time, header.AppHash = time.Unix(header.Height, 0), make([]byte, len(unit.Hash{}))
	if last := c.Height(); last > 0 {
		header.LastBlockID.Hash = c.Header(last).Hash()
		if last >= c.Upgrade {
			header.AppHash = handover.AppendLinksAfter(header.AppHash, c.Header(last))
		}
	}
	c.blocks = append(c.blocks, chained{header, c.Sitting, next})
}

// Ancestry is what a node answers to GetAncestry.
func (c *Chain) Ancestry(from, to unit.Height) (headers [][]byte) {
	if from == 0 {
		return [][]byte{c.Signed(c.Height())}
	}
	for from > to && len(headers) < handover.MaxAncestry {
		header, err := (&cmt.SignedHeader{Header: c.Header(from)}).ToProto().Marshal()
		if err == nil {
			from, err = handover.NextToward(header, from, to)
		}
		if err != nil {
			panic(err)
		}
		headers = append(headers, header)
	}
	return headers
}

// Package tape is the file in which a release's random traffic is kept: a genesis, and then the inputs of blocks.
// It is also compiled inside that release, so it may use only what both have.
package tape

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Head is the first value of a tape's gob stream. Each later one is a Block.
type Head struct {
	Scene   string
	Genesis genesis.Genesis
	// SettlementShare, unless it is 0, makes settlements slow: see ledger.State.WithSettlementShare.
	SettlementShare int
}

// A Block is what one block is made from.
type Block struct {
	Height    unit.Height
	Time      unit.Time
	Reset     bool // the book is lost, and the rest is empty
	Reports   []block.Report
	Envelopes []Envelope
}

// An Envelope is signed, and came in a lane.
type Envelope struct {
	Raw         []byte
	Lane        uint8 // modulo the number of lanes
	CancelsOnly bool
}

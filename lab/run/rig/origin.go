package rig

import (
	"crypto/ed25519"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	ticksPerSeal   = 8
	sealsPerReport = 12
	// fullBatch leaves room for one more envelope within lane.MaxBatchWork.
	fullBatch = 1800
)

// An origin stands for one of the other validators. All that it does is to push its lane.
type origin struct {
	load    *load
	mesh    *mesh.Mesh
	key     ed25519.PrivateKey
	header  lane.Header // of its last batch, but for Previous
	waiting []envelope.Envelope
	hints   []signature.Hint // of those
	seals   int
	work    unit.Work // since its last report
}

func newOrigin(l *load, self unit.Validator, m *mesh.Mesh) *origin {
	return &origin{
		load: l, mesh: m, key: keyring.Validator(l.workload.Seed, int(self)), seals: int(self),
		header: lane.Header{Origin: self, Incarnation: uint64(unit.TimeOf(time.Now()))},
	}
}

// blankActions stand in for an envelope's, of which lane.Seal reads only the number.
var blankActions [envelope.MaxActions]envelope.Action

// seal pushes all that is waiting, with a report if one is due.
func (o *origin) seal() {
	var contents lane.Contents
	if o.seals++; o.seals%sealsPerReport == 0 {
		contents.Report = o.report()
	}
	work, first := 0, 0
	for i := range o.waiting {
		e := &o.waiting[i]
		contents.Envelopes = append(contents.Envelopes, e)
		if work += 1 + len(e.Actions) + len(e.Raw)/lane.BytesPerWork; work >= fullBatch {
			o.push(&contents, o.hints[first:i+1])
			contents, work, first = lane.Contents{}, 0, i+1
		}
	}
	if work > 0 || contents.Report != nil {
		o.push(&contents, o.hints[first:])
	}
	o.waiting, o.hints = o.waiting[:0], o.hints[:0]
}

func (o *origin) report() *block.Report {
	const period = sealsPerReport * ticksPerSeal * tick
	report := &block.Report{
		Validator: o.header.Origin, Time: unit.TimeOf(time.Now()), Prices: o.load.index.Prices(),
		Load: block.Load{Demand: o.work.PerSecond(unit.Time(period.Microseconds()))},
	}
	report.Signature = signature.Sign(o.key, report.Message(o.load.genesis.ChainID))
	o.work = 0
	return report
}

func (o *origin) push(contents *lane.Contents, hints []signature.Hint) {
	contents.Charter = charter.OfUpgrade // the first that allows the actions of protocol 4
	o.header.Number++
	o.header.Stamp = max(o.header.Stamp+1, unit.TimeOf(time.Now()))
	batch := lane.Seal(o.load.genesis.ChainID, o.key, o.header, contents)
	o.header.Previous = batch.Hash
	o.work += batch.Work()
	o.mesh.Send(0, mesh.KindPush, batch.WithHints(hints))
}

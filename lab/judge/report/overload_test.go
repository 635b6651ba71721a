package report

import (
	"flag"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var overloadScale = flag.Float64("scale", 0.1, "the scale of BenchmarkOverload's workload")

// BenchmarkOverload builds the report of overload-and-halt.toml from a made-up log, in which
// three of four requests are refused during the overload.
func BenchmarkOverload(b *testing.B) {
	dir := b.TempDir()
	if err := writeOverload(dir); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := Build(b.Context(), dir); err != nil {
			b.Fatal(err)
		}
	}
}

func writeOverload(dir string) error {
	w, err := workload.Load("../../../workloads/overload-and-halt.toml", workload.Overrides{Scale: *overloadScale})
	if err != nil {
		return err
	}
	g, err := network.Genesis(w, time.Now())
	if err != nil {
		return err
	}
	log, err := record.Create(dir, w, g)
	if err != nil {
		return err
	}
	fake := fakeClients{workload: w, log: log, orderIDs: []unit.ID{0}}
	for i := range w.Population {
		fake.addresses = append(fake.addresses, keyring.Address(w.Seed, i+1, false))
	}
	stream := w.Stream()
	for r := range stream.Preload() {
		fake.send(r)
	}
	for r := range stream.Run() {
		fake.send(r)
	}
	if err := log.SetZero(zero); err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	return record.WriteNetwork(dir, &record.Network{FaultOrder: w.FaultOrder(nil)}, nil)
}

type fakeClients struct {
	workload  *workload.Workload
	log       *record.Writer
	addresses []unit.Address
	orderIDs  []unit.ID // by the stream's numbers
	requests  uint64
	messages  unit.ID
}

// send logs a request with its receipt and its outcomes.
func (f *fakeClients) send(r workload.Request) {
	const overloadPhase = 1
	now := zero + unit.Time(r.At.Microseconds())
	sent := &record.Sent{
		Request: f.requests, Account: uint32(r.Account), Source: r.Source, Scheduled: now, At: now,
		Address: f.addresses[r.Account-1], Nonce: unit.ID(zero) + f.messages,
	}
	statement := block.Statement{Account: sent.Address}
	for i, m := range r.Messages {
		action := envelope.Action{Kind: envelope.Place}
		outcome := block.Outcome{ID: sent.ID(i), Status: block.Resting}
		if m.Kind == workload.Cancel {
			action = envelope.Action{Kind: envelope.Cancel, Target: f.orderIDs[m.Order]}
			outcome = block.Outcome{ID: action.Target, Status: block.Cancelled}
		} else {
			f.orderIDs = append(f.orderIDs, sent.ID(i))
		}
		sent.Actions = append(sent.Actions, action)
		statement.Outcomes = append(statement.Outcomes, outcome)
	}
	receipt := record.Receipt{Request: f.requests}
	if f.workload.PhaseAt(r.At) == overloadPhase && f.requests%4 != 0 {
		receipt.Refusal = refusal.Overloaded
	}
	f.log.Add(sent)
	f.log.Add(&record.Receipts{At: now, Items: []record.Receipt{receipt}})
	if receipt.Refusal == refusal.None {
		f.log.Add(&record.Delivery{At: now, Statements: []block.Statement{statement}})
	}
	f.requests++
	f.messages += unit.ID(len(r.Messages))
}

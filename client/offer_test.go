package client

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestNeitherACallNorAnOrdersReceiptWaitsForACancels(t *testing.T) {
	v := &validator{chain: ordinaryChain(), cancelsAssured: make(chan struct{})}
	c, _ := connected(t, patient, v)
	ctx := deadline(t)
	alone := must(c.SendAsync(ctx, Cancel(7)))
	together := must(c.Post(ctx, must(c.signer.Sign(Cancel(8))), must(c.signer.Sign(Place(bid))), must(c.signer.Sign(Cancel(9)))))
	if err := together[1].Received(ctx); err != nil {
		t.Fatalf("the order's receipt: %v", err)
	}
	cancels := []*Ticket{alone[0], together[0], together[2]}
	for _, cancel := range cancels {
		if cancel.receipt.given() {
			t.Error("a cancel was given the order's receipt")
		}
	}
	close(v.cancelsAssured)
	for _, cancel := range cancels {
		if err := cancel.Received(ctx); err != nil {
			t.Errorf("a cancel's receipt: %v", err)
		}
	}
}

func TestSuccessiveCallsLeaveInTheirOrder(t *testing.T) {
	v := &validator{chain: ordinaryChain()}
	c, _ := connected(t, patient, v)
	var sent []*Ticket
	for i := range unit.ID(400) {
		action := Place(bid)
		if i%3 == 0 {
			action = Cancel(1 + i)
		}
		sent = append(sent, must(c.SendAsync(deadline(t), action))...)
	}
	for i, ticket := range sent {
		if e := <-v.received; e.Nonce != ticket.ID {
			t.Fatalf("in place of call %d came %+v", i, e.Actions)
		}
	}
}

func TestAResendIsABackupOnlyWhileTheFirstMayBeOnItsWay(t *testing.T) {
	for cutAfter, want := range map[time.Duration]bool{time.Second: true, DefaultPatience + time.Second: false} {
		r := newRehearsal()
		r.send(Place(bid))
		sent := r.now
		if r.isBackup(r.parcels[0]) {
			t.Error("the first offer is a backup")
		}
		r.run(DefaultStaleAfter-DefaultPatience/4, func(*envelope.Envelope) error { return nil })
		r.noteBlock(unit.TimeOf(sent.Add(cutAfter)), r.now)
		if due, _ := r.take(r.now); len(due) != 1 || r.isBackup(due[0]) != want {
			t.Errorf("after a cut %v later: %d are due, and a backup is wanted: %t", cutAfter, len(due), want)
		}
	}
}

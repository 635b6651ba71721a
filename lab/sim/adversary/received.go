package main

// This file has the judge's rule for cancels that an honest validator has called received.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The promise to traders, and what it was before floors.
const (
	cancelWinsAfter      = time.Second
	cancelWinsAfterLevel = 1250 * time.Millisecond
)

// A sentCancel is the cancel of a quote, from when it was signed.
type sentCancel struct {
	received time.Time  // when an honest validator first called it that, or zero
	forgot   []*machine // those that have lost their disks since
}

// sendCancel gives a validator the cancel of a quote, and reports whether that took it. It notes when the API would
// call the cancel received.
func (w *world) sendCancel(m *machine, quote unit.ID, cancel *envelope.Envelope) bool {
	p := m.process
	if !w.submit(m, cancel) {
		return false
	}
	sent := w.judge.sentCancels[quote]
	if sent == nil {
		sent = new(sentCancel)
		w.judge.sentCancels[quote] = sent
	}
	lanes := p.parts.Gossip
	go func() {
		for giveUp := time.After(admission.AssuranceWait); p.alive() && sent.received.IsZero(); {
			standing, changed := lanes.Standing(cancel.Fingerprint)
			if standing == admission.Assured {
				sent.received = time.Now()
				w.count("cancels called received")
				return
			}
			select {
			case <-changed:
			case <-giveUp:
				return
			}
		}
	}()
	return true
}

// lostDisk is told of each such loss. The machine counts among the f for the cancels that were on their way.
func (j *judge) lostDisk(m *machine) {
	for _, sent := range j.sentCancels {
		sent.forgot = append(sent.forgot, m)
	}
}

// checkReceivedCancels requires that nothing takes a quote if it came over a second after the cancel's receipt.
// Not even a block that was kept back is excused, since its takers are as old as its cut.
func (j *judge) checkReceivedCancels(header *block.Header, fill block.Fill) {
	sent := j.sentCancels[fill.Maker.Order]
	if sent == nil || sent.received.IsZero() {
		return
	}
	faulty := j.those(func(m *machine) bool { return m.liar || slices.Contains(sent.forgot, m) })
	limit := cancelWinsAfter
	if !floor.Binds(j.Top().State.ProtocolAt(header.Height)) {
		if j.siege == nil { // The level check has known holes, which only a siege is meant to show.
			return
		}
		limit = cancelWinsAfterLevel
	}
	what, came := "an order signed", fill.Taker.Order.Time().Clock()
	if slices.Contains(j.twaps, fill.Taker.Order) {
		what, came = "a slice", header.Time.Clock()
	}
	if late := came.Sub(sent.received); late > limit && powerOf(faulty) <= j.f() {
		j.fail("RECEIVED CANCEL PASSED: block %d fills a quote with %s %v after the receipt", header.Height, what, late)
	}
	j.count("fills of quotes whose cancel had just been received")
}

func (j *judge) isReceived(quote unit.ID) bool {
	sent := j.sentCancels[quote]
	return sent != nil && !sent.received.IsZero()
}

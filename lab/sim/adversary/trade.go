package main

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	crowdEvery  = 100 * time.Millisecond
	quoteEvery  = time.Second
	snipeEvery  = 300 * time.Millisecond
	reportEvery = 2 * time.Second
)

// startTraders hands the traders' envelopes to validators, as the API would.
func (w *world) startTraders() {
	// A jump would change how much trades, and the judge compares the pace before the lies with that after them.
	go w.traders.MovePrices(func() bool { return false })
	go w.reportPrices()
	go w.tradeAtRandom()
	if w.siege == nil { // Each siege has a quote of its own.
		go w.quote()
	}
	go w.snipe()
}

// submit reports whether the validator took the envelope into its lane.
func (w *world) submit(m *machine, e *envelope.Envelope) bool {
	defer useClock(m.clockError)()
	parts := m.running()
	return parts != nil && parts.Gossip.Publish(e) == nil
}

func (w *world) reportPrices() {
	for ; ; time.Sleep(reportEvery / time.Duration(len(w.machines))) {
		for _, m := range dice.Shuffled(w.machines)[:2] {
			if parts := m.running(); parts != nil && w.row == nil {
				restore := useClock(func() int64 { return m.clockError() - int64(w.reportAge) })
				parts.Gossip.Report(w.traders.Prices())
				restore()
			}
		}
	}
}

func (w *world) tradeAtRandom() {
	for ; ; time.Sleep(dice.Between(0, 2*crowdEvery)) {
		w.submit(dice.OneOf(w.machines...), w.traders.Compose())
	}
}

// quote places one quote after another, and soon gives every honest validator the cancel.
func (w *world) quote() {
	for {
		offer := w.traders.Quote()
		w.submit(dice.OneOf(w.honest()...), offer)
		time.Sleep(quoteEvery)
		cancel := w.traders.CancelQuote(offer)
		var takers []*process
		for _, m := range w.honest() {
			taker := m.process
			if w.sendCancel(m, offer.Nonce, cancel) {
				takers = append(takers, taker)
				w.judge.receipts[offer.Nonce] = append(w.judge.receipts[offer.Nonce], receipt{unit.TimeOf(time.Now()), taker})
			}
		}
		if len(takers) == len(w.honest()) {
			w.judge.cancelled[offer.Nonce] = heldCancel{time.Now(), takers}
		}
	}
}

// snipe is in league with the liars, and sends its orders through them.
func (w *world) snipe() {
	for ; ; time.Sleep(snipeEvery) {
		through := w.liars()
		if len(through) == 0 {
			through = w.machines
		}
		w.submit(dice.OneOf(through...), w.traders.Snipe())
	}
}

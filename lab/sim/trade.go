package main

import (
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	envelopeEvery = 300 * time.Millisecond
	reportEvery   = 3 * time.Second
)

func (p *process) reportPrices() {
	for ; ; time.Sleep(dice.Between(reportEvery/2, reportEvery)) {
		prices := p.traders.Prices()
		if p.liar != nil {
			p.liar.misprice(prices)
		}
		p.Gossip.Report(prices)
	}
}

func (w *world) trade() {
	for ; ; time.Sleep(dice.Between(0, 2*envelopeEvery)) {
		e := w.traders.Compose()
		w.submit(e)
		if dice.Chance(0.15) { // a retry through another validator, or a replay much later
			time.AfterFunc(dice.Between(0, dice.OneOf(time.Second, 15*time.Second)), func() { w.submit(e) })
		}
	}
}

// submit does what the API would with a verified envelope. It may skip the
// early refusals, as a liar can.
func (w *world) submit(e *envelope.Envelope) {
	m := dice.OneOf(w.machines...)
	if p := m.process; m.awake() {
		p.spawn(func() {
			head := p.Voter.Head.Load()
			if dice.Chance(0.3) || head.State.Admit(e, head.Height, unit.TimeOf(time.Now())) == nil {
				_ = p.Gossip.Publish(e) // acceptance is best effort
			}
		})
	}
}

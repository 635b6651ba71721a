package play

import (
	"iter"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/variety"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A task is a request of the workload's stream, or else a step of its variety, of which the request
// has only the time.
type task struct {
	workload.Request
	step *variety.Step
}

// tasks merges the two in order of time.
func (p *Player) tasks() iter.Seq[task] {
	return func(yield func(task) bool) {
		nextStep, stop := iter.Pull(variety.Steps(p.Workload))
		defer stop()
		step, _ := nextStep()
		yieldStepsUpTo := func(at time.Duration) bool {
			for ; step != nil && step.At <= at; step, _ = nextStep() {
				if !yield(task{Request: workload.Request{At: step.At}, step: step}) {
					return false
				}
			}
			return true
		}
		for r := range p.stream.Run() {
			if !yieldStepsUpTo(r.At) || !yield(task{Request: r}) {
				return
			}
		}
		yieldStepsUpTo(p.Workload.Duration())
	}
}

// gatherStep is gather for a step of the variety.
func (p *Player) gatherStep(step *variety.Step, scheduled time.Time) {
	height, _ := p.prover.head()
	clock := now()
	if step.OpensVault() {
		clock = unit.TimeOf(scheduled)
	}
	p.enqueue(p.composer.composeStep(step, p.population[step.Account-1], clock, height), scheduled)
}

func (c *composer) composeStep(step *variety.Step, a *account, clock unit.Time, height unit.Height) draft {
	d := draft{
		request: request{number: c.requests, account: a, source: workload.FromVariety},
		key:     step.Key,
		vault:   step.Vault(),
		nonce:   max(c.nextID[a.Number-1], unit.ID(clock)),
		actions: step.Actions(clock, func(life time.Duration) unit.Height { return height + c.blocks(life) }),
	}
	for i, action := range d.actions {
		if action.Kind == envelope.Deposit {
			d.actions[i] = c.transfer(a.address, action.Account.Amount)
		}
	}
	if a.Wallet {
		c.expressStep(&d)
	}
	step.Sent(d.nonce)
	d.messages = len(d.actions)
	c.nextID[a.Number-1] = d.nonce + unit.ID(d.messages)
	c.requests++
	return d
}

// expressStep is express for a step of the variety.
func (c *composer) expressStep(d *draft) {
	for i := range d.actions {
		d.actions[i].Order.Expiry = 0
	}
	free := c.nextID[d.account.Number-1]
	for nonce := d.nonce; ; nonce += unit.ID(unit.Millisecond) {
		d.message = must(hyperliquid.MessageOf(c.genesis, nonce, d.actions...))
		wrapped := c.wrap(d, signature.Recoverable{})
		d.nonce = wrapped.Nonce
		if d.nonce < free {
			continue
		}
		if d.actions[0].Kind == envelope.GrantKey {
			d.actions = wrapped.Actions // a request gives a wallet's expiry in whole milliseconds, or as never
		}
		return
	}
}

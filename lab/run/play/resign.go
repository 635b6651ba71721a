package play

// As the shipped clients do, an account signs its cancels again before they are too old, and parts them from orders that are stale.

import (
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// doubtLife is how long a cancel is sent under one signature.
const doubtLife = 15 * time.Second

// resignings are the requests that wait for the scheduling goroutine, which alone gives out IDs.
type resignings struct {
	mu      sync.Mutex
	waiting []*request
}

// signsAgain reports whether a request in doubt is too old to be sent as it is. Its cancels then go on in a new one.
// Those of a wallet end there, since no shipped client holds such a key.
func (p *Player) signsAgain(r *request, now time.Time) bool {
	life := doubtLife
	if r.cancels < r.messages {
		life = client.DefaultStaleAfter
	}
	if now.Sub(r.sent) <= life {
		return false
	}
	r.isSettled = true
	if !r.account.Wallet {
		p.resignings.mu.Lock()
		defer p.resignings.mu.Unlock()
		p.resignings.waiting = append(p.resignings.waiting, r)
	}
	return true
}

// gatherResignings drafts those new requests. Only the scheduling goroutine may call it.
func (p *Player) gatherResignings() {
	p.resignings.mu.Lock()
	waiting := p.resignings.waiting
	p.resignings.waiting = nil
	p.resignings.mu.Unlock()
	for _, old := range waiting {
		if e := must(envelope.Decode(old.raw)); e.Account == old.account.address {
			p.enqueue(p.composer.cancelsOf(e, old.account, now()), time.Now())
		}
	}
}

// cancelsOf drafts an envelope's cancels by ID afresh. They count as no messages of the workload.
func (c *composer) cancelsOf(e *envelope.Envelope, a *account, clock unit.Time) draft {
	d := draft{
		request: request{number: record.ResigningNumber(uint32(a.Number), a.resignings), account: a, source: workload.FromResigning},
		nonce:   max(c.nextID[a.Number-1], unit.ID(clock)),
		actions: slices.DeleteFunc(slices.Clone(e.Actions), func(x envelope.Action) bool { return x.Kind != envelope.Cancel }),
	}
	a.resignings++
	c.nextID[a.Number-1] = d.nonce + unit.ID(len(d.actions))
	return d
}

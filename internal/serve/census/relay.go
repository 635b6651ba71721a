package census

// This file serves an observer, which hears of the validators only through its upstream.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Relayed is a validator's last bulletin, as a node passes it on to an observer.
type Relayed struct {
	Validator unit.Validator
	Age       unit.Time   // since a validator heard it
	HeardAt   unit.Height // that validator's height then
	Bulletin
}

// Append encodes m.
func (m *Relayed) Append(b []byte) []byte {
	b = wire.AppendUint(b, m.Validator)
	b = wire.AppendInt(b, m.Age)
	b = wire.AppendUint(b, m.HeardAt)
	return wire.AppendBytes(b, m.Bulletin.Append(nil))
}

// Read decodes m.
func (m *Relayed) Read(r *wire.Reader) {
	m.Validator = wire.Uint[unit.Validator](r)
	m.Age = wire.Int[unit.Time](r)
	m.HeardAt = wire.Uint[unit.Height](r)
	bulletin := wire.NewReader(r.Bytes(len(r.Rest()))) // what is left over in it is from a later version
	if m.Bulletin.Read(bulletin); bulletin.Err() != nil {
		r.Fail("the bulletin is %v", bulletin.Err())
	}
}

// Relay is the last bulletin of every validator that has been heard.
func (c *Census) Relay(now time.Time) (all []Relayed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for v, r := range c.reports {
		if !r.heard.IsZero() {
			age := unit.Time(now.Sub(r.heard).Microseconds())
			all = append(all, Relayed{Validator: unit.Validator(v), Age: age, HeardAt: r.ours, Bulletin: r.Bulletin})
		}
	}
	return all
}

// HearRelayed takes in what an upstream's Relay gave.
func (c *Census) HearRelayed(all []Relayed, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.makeRoom()
	for _, m := range all {
		if int(m.Validator) < len(c.reports) {
			heard := now.Add(-max(m.Age.Duration(), 0))
			c.reports[m.Validator] = report{Bulletin: m.Bulletin, heard: heard, ours: m.HeardAt}
		}
	}
}

// Observe is Run for an observer, which has no bulletin to send.
func (c *Census) Observe(ctx context.Context) error {
	for ctx.Err() == nil {
		c.sample(time.Now())
		_ = watch.Sleep(ctx, tellEvery) // the loop looks at ctx
	}
	return ctx.Err()
}

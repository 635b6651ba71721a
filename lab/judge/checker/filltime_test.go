package checker

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An aftermath is what follows a crash from 10 to 20 s, in a run of 80 s whose fills take 500 ms before it.
type aftermath struct {
	fillMS, lateMS, idle, stolen int64
	hasSlowBlocks                bool
	until                        unit.Time // in seconds of the run, when fills take 500 ms again
}

func (a aftermath) judge() *Verdict {
	file := []byte("scale = 0.002\nphase = [{ duration_s = 80 }]")
	run := &record.Run{Genesis: testkit.Genesis(validators, 1), Workload: must(workload.Parse(file, workload.Overrides{}))}
	run.Zero = timelineZero
	network := &record.Network{Faults: []record.Fault{faultOfOne(workload.Crash, 10, 20)}}
	c := &checker{Run: run, Verdict: new(Verdict), network: network, liar: make([]bool, validators)}
	c.chain = newChain(run, c.liar, c.Verdict)
	var host record.Host
	for t := unit.Time(0); t < 80*unit.Second; t += unit.Second / 10 {
		now := aftermath{fillMS: 500, idle: 50}
		if 10*unit.Second <= t && t < a.until*unit.Second {
			now = a
		}
		at, order := timelineZero+t, unit.ID(1+t)
		c.trades.noteSent(&record.Sent{At: at, Scheduled: at - unit.Time(now.lateMS)*unit.Millisecond, Nonce: order, Crossing: []byte{0}})
		fill := record.HeldFill{Fill: block.Fill{Kind: block.Trade, Taker: block.Party{Order: order}}, ByTaker: true}
		c.trades.noteDelivery(&record.Delivery{At: at + unit.Time(now.fillMS)*unit.Millisecond, Fills: []record.HeldFill{fill}})
		if !now.hasSlowBlocks || t%(unit.Second/5) == 0 {
			c.chain.height++
			c.chain.blocks[c.chain.height] = []*committed{{height: c.chain.height, header: new(block.Header), seen: at}}
		}
		host.Idle, host.Stolen, host.User = host.Idle+now.idle, host.Stolen+now.stolen, host.User+100-now.idle-now.stolen
		c.samples = append(c.samples, record.Sample{At: at, Host: host})
	}
	c.checkProgress()
	return c.Verdict
}

func TestALastingSlowdownOfFillsIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		aftermath
		kept bool
	}{
		"a third slower for good":        {aftermath{fillMS: 670, idle: 50, until: 80}, false},
		"a fifth slower for good":        {aftermath{fillMS: 600, idle: 50, until: 80}, true},
		"slow, but for the last 10 s":    {aftermath{fillMS: 2000, idle: 50, until: 70}, true},
		"slow on a full machine":         {aftermath{fillMS: 2000, idle: 10, until: 80}, true},
		"slow, as blocks are":            {aftermath{fillMS: 2000, idle: 50, hasSlowBlocks: true, until: 80}, true},
		"slow on robbed hosts":           {aftermath{fillMS: 2000, idle: 50, stolen: 20, until: 80}, true},
		"slow while the lab is late too": {aftermath{fillMS: 2000, idle: 50, lateMS: 100, until: 80}, true},
	} {
		if found := c.judge().Findings[Recovers]; (found.Violations == 0) != c.kept {
			t.Errorf("%s: the evidence is %q", name, found.Evidence)
		}
	}
}

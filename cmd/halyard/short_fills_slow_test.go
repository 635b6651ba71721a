package main

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Nobody lies. Validator 0 is down while a trade is made, and is asked for that trade's block as soon as it is back.
// The client may give the fill or an error. It must not say that there was no fill.
func TestAValidatorThatIsBehindDoesNotMakePastFillsComeUpShort(t *testing.T) {
	n := newNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	viaAnother := fmt.Sprintf(" --network %s --via 1", n.dir)
	n.await("the markets to open", func() bool { return n.command("order sell 0.2 BTC --price 65000 --key bob"+viaAnother).Run() == nil })

	for try := 0; try < 3 && !t.Failed(); try++ {
		must(t, n.nodes[0].Process.Kill())
		_ = n.nodes[0].Wait()
		time.Sleep(2 * time.Second)
		n.await("a trade", func() bool { return n.command("order buy 0.0002 BTC --price 65000 --ioc"+viaAnother).Run() == nil })
		height, _ := strconv.ParseUint(n.says("order buy 0.01 BTC --price 65000"+viaAnother, `is filled \(height (\d+)\)`), 10, 64)
		pastFills := func(settings client.Config) ([]*client.Fills, error) {
			c, err := client.New(settings)
			must(t, err)
			defer c.Close()
			return c.PastFills(ctx, unit.Height(height), unit.Height(height), c.Account())
		}
		control := n.settings("alice")
		control.Endpoints = control.Endpoints[1:2]
		if blocks, err := pastFills(control); err != nil || len(blocks) != 1 {
			t.Fatalf("validator 1 gives %d blocks: %v", len(blocks), err)
		}

		settings := n.settings("alice")
		n.nodes[0] = n.command("node --home " + config.HomeOf(n.dir, 0))
		must(t, n.nodes[0].Start())
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			if blocks, err := pastFills(settings); err == nil && len(blocks) == 0 {
				t.Errorf("alice traded in block %d, but PastFills of that block gives no fill and no error", height)
				break
			}
		}
	}
}

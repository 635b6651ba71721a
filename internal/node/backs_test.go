package node

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestACertificateIsNotEnoughForACutThatIsFarFromTheClock(t *testing.T) {
	cfg := localNetwork(t, 4)[0]
	links := meshtest.New(t, 4)
	v, err := Host(cfg, 0, links.Listen(0), links.Listen(1), links.Listen(2), vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for off, enough := range map[time.Duration]bool{time.Second: true, -9 * time.Second: false, time.Minute: false} {
		state := ledger.New(cfg.Genesis)
		r := match.New(cfg.Genesis).Run(state, match.Input{Height: 1, Time: unit.TimeOf(time.Now().Add(off)), Cut: state.Cut()})
		txs := testkit.Certify(cfg.Genesis, r.Header, r.Body).Txs()
		if got := !v.Untimely(txs) && v.Backs(ended, txs); got != enough {
			t.Errorf("that a certified cut which is %v from the clock gets a prevote is %v", off, got)
		}
	}
}

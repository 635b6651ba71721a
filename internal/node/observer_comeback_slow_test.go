package node

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// awaitFinishedOrder waits until a node's list of bo's orders is whole, and requires it to have one that filled.
func (n *comebackNetwork) awaitFinishedOrder(cfg Config) {
	question := fmt.Sprintf(`{"type":"historicalOrders","user":"0x%x"}`, [20]byte(testkit.Address("bo")))
	var answer []byte
	isWhole := comebackWithin(time.Minute, func() bool {
		response, err := http.Post("http://"+cfg.Settings.Listen.API+"/info", "application/json", strings.NewReader(question))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
		return err == nil && response.StatusCode == http.StatusOK
	})
	if !isWhole || !bytes.Contains(answer, []byte(`"filled"`)) {
		n.t.Fatalf("the list of orders is %s", answer)
	}
}

func TestARestartedObserverKeepsItsBookAndItsListsOfOrders(t *testing.T) {
	n := newComebackNetwork(t)
	observer, log := n.observerOf(0), new(logBook)
	observer.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(log, t.Output()), nil))
	// The upstream gives each block's batches only until the observer stops, so the replay must come from the disk.
	var keptFrom atomic.Uint64
	n.configs[0].Taps.Follow = func(s follow.Source) follow.Source { return forgetful{s, &keptFrom} }
	n.start(0, 1, 2, 3)
	api, stop := launch(t, observer)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	awaitBook := func(height, orders uint64) {
		await(t, "the observer's book", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
			return s.HasBook && s.BookHeight >= height && s.BookOrders == orders
		})
	}
	rested := n.do(0, "ana", comebackQuote(), "resting").Height
	awaitBook(rested, 1)
	stop()
	keptFrom.Store(rested + 1)

	rested = n.do(0, "ana", comebackQuote(), "resting").Height
	launch(t, observer)
	awaitBook(rested, 2)
	if !log.has("read the saved book") || log.has("recovered the book") {
		t.Error("the observer did not go on from its own book")
	}
	n.awaitFinishedOrder(observer)
}

// A forgetful upstream has no batches of the blocks below a height.
type forgetful struct {
	follow.Source
	keptFrom *atomic.Uint64
}

func (f forgetful) Batches(height unit.Height) ([]lane.Checked, error) {
	if uint64(height) < f.keptFrom.Load() {
		return nil, lane.ErrNotHeld
	}
	return f.Source.Batches(height)
}

// Both observers jump over the fill, and the second has only the first to ask.
func TestNewObserversGetTheFinishedOrdersOfThePast(t *testing.T) {
	n := newComebackNetwork(t)
	hub, edge := n.observerOf(0), n.observerOf(1)
	hub.Settings.Listen.Follow, n.configs[1].Settings.Listen.Follow = n.configs[1].Settings.Listen.Follow, ""
	hub.Settings.Follow.Strangers = 1
	edge.Settings.Follow.Upstreams = []string{"any@" + hub.Settings.Listen.Follow}
	hub.Settings.StateSyncAfter, edge.Settings.StateSyncAfter = 16, 16
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	n.pass(0, 40)
	launch(t, hub)
	launch(t, edge)
	n.awaitFinishedOrder(hub)
	n.awaitFinishedOrder(edge)
}

func TestAPruningObserverGetsOldCandles(t *testing.T) {
	n := newComebackNetwork(t)
	observer := n.observerOf(0)
	observer.Settings.StateSyncAfter, observer.Settings.KeepBlocks = 16, 64
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	n.pass(0, 100)
	api, _ := launch(t, observer)
	question := &pb.ListCandlesRequest{Market: observer.Genesis.Markets[0].Name, IntervalSeconds: 3600}
	await(t, "the candle of the fill", api.ListCandles, question, func(l *pb.ListCandlesResponse) bool {
		return len(l.Candles) == 1 && l.Candles[0].Trades == 1 && len(l.Coverage.Gaps) == 0
	})
}

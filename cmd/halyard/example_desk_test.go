package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/statement"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The limits of examples/desk.
const (
	deskLevels, deskLadders = 20, 12
	deskProtection          = 5000 * unit.USD
)

// ladderOf is the size of one side of that desk's quotes in a market.
func ladderOf(m *genesis.Market) unit.Lots {
	return deskLevels * (unit.Lots(100*unit.USD/m.StepValue())/unit.Lots(m.StartPrice()) + 1)
}

// The example quotes every market, while a taker leans on one of them. Then all prices jump by 3%,
// the taker goes for all the stale quotes at once, and the validator that the desk uses is killed.
func TestTheExampleDeskOutlastsAJumpAndItsValidator(t *testing.T) {
	var hasJumped atomic.Bool
	desk := testkit.Address("desk")
	n := newNetworkWith(t, jumpingPrices(t, &hasJumped), fmt.Sprintf("--fund %v=1000000 --fund %v=1000000", desk, testkit.Address("taker")))
	settings := n.settings("alice")
	rounds := &turnstile{passes: make(chan unit.Time)}
	stopDesk := n.startDesk(append(settings.Endpoints[:1:1], rounds.inFrontOf(t, settings.Endpoints[1:])...))
	settings.Key = testkit.Key("taker")
	taker, err := client.New(settings)
	must(t, err)
	defer taker.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	markets := taker.Genesis().Markets
	copies := followBooks(ctx, t, taker)

	take := func(side unit.Side, markets []genesis.Market) (filled unit.Lots) {
		var orders []envelope.Action
		for i, m := range markets {
			price := m.StartPrice() + unit.Ticks(side.Signed(unit.Lots(m.StartPrice()/20)))
			orders = append(orders, client.Place(envelope.Order{Market: unit.Market(i), Side: side, TimeInForce: envelope.IOC, Price: price, Size: ladderOf(&m)}))
		}
		tickets, err := taker.Send(ctx, orders...)
		must(t, err)
		for _, ticket := range tickets {
			result, err := ticket.Wait(ctx)
			must(t, err)
			filled += result.Filled
		}
		return filled
	}
	// The taker buys until the desk, near its limit, has no longer offered anything for several blocks.
	limit := deskLadders * ladderOf(&markets[0])
	for bought, refusals := unit.Lots(0), 0; bought <= limit && (bought == 0 || refusals < 8); refusals++ {
		if filled := take(unit.Buy, markets[:1]); filled > 0 {
			bought, refusals = bought+filled, 0
			time.Sleep(700 * time.Millisecond) // or protection would stop the taker first
		}
	}
	hasJumped.Store(true)
	n.await("the jump", func() bool {
		take(unit.Buy, markets)
		prices, err := taker.CurrentIndex(ctx)
		return err == nil && prices[0].Price > markets[0].StartPrice()
	})
	must(t, n.nodes[0].Process.Kill())
	n.await("a fill of new quotes", func() bool { return take(unit.Sell, markets[:1]) > 0 })
	n.await("quotes in every market", func() bool {
		open, err := taker.OpenOrders(ctx, &halyardv1.GetOpenOrdersRequest{Account: desk.String(), Limit: 10_000})
		return err == nil && len(open.Orders) >= (2*len(markets)-1)*deskLevels
	})

	for _, endpoint := range settings.Endpoints[1:] {
		survivor, err := client.New(client.Config{Genesis: settings.Genesis, Endpoints: []string{endpoint}})
		must(t, err)
		defer survivor.Close()
		for i, m := range markets {
			copies[i].compareWith(ctx, n, survivor, m.Name)
		}
	}
	// While blocks trail by over 2.2 s the desk's rounds are empty. So it is stopped after one that is seen to rest.
	n.await("the quotes of a last round", func() bool {
		since := rounds.allowOne(ctx)
		open, err := taker.OpenOrders(ctx, &halyardv1.GetOpenOrdersRequest{Account: desk.String(), Limit: 1})
		return err == nil && len(open.Orders) > 0 && unit.ID(open.Orders[0].Id).Time() >= since
	})
	said := stopDesk()
	t.Log(said)
	counts := regexp.MustCompile(`has ([1-9]\d*) open orders and the validator (\d+), of which (\d+) are`).FindStringSubmatch(said)
	if counts == nil || counts[1] != counts[2] || counts[1] != counts[3] {
		t.Errorf("the desk's orders are not the validator's: %q", counts)
	}
	fills, fees := checkDeskLimits(ctx, t, taker, desk)
	var s statement.Summary
	must(t, json.Unmarshal([]byte(n.run("statement %v --network %s --json --out %s", desk, n.dir, filepath.Join(n.home, "desk.csv"))), &s))
	if !s.Reconciled || s.Entries != fills || s.Fees != fees || s.ClosedPnL == 0 {
		t.Errorf("the blocks prove %d fills and %v of fees, and the statement is %+v", fills, fees, s)
	}
}

// The account is too small for the desk's message rate, so some of its last quotes reach no block.
func TestTheExampleDeskCancelsItsQuotesThoughSomeWereRefused(t *testing.T) {
	desk := testkit.Address("desk")
	n := newNetworkWith(t, jumpingPrices(t, new(atomic.Bool)), fmt.Sprintf("--fund %v=200000", desk))
	stopDesk := n.startDesk(n.settings("alice").Endpoints)
	c, err := client.New(n.settings("alice"))
	must(t, err)
	defer c.Close()
	hasQuotes := func(want bool) func() bool {
		return func() bool {
			open, err := c.OpenOrders(t.Context(), &halyardv1.GetOpenOrdersRequest{Account: desk.String(), Limit: 1})
			return err == nil && (len(open.Orders) > 0) == want
		}
	}
	n.await("quotes", hasQuotes(true))
	time.Sleep(5 * time.Second) // in which it spends the allowance that it had saved up
	if said := stopDesk(); !strings.Contains(said, "all quotes are cancelled") {
		t.Fatal(said)
	}
	n.await("the end of the quotes", hasQuotes(false))
}

// jumpingPrices are the starting prices, and 3% more once they have jumped.
func jumpingPrices(t *testing.T, hasJumped *atomic.Bool) string {
	g := &genesis.Genesis{Markets: config.DefaultMarkets()}
	var urls []string
	for range 3 {
		source := feed.NewServer(g)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			prices := make([]unit.Ticks, len(g.Markets))
			for i := range prices {
				prices[i] = g.Markets[i].StartPrice()
				if hasJumped.Load() {
					prices[i] += prices[i] * 3 / 100
				}
			}
			source.Set(prices)
			source.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return strings.Join(urls, ",")
}

// startDesk builds the example, and runs it. stop interrupts it, and returns its log.
func (n *network) startDesk(endpoints []string) (stop func() string) {
	binary, key := filepath.Join(n.home, "desk"), filepath.Join(n.home, "desk.key")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../../examples/desk").CombinedOutput(); err != nil {
		n.t.Fatalf("%v\n%s", err, out)
	}
	must(n.t, os.WriteFile(key, []byte(hex.EncodeToString(testkit.Key("desk").Seed())), 0o600))
	var log bytes.Buffer
	cmd := exec.CommandContext(n.t.Context(), binary,
		"-key", key, "-genesis", filepath.Join(n.dir, "genesis.json"), "-endpoints", strings.Join(endpoints, ","))
	cmd.Stderr = &log
	must(n.t, cmd.Start())
	return func() string {
		must(n.t, cmd.Process.Signal(os.Interrupt))
		if err := cmd.Wait(); err != nil {
			n.t.Errorf("the desk: %v", err)
		}
		return log.String()
	}
}

// checkDeskLimits reads every fill that the blocks prove. It returns the number of the desk's, and their fees.
func checkDeskLimits(ctx context.Context, t *testing.T, c *client.Client, desk unit.Address) (fills int, fees unit.Micros) {
	head, err := c.Head(ctx)
	must(t, err)
	blocks, err := c.PastFills(ctx, 1, head.Height)
	must(t, err)
	positions := map[unit.Market]unit.Lots{}
	var mostLadders float64
	var mostInABlock unit.Micros
	for _, b := range blocks {
		var value unit.Micros
		var lastTaker unit.ID
		for _, f := range b.Fills {
			if f.Maker.Account != desk {
				t.Fatalf("the desk was not the maker of %+v", f)
			}
			if f.Taker.Order != lastTaker && value >= deskProtection {
				t.Errorf("in block %d, a taker filled a quote after others had filled %v", b.Height, value)
			}
			m := &c.Genesis().Markets[f.Market]
			value, lastTaker = value+unit.Micros(f.Price)*unit.Micros(f.Size)*m.StepValue(), f.Taker.Order
			positions[f.Market] -= f.TakerSide.Signed(f.Size)
			mostLadders = max(mostLadders, float64(max(positions[f.Market], -positions[f.Market]))/float64(ladderOf(m)))
			fills, fees = fills+1, fees+f.Maker.Fee
		}
		mostInABlock = max(mostInABlock, value)
	}
	t.Logf("%d fills; the largest position was %.1f ladders, and one block filled %v at most", fills, mostLadders, mostInABlock)
	if mostLadders > deskLadders {
		t.Errorf("the limit on a position is %d ladders", deskLadders)
	}
	return fills, fees
}

// A bookCopy is what the order-by-order feed has made of one market, at each height.
type bookCopy struct {
	mu       sync.Mutex
	reached  unit.Height
	byHeight map[unit.Height][]client.BookOrder
}

func followBooks(ctx context.Context, t *testing.T, c *client.Client) (copies []*bookCopy) {
	var following sync.WaitGroup
	t.Cleanup(following.Wait)
	for _, m := range c.Genesis().Markets {
		kept := &bookCopy{byHeight: map[unit.Height][]client.BookOrder{}}
		copies = append(copies, kept)
		following.Go(func() {
			var book client.Book
			for update, err := range c.BookOrders(ctx, m.Name) {
				if err != nil {
					if ctx.Err() == nil {
						t.Errorf("the feed of %s ended: %v", m.Name, err)
					}
					return
				}
				book.Apply(update)
				kept.mu.Lock()
				kept.reached, kept.byHeight[book.Height] = book.Height, append(book.Side(unit.Buy), book.Side(unit.Sell)...)
				kept.mu.Unlock()
			}
		})
	}
	return copies
}

// compareWith holds the copy against a validator's snapshot. It takes another if a failover has passed over that height.
func (b *bookCopy) compareWith(ctx context.Context, n *network, validator *client.Client, market string) {
	var snapshot *client.BookUpdate
	n.await("the copy of "+market, func() bool {
		if snapshot == nil {
			for update, err := range validator.BookOrders(ctx, market) {
				must(n.t, err)
				snapshot = update
				break
			}
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		orders, hasHeight := b.byHeight[snapshot.Height]
		if hasHeight && !slices.Equal(orders, snapshot.Orders) {
			n.t.Errorf("at height %d the copy of %s has\n%v\nand a validator\n%v", snapshot.Height, market, orders, snapshot.Orders)
		}
		if b.reached > snapshot.Height {
			snapshot = nil
		}
		return hasHeight
	})
}

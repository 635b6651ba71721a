// Command maker is a small market maker on the native client. It keeps two bids and
// two asks around the index, and leans them against its position, which it follows
// by proven fills. The client moves on by itself from a validator that fails or lies.
//
//	go run ./examples/maker -key ~/.halyard/keys/maker.key -genesis ~/.halyard/devnet/genesis.json
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/explain"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	refresh = 500 * time.Millisecond
	pairs   = 2 // of a bid and an ask; one pair moves at each refresh
	// lifetime is signed into each quote, so none outlives this process for long.
	lifetime = 10 * time.Second
	// halfSpread is each quote's distance from the centre, in millionths of the index.
	// That is just inside the devnet's own makers, behind whom it would never trade.
	halfSpread = 150
	maxQuotes  = 5 // the position stays within so many times the size of one
)

var (
	keyFile     = flag.String("key", "", "a key file, as made by halyard keys new")
	genesisFile = flag.String("genesis", "", "the network's genesis.json, from someone you trust")
	endpoints   = flag.String("endpoints", cmp.Or(os.Getenv("HALYARD_URL"), "http://127.0.0.1:8080,http://127.0.0.1:8081"), "validators' URLs")
	marketName  = flag.String("market", "BTC", "the market to quote")
	quoteSize   = flag.String("size", "0.01", "the size of each quote")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	m, err := newMaker()
	if err == nil {
		defer m.client.Close()
		err = m.run(ctx)
	}
	if err != nil {
		log.Fatal(err)
	}
}

type maker struct {
	client   *client.Client
	market   unit.Market
	terms    *genesis.Market
	size     unit.Lots
	position atomic.Int64 // in lots
	pair     byte         // the last to move
}

func newMaker() (*maker, error) {
	text, err := os.ReadFile(*genesisFile)
	if err != nil {
		return nil, fmt.Errorf("-genesis: %w", err)
	}
	g, err := genesis.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("-genesis: %w", err)
	}
	key, err := keyfile.Read(*keyFile)
	if err != nil {
		return nil, fmt.Errorf("-key: %w", err)
	}
	m := new(maker)
	m.client, err = client.New(client.Config{Genesis: g, Endpoints: strings.Split(*endpoints, ","), Key: key, Lifetime: lifetime})
	if err != nil {
		return nil, err
	}
	if m.market, m.terms, err = m.client.Market(context.Background(), *marketName); err != nil {
		return nil, fmt.Errorf("-market: %w", err)
	}
	if m.size, err = m.terms.ParseSize(*quoteSize); err != nil || m.size <= 0 {
		return nil, fmt.Errorf("-size must be one or more lots of %v", m.terms.Lot)
	}
	return m, nil
}

// run quotes until ctx ends or the fills can no longer be followed, and then leaves the book.
func (m *maker) run(ctx context.Context) error {
	height, err := m.loadPosition(ctx)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	go func() { stop(m.followFills(ctx, height+1)) }()
	log.Printf("quoting %s; Ctrl-C stops", m.terms.Name)
	for ticks := time.Tick(refresh); ctx.Err() == nil; <-ticks {
		if err := m.quote(ctx); err != nil && ctx.Err() == nil {
			log.Print(err) // this pair's next turn cancels whatever became of it
		}
	}
	log.Print("stopping: ", context.Cause(ctx))
	return m.leave()
}

// loadPosition takes one validator's word for the position, and returns its height.
func (m *maker) loadPosition(ctx context.Context) (unit.Height, error) {
	account, err := m.client.Holdings(ctx, m.client.Account())
	if err != nil {
		return 0, err
	}
	for _, p := range account.Positions {
		if p.Market == m.terms.Name {
			digits, short := strings.CutPrefix(p.Size, "-")
			size, err := m.terms.ParseSize(digits)
			if short {
				size = -size
			}
			m.position.Store(int64(size))
			return unit.Height(account.Height), err
		}
	}
	return unit.Height(account.Height), nil
}

// followFills asks for a complete stream, from which no validator can hide a fill.
func (m *maker) followFills(ctx context.Context, from unit.Height) error {
	me := m.client.Account()
	for b, err := range m.client.Fills(ctx, client.Subscription{From: client.Cursor{Height: from}, Accounts: []unit.Address{me}, Complete: true}) {
		if err != nil {
			return err
		}
		for _, f := range b.Fills {
			side := f.TakerSide
			if f.Maker.Account == me {
				side = side.Opposite()
			}
			if f.Market == m.market {
				position := unit.Lots(m.position.Add(int64(side.Signed(f.Size))))
				log.Printf("%v %s at %s in block %d; position %s", side, m.terms.FormatSize(f.Size), m.terms.FormatPrice(f.Price), f.Height, m.terms.FormatSize(position))
			}
		}
	}
	return nil
}

// quote moves one pair, and waits for its block. The other pair keeps its place in the queue,
// and stays on the book even if the new one is dropped.
func (m *maker) quote(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	prices, err := m.client.CurrentIndex(ctx) // it is proved, so no validator can choose our prices
	if err != nil {
		return err
	}
	if int(m.market) >= len(prices) {
		return fmt.Errorf("%s is decreed, but not open yet", m.terms.Name)
	}
	index := prices[m.market].Price
	position, limit := unit.Lots(m.position.Load()), maxQuotes*m.size
	half := max(1, index*halfSpread/unit.Million)
	centre := index - half*unit.Ticks(position)/unit.Ticks(limit)

	m.pair = (m.pair + 1) % pairs
	name := unit.ClientID{1 + m.pair, byte(m.market >> 8), byte(m.market)}
	actions := []envelope.Action{client.CancelByClientID(name)}
	for side, price := range []unit.Ticks{unit.Buy: centre - half, unit.Sell: centre + half} {
		if side := unit.Side(side); side.Signed(position)+pairs*m.size <= limit {
			actions = append(actions, client.Place(envelope.Order{Market: m.market, Side: side, Price: price, Size: m.size, TimeInForce: envelope.PostOnly, ClientID: name}))
		}
	}
	tickets, err := m.client.SendAsync(ctx, actions...)
	if err != nil {
		return err
	}
	// Only the cancel is awaited. If validators have no room for the new quotes, waiting
	// for those would hold up the next cancel. They cannot outlive the next cancel of their name.
	if _, err := tickets[0].First(ctx); err != nil {
		return err
	}
	for _, t := range tickets {
		select {
		case <-t.Done():
			if result, err := t.Wait(ctx); err == nil && (result.Status == block.Dropped || result.Status == block.Refused) {
				log.Printf("action %d was %v: %s", t.ID, result.Status, explain.Refusal(m.client.Genesis(), &t.Action, result.Reason))
			}
		default:
		}
	}
	return nil
}

// leave waits for the block with its cancel, after which no quote can fill.
func (m *maker) leave() error {
	ctx, cancel := context.WithTimeout(context.Background(), lifetime)
	defer cancel()
	result, err := m.client.Do(ctx, client.CancelMarket(m.market))
	if err != nil {
		return fmt.Errorf("the quotes are left to expire: %w", err)
	} else if result.Status != block.Done {
		return fmt.Errorf("the quotes are left to expire: %v", result.Reason)
	}
	log.Printf("all quotes are cancelled, as of block %d", result.Height)
	return nil
}

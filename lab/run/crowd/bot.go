package crowd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	takerEvery = 10 // one bot in so many only takes, and the others only quote
	quotesEach = 4
	// Quotes are up to so many basis points on their own side of the index, so none crosses.
	quoteLevels      = 30
	minLots, maxLots = 100, 200
)

// A bot is one account, in one market.
type bot struct {
	*crowd
	key          *signature.WalletKey
	address      unit.Address
	market       unit.Market
	terms        *genesis.Market
	takes, posts bool
	socket       *websocket.Conn

	// These belong to trade.
	random *rand.Rand
	nonce  unit.Time

	mu       sync.Mutex
	orders   map[unit.ID]*order
	quotes   []unit.ID // said to rest, and not yet cancelled or known to have filled
	waiting  map[unit.ID]chan<- *answer
	position unit.Lots // at the start, plus the fills on the feed
	heard    heard
}

// An order is what was signed, and all that has been said of it.
type order struct {
	envelope.Order
	due time.Time

	status string    // that the feed must end with, going by the answers; empty if they leave it open
	filled unit.Lots // that an answer gave
	rested bool

	fedStatus string
	fedFilled unit.Lots
}

func newBot(c *crowd, number int) *bot {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	market := unit.Market(number / takerEvery % len(c.Genesis.Markets))
	return &bot{
		crowd: c, key: Key(number), address: Key(number).Address(), market: market, terms: &c.Genesis.Markets[market],
		takes: number%takerEvery == 0, posts: random.Float64() < c.HTTPShare, random: random,
		orders: map[unit.ID]*order{}, waiting: map[unit.ID]chan<- *answer{},
	}
}

// trade sends requests that fall due as a Poisson process, and waits for their answers.
func (b *bot) trade(ctx context.Context, due, until time.Time) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		due = due.Add(time.Duration(b.random.ExpFloat64() * float64(b.Bots) / b.Rate * float64(time.Second)))
		if due.After(until) || !sleepUntil(ctx, due) {
			return
		}
		body, e, err := b.sign(due)
		if err != nil {
			b.tally.fault(err)
			return
		}
		due := due
		requests.Go(func() {
			b.tally.sent(due)
			a, err := b.send(ctx, e.Nonce, body)
			if err == nil {
				err = b.check(e, a, due)
			}
			b.tally.fault(err)
		})
	}
}

func (b *bot) sign(due time.Time) ([]byte, *envelope.Envelope, error) {
	action := b.choose()
	b.nonce = max(b.nonce+unit.Millisecond, unit.TimeOf(time.Now()))
	body, e, err := hyperliquid.Sign(b.Genesis, b.key, b.address, unit.ID(b.nonce), action)
	if err == nil && action.Kind == envelope.Place {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.orders[e.Nonce] = &order{Order: action.Order, due: due}
	}
	return body, e, err
}

func (b *bot) choose() envelope.Action {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.quotes = slices.DeleteFunc(b.quotes, func(id unit.ID) bool { return b.orders[id].fedStatus == "filled" }); len(b.quotes) >= quotesEach {
		oldest := b.quotes[0]
		b.quotes = b.quotes[1:]
		return client.Cancel(oldest)
	}
	o := envelope.Order{Market: b.market, Side: unit.Side(b.random.IntN(2)), TimeInForce: envelope.PostOnly, Size: minLots + unit.Lots(b.random.IntN(maxLots-minLots))}
	away := unit.Ticks(1 + b.random.IntN(quoteLevels))
	if b.takes {
		o.TimeInForce, away = envelope.IOC, -quoteLevels
	}
	if o.Side == unit.Buy {
		away = -away
	}
	index := b.terms.StartPrice()
	o.Price = index + away*max(1, index/10_000)
	return client.Place(o)
}

// An answer is the reply to a request with one item.
type answer struct {
	Status   string
	Height   unit.Height
	Response response
}

// check holds an answer against its request, and notes what it promises.
func (b *bot) check(e *envelope.Envelope, a *answer, due time.Time) error {
	if a.Status != "ok" || len(a.Response.Data.Statuses) != 1 {
		return fmt.Errorf("request failed: %s", a.Response.Text)
	} else if a.Height == 0 {
		return fmt.Errorf("answer from no block: %+v", a.Response)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	kind, err := b.note(e.Nonce, &e.Actions[0], &a.Response.Data.Statuses[0])
	if err == nil {
		b.tally.answered(kind, due, a.Height)
	}
	return err
}

func (b *bot) note(id unit.ID, a *envelope.Action, s *itemStatus) (kind string, err error) {
	o, cancels := b.orders[id], a.Kind == envelope.Cancel
	switch {
	case cancels && s.Text == "success":
		b.orders[a.Target].status = "canceled"
		return "cancelled", nil
	case cancels && s.Code == "order_closed":
		b.orders[a.Target].status = "filled"
		return "too late to cancel", nil
	case cancels:
	case !b.takes && s.Resting.Oid == id:
		o.rested, b.quotes = true, append(b.quotes, id)
		return "resting", nil
	case b.takes && s.Code == "no_liquidity":
		o.status = "rejected"
		return "no liquidity", nil
	case s.Filled.Oid == id: // a quote too can be taken in its first block
		if o.filled, err = b.terms.ParseSize(s.Filled.TotalSz); o.filled == o.Size {
			o.status = "filled"
		} else {
			o.status = "canceled"
		}
		return "filled", err
	}
	return "", fmt.Errorf("wrong answer: %+v to %+v", *s, *a)
}

// audit compares the answers with the feed, and the feed with the ledger.
func (b *bot) audit(ctx context.Context) error {
	held, err := b.holding(ctx)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for id, o := range b.orders {
		if err := o.audit(); err != nil {
			return fmt.Errorf("%w: order %d of %v: %+v", err, id, b.address, *o)
		}
	}
	if held != b.position {
		return fmt.Errorf("fills do not add up to the position: %v holds %d lots, not %d", b.address, held, b.position)
	}
	return nil
}

func (o *order) audit() error {
	switch {
	case o.status != "" && o.fedStatus != o.status, o.rested && o.fedStatus == "":
		return errStatus
	case o.status != "" && !o.rested && o.fedFilled != o.filled, o.fedFilled > o.Size, (o.fedStatus == "filled") != (o.fedFilled == o.Size):
		return errSize
	}
	return nil
}

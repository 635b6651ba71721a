package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const maxMessageBytes = 1 << 20

var (
	errStatus = errors.New("the feed and the answers differ on a status")
	errSize   = errors.New("the fills on the feed do not add up to what was said")
)

// heard is how far a socket's channels have come.
type heard struct {
	acknowledged int
	trade, fill  uint64
}

// join opens the bot's socket, and returns once every subscription is acknowledged.
func (b *bot) join(ctx context.Context, listeners *sync.WaitGroup) (err error) {
	if b.position, err = b.holding(ctx); err != nil {
		return err
	}
	if err := b.subscribe(ctx); err != nil {
		return err
	}
	listeners.Go(func() {
		for {
			if err := b.listen(context.Background()); err != nil { // closing the socket ends it
				if ctx.Err() == nil {
					b.tally.fault(err)
				}
				return
			}
		}
	})
	return nil
}

// listen reads and checks one message.
func (b *bot) listen(ctx context.Context) error {
	_, text, err := b.socket.Read(ctx)
	if err != nil {
		return fmt.Errorf("socket lost: %w", err)
	}
	var m struct {
		Channel string
		Data    json.RawMessage
	}
	if err = json.Unmarshal(text, &m); err == nil {
		b.tally.heard(m.Channel, len(text))
		b.mu.Lock()
		defer b.mu.Unlock()
		err = b.hear(m.Channel, m.Data)
	}
	if err != nil {
		return fmt.Errorf("bad message: %w: %.300s", err, text)
	}
	return nil
}

func (b *bot) hear(channel string, data []byte) error {
	switch channel {
	case "subscriptionResponse":
		b.heard.acknowledged++
		return nil
	case "clearinghouseState": // Only listeners ask for it.
		return nil
	case "post":
		return decoded(data, b.hearAnswer)
	case "l2Book", "bbo":
		return decoded(data, b.hearBook)
	case "trades":
		return decoded(data, b.hearTrades)
	case "orderUpdates":
		return decoded(data, b.hearUpdates)
	case "userFills":
		return decoded(data, b.hearFills)
	}
	return errors.New("not asked for")
}

func decoded[T any](data []byte, hear func(T) error) error {
	var message T
	if err := json.Unmarshal(data, &message); err != nil {
		return err
	}
	return hear(message)
}

type (
	post struct {
		ID       unit.ID
		Response struct{ Payload answer }
	}
	level struct{ Px unit.Micros }
	book  struct {
		Coin   string
		Levels [2][1]level // the best of each side
		BBO    [2]level
	}
	trade struct {
		Coin, Side, Px, Sz string
		Tid                uint64
		Oid                unit.ID // of a fill
		Time               int64   // of its block, in ms
	}
	fills struct {
		IsSnapshot bool
		Fills      []trade
	}
	update struct {
		Order  struct{ Oid unit.ID }
		Status string
	}
)

func (b *bot) hearAnswer(p post) error {
	answered, ok := b.waiting[p.ID]
	if !ok {
		return errors.New("an answer to no request")
	}
	delete(b.waiting, p.ID)
	answered <- &p.Response.Payload
	return nil
}

func (b *bot) hearBook(m book) error {
	bid, ask := max(m.Levels[0][0].Px, m.BBO[0].Px), max(m.Levels[1][0].Px, m.BBO[1].Px)
	if m.Coin != b.terms.Name || (ask != 0 && bid >= ask) {
		return errors.New("a book that is crossed, or another market's")
	}
	return nil
}

func (b *bot) hearTrades(trades []trade) error {
	for _, t := range trades {
		if t.Coin != b.terms.Name || t.Tid <= b.heard.trade {
			return errors.New("a trade out of order, or another market's")
		}
		b.heard.trade = t.Tid
	}
	return nil
}

func (b *bot) hearUpdates(updates []update) error {
	for _, u := range updates {
		o := b.orders[u.Order.Oid]
		switch {
		case o == nil: // left by an earlier run
			continue
		case o.fedStatus == "":
			b.tally.fed(o.due)
		case o.fedStatus != "open":
			return errors.New("news of an order that had ended")
		}
		o.fedStatus = u.Status
	}
	return nil
}

func (b *bot) hearFills(m fills) error {
	if m.IsSnapshot {
		return nil
	}
	for _, f := range m.Fills {
		size, badSize := b.terms.ParseSize(f.Sz)
		price, badPrice := b.terms.ParsePrice(f.Px)
		if badSize != nil || badPrice != nil || f.Tid <= b.heard.fill {
			return errors.New("a fill that is malformed or out of order")
		}
		b.tally.filled(time.UnixMilli(f.Time))
		side := map[string]unit.Side{"B": unit.Buy, "A": unit.Sell}[f.Side]
		b.heard.fill, b.position = f.Tid, b.position+side.Signed(size)
		if o := b.orders[f.Oid]; o != nil {
			if o.fedFilled += size; side != o.Side || (side == unit.Buy && price > o.Price) || (side == unit.Sell && price < o.Price) {
				return errors.New("a fill beyond the order's terms")
			}
		}
	}
	return nil
}

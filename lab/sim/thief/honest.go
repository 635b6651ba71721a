package thief

import (
	"fmt"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// honest is the traders whom the gang would like to rob.
type honest struct {
	outbox
	saver   player   // never trades
	maker   player   // quotes both sides
	holders []player // keep leveraged positions, some of them isolated

	// quoteValue is the size of the maker's quotes, by market. Some markets get none.
	quoteValue []unit.Micros
}

func newHonest(g *game) *honest {
	h := &honest{
		outbox: outbox{game: g},
		saver:  g.open("saver", 50_000_000*unit.USD),
		maker:  g.open("maker", 5_000_000*unit.USD),
	}
	for i := range 6 {
		h.holders = append(h.holders, g.open(fmt.Sprint("holder ", i), g.dollars(1_000, 2_000_000)))
	}
	for range g.genesis.Markets {
		h.quoteValue = append(h.quoteValue, pick(g.dice, 0, 1_000*unit.USD, 100_000*unit.USD))
	}
	return h
}

func (h *honest) play() []*envelope.Envelope {
	h.quote()
	if h.oneIn(10) {
		h.act(h.saver, envelope.Withdraw, envelope.AccountAction{Amount: h.dollars(10, 500_000), Destination: "bank"})
	}
	moves := []func(player){h.openPosition, h.openPosition, h.isolate, h.leaveOrder, h.setStop, h.topUp, h.changeKeys}
	if h.hasTWAPs {
		moves = append(moves, h.startTWAP)
	}
	for _, holder := range h.holders {
		if h.oneIn(4) {
			pick(h.dice, moves...)(holder)
		}
	}
	return h.take()
}

// quote swaps all the maker's quotes for new ones.
func (h *honest) quote() {
	actions := []envelope.Action{{Kind: envelope.CancelAll}}
	for i, value := range h.quoteValue {
		if value == 0 {
			continue
		}
		market := unit.Market(i)
		for _, side := range []unit.Side{unit.Buy, unit.Sell} {
			actions = append(actions, testkit.Place(envelope.Order{
				Market:      market,
				Side:        side,
				TimeInForce: envelope.PostOnly,
				Price:       moved(h.weather.index(market), -direction(side)*0.0005),
				Size:        h.lotsWorth(market, value),
				Expiry:      h.height + 100,
			}))
		}
	}
	h.send(h.maker, actions...)
}

// openPosition trades at the index with another honest trader.
func (h *honest) openPosition(holder player) {
	market := h.someMarket()
	value := unit.Micros(float64(max(h.view(holder).Free, 0)) * h.between(0.5, 19))
	other := pick(h.dice, h.maker, pick(h.dice, h.holders...))
	order := envelope.Order{Market: market, Side: h.side(), Price: h.weather.index(market), Size: h.lotsWorth(market, value)}
	h.cross(other, holder, order)
}

func (h *honest) isolate(holder player) {
	h.act(holder, envelope.SetLeverage, envelope.AccountAction{Market: h.someMarket(), Isolated: true})
}

// leaveOrder rests a small order far from the index, as a grid bot does.
func (h *honest) leaveOrder(holder player) {
	market, side := h.someMarket(), h.side()
	h.place(holder, envelope.Order{
		Market: market,
		Side:   side,
		Price:  moved(h.weather.index(market), -direction(side)*h.between(0.01, 0.15)),
		Size:   h.lotsWorth(market, h.dollars(10, 1_000)),
		Expiry: h.height + 100,
	})
}

// setStop guards each of a holder's positions with a stop-loss.
func (h *honest) setStop(holder player) {
	for _, position := range openPositions(h.view(holder)) {
		side := closingSide(position.Size)
		trigger := moved(h.weather.index(position.Market), direction(side)*h.between(0.0003, 0.03))
		h.place(holder, envelope.Order{
			Market:       position.Market,
			Side:         side,
			TimeInForce:  envelope.IOC,
			ReduceOnly:   true,
			Trigger:      envelope.Stop,
			TriggerPrice: trigger,
			Price:        moved(trigger, direction(side)*0.05),
			Size:         abs(position.Size),
			Expiry:       h.height + 100,
		})
	}
}

// topUp deposits money, and adds some to each isolated position.
func (h *honest) topUp(holder player) {
	amount := h.dollars(1_000, 200_000)
	h.deposit(holder, holder.address, amount)
	for _, position := range openPositions(h.view(holder)) {
		if position.Isolated {
			h.act(holder, envelope.MoveMargin, envelope.AccountAction{Market: position.Market, Amount: amount / 10})
		}
	}
}

// changeKeys revokes a holder's trading key, or grants one if it has none.
func (h *honest) changeKeys(holder player) {
	if keys := h.view(holder).Keys; len(keys) > 0 {
		h.act(holder, envelope.RevokeKey, envelope.AccountAction{Address: keys[0].Address})
		return
	}
	key := testkit.Address("key of " + holder.address.String())
	h.act(holder, envelope.GrantKey, envelope.AccountAction{Address: key, Until: h.time + 86_400*unit.Second})
}

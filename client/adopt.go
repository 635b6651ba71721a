package client

// An order can fill only while its signer may trade. So before a key is replaced, the owner signs that key's stops again.

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// StopsOf is one validator's word on the account's stops and take-profits that a key has signed.
// They end with that key, unless they are adopted first.
func (c *Client) StopsOf(ctx context.Context, key unit.Address) (stops []*halyardv1.OpenOrder, err error) {
	const largestPage = 10_000
	request := &halyardv1.GetOpenOrdersRequest{Account: c.Account().String(), Limit: largestPage}
	for {
		page, err := c.OpenOrders(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, o := range page.Orders {
			if o.TriggerPrice != "" && o.Signer == key.String() {
				stops = append(stops, o)
			}
		}
		if page.NextAfterId <= request.AfterId {
			return stops, nil
		}
		request.AfterId = page.NextAfterId
	}
}

// Adopt replaces a reduce-only stop or take-profit with the same order under a new ID, so that it is the sender's.
// It keeps its client ID and its place in a bracket, and no fill comes between the old and the new.
// One that has fired and rests becomes a reduce-only order with no trigger or bracket, so that it stays in the book.
//
// You sign these terms, so check them first. A validator may have misreported them, or a stolen key have chosen them.
func Adopt(terms *genesis.Genesis, stop *halyardv1.OpenOrder) (envelope.Action, error) {
	trigger := envelope.Trigger(slices.Index([]string{"", "stop", "take_profit"}, stop.Trigger))
	timeInForce := slices.Index([]string{"limit", "post_only", "ioc", "fok"}, stop.TimeInForce)
	if !stop.ReduceOnly || !trigger.IsPrice() || timeInForce < 0 {
		return envelope.Action{}, refusal.Errorf(refusal.BadRequest, "order %d is not a reduce-only stop or take-profit", stop.Id)
	}
	market, isListed := terms.MarketNamed(stop.Market)
	if !isListed {
		return envelope.Action{}, refusal.Errorf(refusal.UnknownMarket, "there is no market %q", stop.Market)
	}
	o := envelope.Order{
		Market: market, TimeInForce: envelope.TimeInForce(timeInForce), ReduceOnly: true, Trigger: trigger,
		Expiry: unit.Height(stop.Expiry), Replaces: unit.ID(stop.Id),
	}
	if stop.Side == unit.Sell.String() {
		o.Side = unit.Sell
	}
	m := &terms.Markets[market]
	price, errPrice := m.ParsePrice(stop.Price)
	triggerPrice, errTrigger := m.ParsePrice(stop.TriggerPrice)
	size, errSize := m.ParseSize(stop.Size)
	filled, errFilled := m.ParseSize(stop.Filled)
	clientID, errID := hex.DecodeString(stop.ClientId)
	if err := cmp.Or(errPrice, errTrigger, errSize, errFilled, errID); err != nil {
		return envelope.Action{}, fmt.Errorf("order %d: %w", stop.Id, err)
	}
	o.Price, o.TriggerPrice, o.Size = price, triggerPrice, size-filled
	if stop.WholePosition {
		o.Size = envelope.WholePosition
	}
	if hasFired := !stop.Armed && !stop.Waiting; hasFired {
		o.Trigger, o.TriggerPrice = envelope.NoTrigger, 0
	}
	copy(o.ClientID[:], clientID)
	return Place(o), nil
}

package ways

// This file sets up the devnet, its accounts and the quotes that they trade with.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/devnet"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	seed       = 1
	collateral = 10_000_000 * unit.USD
	market     = unit.Market(0)
	orderSize  = "0.001"
	// These are distances from the index, in thousandths. A taker's limit is beyond the quotes, and resting orders are far.
	quoteDistance, limitDistance, restingDistance = 3, 10, 100
)

// An account trades by one way. It has both kinds of key, and its address is of the one that the way signs with.
type account struct {
	way     way
	resting int
	key     ed25519.PrivateKey
	wallet  *signature.WalletKey
	address unit.Address
	nonce   unit.ID // the wallet's last
}

func newAccount(index int, w way, resting int) *account {
	number := index + 1
	return &account{
		way: w, resting: resting,
		key: keyring.Account(seed, number), wallet: keyring.Wallet(seed, number), address: keyring.Address(seed, number, w.byWallet),
	}
}

// A venue is a running devnet with one observer.
type venue struct {
	Options
	genesis             *genesis.Genesis
	validator, observer string // URLs
	index               unit.Ticks
	size                unit.Lots
	close               func()
}

func openVenue(ctx context.Context, o Options, accounts []*account) (*venue, error) {
	maker := newAccount(len(accounts), way{}, 0)
	v := &venue{Options: o}
	if err := v.start(ctx, append([]*account{maker}, accounts...)); err != nil {
		return nil, err
	}
	if err := v.stock(ctx, maker, accounts); err != nil {
		v.close()
		return nil, fmt.Errorf("filling the book: %w", err)
	}
	return v, nil
}

func (v *venue) start(ctx context.Context, accounts []*account) error {
	ready, ended := make(chan struct{}), make(chan error, 1)
	o := devnet.Options{
		Dir: v.Dir, Binary: v.Binary, Observers: 1, RoundTrip: time.Millisecond, Out: io.Discard,
		Ready: func(g *genesis.Genesis, d config.Directory) {
			v.genesis, v.observer = g, d.Endpoints[0]
			close(ready)
		},
	}
	for _, a := range accounts {
		o.Funds = append(o.Funds, genesis.Account{Address: a.address, Collateral: collateral})
	}
	ctx, stop := context.WithCancel(ctx)
	go func() { ended <- devnet.Run(ctx, o) }()
	select {
	case err := <-ended:
		stop()
		return errors.Join(errors.New("the devnet did not start"), err)
	case <-ready:
	}
	v.close = func() {
		stop()
		<-ended
	}
	home, err := config.Load(config.HomeOf(v.Dir, 0))
	if err != nil {
		v.close()
		return err
	}
	v.validator = "http://" + home.Config.Listen.API
	return nil
}

// stock places the maker's quotes, and the large accounts' resting orders.
func (v *venue) stock(ctx context.Context, maker *account, accounts []*account) error {
	c, err := v.client(ctx, maker, v.validator)
	if err != nil {
		return err
	}
	indexes, err := c.CurrentIndex(ctx)
	if err != nil {
		return err
	}
	v.index = indexes[market].Price
	if v.size, err = v.genesis.Markets[market].ParseSize(orderSize); err != nil {
		return err
	}
	depth := v.size * unit.Lots(len(accounts)*(warmUps+v.Orders))
	if err := rest(ctx, c, v.order(unit.Buy, -quoteDistance, depth, envelope.Limit), v.order(unit.Sell, -quoteDistance, depth, envelope.Limit)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2) // More at once would be shed.
	for _, a := range accounts {
		group.Go(func() error { return v.enlarge(ctx, a) })
	}
	return group.Wait()
}

func (v *venue) enlarge(ctx context.Context, a *account) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	c, err := v.client(ctx, a, v.validator)
	for left := a.resting; left > 0 && err == nil; left -= eip712.MaxOrders {
		orders := make([]envelope.Action, min(left, eip712.MaxOrders))
		for i := range orders {
			orders[i] = v.order(unit.Side(i%2), -restingDistance-int64(i), v.size, envelope.PostOnly)
		}
		if a.way.byWallet {
			err = v.postSigned(ctx, a, "resting", orders...)
		} else {
			err = rest(ctx, c, orders...)
		}
	}
	return err
}

func rest(ctx context.Context, c *client.Client, orders ...envelope.Action) error {
	tickets, err := c.Send(ctx, orders...)
	if err != nil {
		return err
	}
	for _, ticket := range tickets {
		result, err := ticket.First(ctx)
		if err != nil {
			return err
		}
		if result.Status != block.Resting {
			return fmt.Errorf("an order is %v: %v", result.Status, result.Reason)
		}
	}
	return nil
}

// client returns one that lasts as long as ctx.
func (v *venue) client(ctx context.Context, a *account, url string) (*client.Client, error) {
	c, err := client.New(client.Config{Genesis: v.genesis, Endpoints: []string{url}, Key: a.key})
	if err == nil {
		context.AfterFunc(ctx, c.Close)
	}
	return c, err
}

// order is priced so many thousandths of the index towards the other side. The price is round enough for Hyperliquid's API.
func (v *venue) order(side unit.Side, distance int64, size unit.Lots, lasting envelope.TimeInForce) envelope.Action {
	if side == unit.Sell {
		distance = -distance
	}
	const step = 100
	price := (v.index + v.index*unit.Ticks(distance)/1000) / step * step
	return client.Place(envelope.Order{Market: market, Side: side, Price: price, Size: size, TimeInForce: lasting})
}

func (v *venue) taker(side unit.Side) envelope.Action {
	return v.order(side, limitDistance, v.size, envelope.IOC)
}

// sign returns the body of a wallet's request. Each has a millisecond of its own.
func (v *venue) sign(a *account, actions ...envelope.Action) ([]byte, error) {
	a.nonce = max(unit.ID(unit.TimeOf(time.Now())), a.nonce+unit.ID(unit.Millisecond))
	body, _, err := hyperliquid.Sign(v.genesis, a.wallet, a.address, a.nonce, actions...)
	return body, err
}

package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ordersEach is how many orders each account of the timed trial rests.
const ordersEach = 1000

// timeLargeUpgrade times each step of upgrading four validators with a large book. The operators take no time to answer.
func timeLargeUpgrade(n *network) {
	keys := make([]ed25519.PrivateKey, *resting/ordersEach)
	var accounts []genesis.Account
	for i := range keys {
		keys[i] = config.NewKey()
		accounts = append(accounts, genesis.Account{Address: signature.KeyOf(keys[i]).Address(), Collateral: 1_000_000 * unit.USD})
	}
	n.found(n.oldBinary(), 4, accounts...)
	first := n.validators[0]
	n.leaveBelongings()
	recorded := n.recordAnswers(first.api)
	n.fillBook(keys)
	load := n.startLoad()
	load.awaitFills(0, 5000) // long enough for the flood to pass into a saved checkpoint, as it would have in a book that grew slowly
	entries := n.enter()
	log.Printf("%d orders rest", first.status().BookOrders)

	began := time.Now()
	lap := func(what string) { log.Printf("%5.1f s: %s", time.Since(began).Seconds(), what) }
	signalAll(syscall.SIGTERM, n.validators...)
	for _, v := range n.validators {
		check(v.Wait())
	}
	lap("all have stopped")
	n.agree(n.sign(entries, n.validators), n.validators...)
	lap("all have signed and agreed")
	n.start(*newBinary, n.validators...)
	load.awaitFills(uint64(must(config.ReadUpgrade(filepath.Join(first.home, config.UpgradeFile))).Height), 1)
	lap("the first fill under protocol 2 is proved")
	n.awaitReady(*newBinary, n.validators...)
	lap("all are ready")

	n.checkAnswers(recorded, n.validators...)
	if left := first.status().BookOrders; left < uint64(len(keys)*ordersEach) {
		log.Panicf("only %d orders rest", left)
	}
	load.finish()
}

// fillBook has each key rest its orders, away from the index, a few keys at a time.
func (n *network) fillBook(keys []ed25519.PrivateKey) {
	const keysAtOnce = 40
	var conns []*client.Conn
	for _, v := range n.validators {
		conn := must(client.NewConn(v.api, client.NewVerifier(n.genesis)))
		defer conn.Close()
		conns = append(conns, conn)
	}
	wanted := n.validators[0].status().BookOrders
	for some := range slices.Chunk(keys, keysAtOnce) {
		for i, key := range some {
			signer := client.NewSigner(n.genesis.ChainID, key, signature.KeyOf(key).Address())
			for actions := range slices.Chunk(n.distantOrders(), 125) {
				await("room for orders", func() error {
					receipts, err := conns[i%len(conns)].Submit(context.Background(), must(signer.Sign(actions...)))
					return errors.Join(err, errors.Join(receipts.Refusals...))
				})
			}
		}
		wanted += uint64(len(some) * ordersEach)
		await("orders to rest", func() error {
			if have := n.validators[0].status().BookOrders; have < wanted {
				return fmt.Errorf("%d of %d rest", have, wanted)
			}
			return nil
		})
	}
}

func (n *network) distantOrders() (actions []envelope.Action) {
	const value = 100 * unit.USD
	for range ordersEach {
		o := envelope.Order{Market: unit.Market(rand.IntN(len(n.genesis.Markets))), Side: unit.Side(rand.IntN(2)), Expiry: 1_000_000}
		m := &n.genesis.Markets[o.Market]
		distance := m.StartPrice() * unit.Ticks(200+rand.IntN(700)) / 10_000
		if o.Price = m.StartPrice() - distance; o.Side == unit.Sell {
			o.Price = m.StartPrice() + distance
		}
		o.Size = 1 + unit.Lots(value/(m.StepValue()*unit.Micros(o.Price)))
		actions = append(actions, client.Place(o))
	}
	return actions
}

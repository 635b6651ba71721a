package devnet_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In these tests a trader gives one future block more work than a proposer has time for. The cut does not cause that
// work, so no smaller cut lessens it. The proposer offers an empty block, and the next block has the same work to do.
//
// They run four real processes with the default rules, markets and settings. No validator lies or fails.
// They need the executable, as TestAuditOnFourValidators does.

var (
	slowBlockControl  = flag.Bool("slow-block-control", false, "spread the same work over many blocks, which passes")
	slowBlockPatience = flag.Duration("slow-block-patience", time.Minute, "how long to wait for a trade after that block's time")
	slowBlockAccounts = flag.Int("slow-block-accounts", 5, "accounts of $1 million whose dead-man switches fire")
)

// The trader arms as many take-profits as its money allows, and sets each account's switch to the same moment.
func TestDeadManSwitchesThatFireTogetherDoNotStopTradingForGood(t *testing.T) {
	dollars := map[string]int64{}
	var thieves []string
	for i := 0; len(thieves) < *slowBlockAccounts; i++ {
		if name := fmt.Sprint("thief ", i); shard.Of(testkit.Address(name)) == 0 { // one core does all of a shard's work
			thieves = append(thieves, name)
			dollars[name] = 1_000_100
		}
	}
	n := startSlowBlockNetwork(t, dollars)
	for _, name := range thieves {
		n.cross("seller", name, "BTC", unit.Buy, "0.0001", "65000")
	}
	random := rand.New(rand.NewPCG(1, 2))
	takeProfit := func(now unit.Time) envelope.Action { // each has a price, an expiry and a name of its own
		o := envelope.Order{
			Side: unit.Sell, ReduceOnly: true, Link: envelope.PositionExit, Price: 1_000_000, Size: 1,
			Trigger: envelope.TakeProfit, TriggerPrice: 10_000_000 + unit.Ticks(random.IntN(1e9)),
			Expiry: unit.Height(now+24*3600*unit.Second) + unit.Height(random.IntN(1e9)),
		}
		binary.BigEndian.PutUint64(o.ClientID[8:], random.Uint64()|1)
		return testkit.Place(o)
	}
	wanted := uint64(len(thieves)) * (genesis.MaxOpenOrders - 1000)
	for began := time.Now(); n.status().BookOrders < wanted; time.Sleep(250 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatalf("only %d of %d orders were placed", n.status().BookOrders, wanted)
		}
		now := unit.TimeOf(time.Now())
		for _, name := range thieves {
			actions := make([]envelope.Action, 16*envelope.MaxActions)
			for i := range actions {
				actions[i] = takeProfit(now)
			}
			n.submit(n.signAll(name, unit.ID(now), envelope.MaxActions, actions)) // the next makes up for what is refused
		}
	}
	time.Sleep(3 * time.Second)

	deadline := time.Now().Add(15 * time.Second)
	for _, name := range thieves {
		if *slowBlockControl {
			deadline = deadline.Add(5 * time.Second)
		}
		n.do(name, envelope.Action{Kind: envelope.CancelAfter, Deadline: unit.TimeOf(deadline)})
	}
	n.requireTradingAround(deadline)
}

// One account places brackets whose entries a friend fills in part, and replaces their exits from large EIP-712
// requests. The entries all expire together, and are only half as many as a block may expire. Arming each of their
// exits decodes its whole request.
func TestEntriesThatExpireTogetherDoNotStopTradingForGood(t *testing.T) {
	const seconds, bracketsASecond, exitsInARequest = 137, 480, 8
	n := startSlowBlockNetwork(t, map[string]int64{"thief": 1_000_000, "friend": 60_000})
	thief, key := testkit.Address("thief"), testkit.Wallet("thief's key")
	deadline := time.Now().Add((seconds + 25) * time.Second)
	n.do("thief", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{
		Address: key.Address(), Until: unit.TimeOf(deadline.Add(24 * time.Hour)),
	}})

	random := rand.New(rand.NewPCG(1, 2))
	price := func(second, i int) unit.Ticks { return 617_000 + unit.Ticks(second*bracketsASecond+i) } // of BTC, whose index is 650,000
	far := unit.Height(unit.TimeOf(deadline.Add(24 * time.Hour)))
	var exits []unit.ID // of the last second's brackets
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for second := 0; second < seconds+2 && time.Until(deadline) > 15*time.Second; second++ {
		<-tick.C
		now := unit.TimeOf(time.Now())
		var asks, brackets []envelope.Action
		var requests [][]byte
		for some := range slices.Chunk(exits, exitsInARequest) {
			nonce := now + unit.Time(10+len(requests))*unit.Millisecond
			requests = append(requests, n.replaceExits(key.Sign, key.Address(), thief, nonce, some, random))
		}
		exits = nil
		for i := range bracketsASecond {
			if second < seconds {
				asks = append(asks, testkit.Place(envelope.Order{Side: unit.Sell, Price: price(second, i), Size: 2, Expiry: far}))
			}
			if second >= 1 && second <= seconds {
				entry := envelope.Order{Price: price(second-1, i), Size: 3, Expiry: unit.Height(unit.TimeOf(deadline))}
				if *slowBlockControl {
					entry.Expiry -= unit.Height(i%10) * unit.Height(unit.Second)
				}
				id := unit.ID(now) + unit.ID(len(brackets))
				exits = append(exits, id+1, id+2)
				brackets = append(brackets, envelope.Bracket(entry,
					envelope.Order{Price: 1000, Trigger: envelope.Stop, TriggerPrice: 1000, Expiry: far},
					envelope.Order{Price: 1000, Trigger: envelope.TakeProfit, TriggerPrice: 10_000_000, Expiry: far})...)
			}
		}
		n.submit(slices.Concat(n.signAll("thief", unit.ID(now), 126, brackets), n.signAll("friend", unit.ID(now), 120, asks), requests))
	}
	n.requireTradingAround(deadline)
}

// replaceExits is a batch of 64 modifications. Those that are left over are of an order that does not exist.
func (n *slowBlockNetwork) replaceExits(
	sign func([32]byte) signature.Recoverable, signer, account unit.Address, nonce unit.Time, exits []unit.ID, random *rand.Rand,
) []byte {
	m := &eip712.Message{Type: eip712.BatchModify, Domain: n.g.EIP712.Sources[0], Nonce: uint64(nonce / unit.Millisecond), Vault: &account}
	for i := range eip712.MaxOrders {
		asset := i % len(n.g.Markets)
		if i < len(exits) {
			asset = 0
		}
		market := &n.g.Markets[asset]
		price := unit.Decimal(market.MaxPrice()-unit.Ticks(random.IntN(1e9))%(market.MaxPrice()/2)) * unit.Decimal(market.Tick)
		item := eip712.Item{
			Asset: uint32(asset), TargetName: unit.ClientID{2}, Kind: eip712.TakeLimit, ReduceOnly: true,
			Price: price, TriggerPrice: price, Size: market.Lot,
		}
		binary.BigEndian.PutUint64(item.ClientID[8:], random.Uint64()|1)
		if i < len(exits) {
			item.TargetName, item.Target = unit.ClientID{}, uint64(exits[i])
		}
		m.Items = append(m.Items, item)
	}
	e, err := envelope.Wrap(n.g, m, sign(m.Digest()), signer, account)
	n.check(err)
	return e.Raw
}

// requireTradingAround has two honest traders trade ETH before a moment, and then again after it.
func (n *slowBlockNetwork) requireTradingAround(moment time.Time) {
	n.Helper()
	n.cross("seller", "saver", "ETH", unit.Buy, "0.01", "3200")
	n.Logf("%v before that block's time, trading goes on, with %d orders in the book", time.Until(moment).Round(time.Second), n.status().BookOrders)
	time.Sleep(time.Until(moment) + time.Second)

	before := n.status()
	for end := time.Now().Add(*slowBlockPatience); time.Now().Before(end); time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(n.Context(), 5*time.Second)
		_, _ = n.clients["seller"].Send(ctx, client.Place(n.parse("ETH", unit.Sell, "0.01", "3200", envelope.Limit)))
		r, err := n.clients["saver"].Do(ctx, client.Place(n.parse("ETH", unit.Buy, "0.01", "3200", envelope.IOC)))
		cancel()
		if err == nil && r.Filled > 0 {
			n.Logf("a trade committed %v after it, with %d orders in the book", time.Since(moment).Round(time.Second), n.status().BookOrders)
			return
		}
	}
	after := n.status()
	n.Errorf("nothing has traded for %v: the height went from %d to %d, the last block that was not empty is %v old, and the book still has %d orders",
		time.Since(moment).Round(time.Second), before.Height, after.Height,
		time.Since(unit.Time(after.Time).Clock()).Round(time.Second), after.BookOrders)
}

type slowBlockNetwork struct {
	*audited
	exchange halyardv1connect.ExchangeClient
}

func (n *slowBlockNetwork) status() *pb.GetStatusResponse {
	r, err := n.exchange.GetStatus(n.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
	n.check(err)
	return r.Msg
}

func (n *slowBlockNetwork) signAll(name string, nonce unit.ID, each int, actions []envelope.Action) (envelopes [][]byte) {
	for some := range slices.Chunk(actions, each) {
		e, err := envelope.Sign(n.g.ChainID, testkit.Key(name), testkit.Address(name), nonce, some...)
		n.check(err)
		envelopes, nonce = append(envelopes, e.Raw), nonce+unit.ID(len(some))
	}
	return envelopes
}

func (n *slowBlockNetwork) submit(envelopes [][]byte) {
	_, _ = n.exchange.Submit(n.Context(), connect.NewRequest(&pb.SubmitRequest{Envelopes: envelopes}))
}

// startSlowBlockNetwork is startAudited, with the EIP-712 domains that `halyard genesis` lists, and ports of its own.
func startSlowBlockNetwork(t *testing.T, dollars map[string]int64) *slowBlockNetwork {
	if os.Getenv("HALYARD") == "" {
		t.Skip("set HALYARD to the executable")
	}
	dollars["saver"], dollars["seller"] = 1_000_000, 1_000_000
	g := &genesis.Genesis{
		ChainID: "slow", Time: time.Now().UTC().Truncate(time.Second), EIP712: genesis.OwnDomains("slow"),
		Rules: genesis.DefaultRules(), Markets: config.DefaultMarkets(),
	}
	for name, amount := range dollars {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: unit.Micros(amount) * unit.USD})
	}
	at := freePorts(t)
	n := &audited{T: t, g: g, api: "http://" + at(0), clients: map[string]*client.Client{}}
	for i := range g.Markets {
		n.prices = append(n.prices, g.Markets[i].StartPrice())
	}
	prices, fixed := feed.NewServer(g), slices.Clone(n.prices)
	listener, err := net.Listen("tcp", at(99))
	n.check(err)
	t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, prices)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			prices.Set(fixed)
		}
	}()
	configs, peers, dir := make([]config.Config, 4), make([]config.Peer, 4), t.TempDir()
	for i := range configs {
		peers[i] = config.Peer{Consensus: at(10*i + 2), Control: at(10*i + 3), Orders: at(10*i + 4)}
		configs[i] = config.Default()
		configs[i].Listen = config.Listen{
			API: at(10 * i), Admin: at(10*i + 1), Consensus: peers[i].Consensus, Control: peers[i].Control, Orders: peers[i].Orders,
		}
		configs[i].Peers = peers
		configs[i].Prices.Settings = feed.Trusting("ws://" + at(99))
	}
	n.check(config.Found(dir, g, configs))
	for i := range configs {
		node := exec.Command(os.Getenv("HALYARD"), "node", "--home", config.HomeOf(dir, i))
		if i == 0 && os.Getenv("SLOW_BLOCK_LOG") != "" {
			node.Stderr = os.Stderr
		}
		n.check(node.Start())
		t.Cleanup(func() { node.Process.Kill(); node.Wait() })
	}
	for name := range dollars {
		n.clients[name], err = client.New(client.Config{Genesis: g, Endpoints: []string{n.api}, Key: testkit.Key(name)})
		n.check(err)
		t.Cleanup(n.clients[name].Close)
	}
	n.setIndex("BTC", "65000")
	time.Sleep(6 * time.Second) // past the floor of a first reset, if there is one
	return &slowBlockNetwork{n, halyardv1connect.NewExchangeClient(http.DefaultClient, n.api)}
}

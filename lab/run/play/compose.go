package play

import (
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A draft is a request in Halyard's terms, ready to sign.
type draft struct {
	request
	style    workload.FloodStyle
	key      int          // the number of the trading key or API wallet that signs, or 0
	vault    unit.Address // that the account leads and sends it for, or zero
	nonce    unit.ID
	actions  []envelope.Action
	crossing []byte             // indexes into actions
	signed   *envelope.Envelope // once it is, unless it is a wallet's or a replay
	message  *eip712.Message    // what a wallet signs
}

// A composer translates the workload's requests. It must see them in the stream's
// order, since it gives out the IDs by which later cancels name their orders.
type composer struct {
	seed      int64
	genesis   *genesis.Genesis // with the markets that decrees will list
	movedTo   []atomic.Uint32  // by market: the listed one that has taken over its flow, or 0
	custodian ed25519.PrivateKey
	nextID    []unit.ID // by account number, less 1
	orderIDs  idTable
	requests  uint64
	deposits  uint64
}

func newComposer(w *workload.Workload, g *genesis.Genesis) composer {
	return composer{seed: w.Seed, genesis: decrees.AllMarkets(w, g), movedTo: make([]atomic.Uint32, len(g.Markets)), custodian: keyring.Custodian(w.Seed),
		nextID: make([]unit.ID, len(w.Population))}
}

// follow moves flows to the markets that the terms in force have listed. Any goroutine may call it.
func (c *composer) follow(w *workload.Workload, terms *genesis.Genesis) {
	for _, like := range w.Listings() {
		if m, listed := terms.MarketNamed(workload.ListedName(like)); listed {
			c.movedTo[like-1].Store(uint32(m))
		}
	}
}

// compose drafts r for a to send. Only a deposit may have another owner. It is as of the given clock and committed height. Its orders live longer
// than the workload says by extraLife.
func (c *composer) compose(r workload.Request, a, owner *account, clock unit.Time, height unit.Height, extraLife time.Duration) draft {
	d := draft{
		request: request{number: c.requests, account: a, source: r.Source},
		style:   r.Style,
		nonce:   max(c.nextID[a.Number-1], unit.ID(clock)),
		actions: make([]envelope.Action, len(r.Messages)),
	}
	if a.bot != nil { // its client takes IDs too, when it signs a cancel again
		d.nonce = a.bot.client.Signer().Reserve(clock.Clock(), max(len(r.Messages), 1))
	}
	for i, m := range r.Messages {
		if m.Kind == workload.Cancel {
			d.actions[i] = envelope.Action{Kind: envelope.Cancel, Target: c.orderIDs.get(m.Order)}
			d.cancels++
			continue
		}
		if !a.Wallet { // now, since a cancel of it may follow in this envelope
			c.orderIDs.add(d.nonce + unit.ID(i))
		}
		d.actions[i] = placement(m, height+c.blocks(m.Expires-r.At+extraLife))
		if listed := c.movedTo[m.Market-1].Load(); listed != 0 {
			d.actions[i].Order.Market = unit.Market(listed)
		}
		if m.Kind == workload.IOC && m.Crossing {
			d.crossing = append(d.crossing, byte(i))
		}
	}
	if r.Source == workload.FromTransfer {
		d.actions = append(d.actions, c.transfer(owner.address, unit.Micros(r.Amount)))
	}
	d.messages = len(d.actions)
	if a.Wallet {
		c.express(&d, r)
	}
	c.nextID[a.Number-1] = d.nonce + unit.ID(d.messages)
	c.requests++
	return d
}

// skip keeps count of a request that another machine sends. Most requests of a run across
// machines are such, and only that machine needs their IDs.
func (c *composer) skip(messages []workload.Message) {
	for _, m := range messages {
		if m.Kind != workload.Cancel {
			c.orderIDs.add(0)
		}
	}
	c.requests++
}

// blocks is a span of time in nominal blocks, rounded up. The longest life that Halyard
// allows is far beyond the end of any run, so keeping within it changes nothing.
func (c *composer) blocks(span time.Duration) unit.Height {
	rules := c.genesis.Rules
	interval := rules.BlockInterval.Duration()
	return min(unit.Height((span+interval-1)/interval), rules.MaxLifetime/2)
}

var timeInForce = [...]envelope.TimeInForce{
	workload.PostOnly:   envelope.PostOnly,
	workload.Limit:      envelope.Limit,
	workload.IOC:        envelope.IOC,
	workload.ReduceOnly: envelope.IOC,
}

var side = [...]unit.Side{workload.Buy: unit.Buy, workload.Sell: unit.Sell}

func placement(m workload.Message, expiry unit.Height) envelope.Action {
	return envelope.Action{Kind: envelope.Place, Order: envelope.Order{
		Market:      unit.Market(m.Market - 1),
		Side:        side[m.Side],
		TimeInForce: timeInForce[m.Kind],
		ReduceOnly:  m.Kind == workload.ReduceOnly,
		Price:       unit.Ticks(m.Price),
		Size:        unit.Lots(m.Size),
		Expiry:      expiry,
	}}
}

func (c *composer) transfer(account unit.Address, amount unit.Micros) envelope.Action {
	if amount < 0 {
		return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: -amount, Destination: "lab"}}
	}
	c.deposits++
	attested := signature.Sign(c.custodian, envelope.DepositMessage(c.genesis.AttestedChain(), c.deposits, account, amount))
	return envelope.Action{Kind: envelope.Deposit, Account: &envelope.AccountAction{
		Number: c.deposits, Address: account, Amount: amount, Attestations: []envelope.Attestation{{Signature: attested}},
	}}
}

// An idTable maps the stream's order numbers to IDs. It grows by chunks, because
// copying one array of tens of millions would stall the schedule.
type idTable [][]unit.ID

const idChunk = 1 << 16

func (t *idTable) add(id unit.ID) {
	if len(*t) == 0 || len((*t)[len(*t)-1]) == idChunk {
		*t = append(*t, make([]unit.ID, 0, idChunk))
	}
	last := &(*t)[len(*t)-1]
	*last = append(*last, id)
}

func (t idTable) get(order uint64) unit.ID { return t[(order-1)/idChunk][(order-1)%idChunk] }

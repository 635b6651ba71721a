package checker

// This file reads each type of EIP-712 message that workloads send, for request.go.

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// readTradingAction reads the rest of a message that an API wallet may sign, and returns its digest.
// readFields reads those of its type, and returns their MessagePack.
func (r *requestReader) readTradingAction(readFields func() []byte) []byte {
	r.require(slices.Contains(r.EIP712.Sources, r.domain), "its source is not in the genesis")
	r.require(!r.Bool(), "no client named a vault")
	expiresAfter := r.uint()
	r.expiresAfter = unit.Time(expiresAfter) * unit.Millisecond

	signed := binary.BigEndian.AppendUint64(readFields(), r.nonce)
	signed = append(signed, 0) // no vault
	if expiresAfter != 0 {
		signed = binary.BigEndian.AppendUint64(append(signed, 0), expiresAfter)
	}
	return typedDigest("Exchange", 1337,
		hashStruct("Agent(string source,bytes32 connectionId)", r.domain, keccak(signed)))
}

var groupings = []string{"na", "normalTpsl", "positionTpsl"}

func (r *requestReader) readOrders() []byte {
	grouping := groupings[wire.UpTo(r.Reader, uint8(len(groupings)-1))]
	r.require(!r.Bool(), "no client sent a builder")
	count := r.Count(maxRequestOrders)
	r.require(count > 0, "it has no orders")

	signed := pack(mapOf(3), "type", "order", "orders", arrayOf(count))
	for i := range count {
		o, packed := r.readOrder(r.readAsset())
		switch {
		case grouping == "positionTpsl":
			o.Link = envelope.PositionExit
		case grouping == "normalTpsl" && count > 1 && i == 0:
			o.Link = envelope.Entry
		case grouping == "normalTpsl" && count > 1:
			o.Link = envelope.EntryExit
		}
		r.actions = append(r.actions, envelope.Action{Kind: envelope.Place, Order: o})
		signed = append(signed, packed...)
	}
	return pack(signed, "grouping", grouping)
}

func (r *requestReader) readModifications() []byte {
	r.require(!r.Bool(), "no client asked for a replacement to be placed whatever happens")
	count := r.Count(maxRequestOrders)
	r.require(count > 0, "it has no orders")

	signed := pack(mapOf(2), "type", "batchModify", "modifies", arrayOf(count))
	for range count {
		asset := r.readAsset()
		r.require(!r.Bool(), "no client named an order by its cloid")
		target := r.uint()
		o, packed := r.readOrder(asset)
		o.Replaces = unit.ID(target)
		r.actions = append(r.actions, envelope.Action{Kind: envelope.Place, Order: o})
		signed = pack(signed, mapOf(2), "oid", int64(target), "order", packed)
	}
	return signed
}

func (r *requestReader) readAsset() uint32 { return wire.UpTo(r.Reader, uint32(len(r.Markets)-1)) }

// orderKinds are indexed by the lowest three bits of an order's flags.
var orderKinds = []struct {
	name string // its time in force, or the purpose of its trigger
	envelope.TimeInForce
	envelope.Trigger
}{
	{"Gtc", envelope.Limit, envelope.NoTrigger},
	{"Alo", envelope.PostOnly, envelope.NoTrigger},
	{"Ioc", envelope.IOC, envelope.NoTrigger},
	{"FrontendMarket", envelope.IOC, envelope.NoTrigger},
	{"sl", envelope.Limit, envelope.Stop},
	{"sl", envelope.IOC, envelope.Stop},
	{"tp", envelope.Limit, envelope.TakeProfit},
	{"tp", envelope.IOC, envelope.TakeProfit},
}

// readOrder returns what an order means, and its MessagePack.
func (r *requestReader) readOrder(asset uint32) (o envelope.Order, packed []byte) {
	const kindBits, buyBit, reduceOnlyBit = 7, 8, 16
	var flags [1]byte
	r.Fill(flags[:])
	r.require(flags[0]&^(kindBits|buyBit|reduceOnlyBit) == 0, "no client sent a cloid")
	kind := orderKinds[flags[0]&kindBits]
	buys := flags[0]&buyBit != 0

	price := r.uint()
	size := r.uint()
	var triggerPrice uint64
	how := pack(mapOf(1), "limit", mapOf(1), "tif", kind.name)
	if kind.Trigger != envelope.NoTrigger {
		triggerPrice = r.uint()
		how = pack(mapOf(1), "trigger", mapOf(3),
			"isMarket", kind.TimeInForce == envelope.IOC, "triggerPx", millionths(triggerPrice), "tpsl", kind.name)
	}
	tick, lot := uint64(r.Markets[asset].Tick), uint64(r.Markets[asset].Lot)
	r.require(price%tick == 0 && triggerPrice%tick == 0 && size%lot == 0,
		"a price or size is not a whole number of steps")

	o = envelope.Order{
		Market: unit.Market(asset), Side: unit.Sell, TimeInForce: kind.TimeInForce,
		ReduceOnly: flags[0]&reduceOnlyBit != 0,
		Price:      unit.Ticks(price / tick), Size: unit.Lots(size / lot),
		Trigger: kind.Trigger, TriggerPrice: unit.Ticks(triggerPrice / tick),
	}
	o.Expiry = deadline(&r.Rules, r.first, r.expiresAfter, &o)
	if buys {
		o.Side = unit.Buy
	}
	if o.ReduceOnly && o.Trigger != envelope.NoTrigger && size == 0 {
		o.Size = envelope.WholePosition
	}
	if !slices.Contains(r.assets, asset) {
		r.assets = append(r.assets, asset)
	}
	packed = pack(mapOf(6), "a", int64(asset), "b", buys, "p", millionths(price), "s", millionths(size))
	return o, pack(packed, "r", o.ReduceOnly, "t", how)
}

func (r *requestReader) readTWAP() []byte {
	asset := r.readAsset()
	buys := r.Bool()
	size := r.uint()
	reduceOnly := r.Bool()
	minutes := wire.UpTo[uint16](r.Reader, 1440)
	randomize := r.Bool()
	lot := uint64(r.Markets[asset].Lot)
	r.require(minutes >= 5 && size%lot == 0, "it is too short, or not a whole number of lots")

	o := envelope.Order{Market: unit.Market(asset), Side: unit.Sell, Price: 1, Size: unit.Lots(size / lot), ReduceOnly: reduceOnly}
	if buys {
		o.Side, o.Price = unit.Buy, math.MaxInt64
	}
	o.SetSchedule(envelope.Schedule{Slices: 2*minutes + 1, Seconds: 30, Slippage: 30_000, Uneven: randomize})
	o.Expiry = deadline(&r.Rules, r.first, r.expiresAfter, &o)
	r.actions = []envelope.Action{{Kind: envelope.Place, Order: o}}
	r.assets = append(r.assets, asset)
	signed := pack(mapOf(2), "type", "twapOrder", "twap", mapOf(6), "a", int64(asset), "b", buys, "s", millionths(size))
	return pack(signed, "r", reduceOnly, "m", int64(minutes), "t", randomize)
}

func (r *requestReader) means(kind envelope.Kind, a envelope.AccountAction) {
	r.actions = []envelope.Action{{Kind: kind, Account: &a}}
}

func (r *requestReader) readLeverage() []byte {
	asset := r.readAsset()
	isCross := r.Bool()
	leverage := wire.Uint[uint16](r.Reader)
	r.means(envelope.SetLeverage,
		envelope.AccountAction{Market: unit.Market(asset), Leverage: leverage, Isolated: !isCross})
	return pack(mapOf(4), "type", "updateLeverage",
		"asset", int64(asset), "isCross", isCross, "leverage", int64(leverage))
}

func (r *requestReader) readMargin() []byte {
	asset := r.readAsset()
	isBuy := r.Bool()
	amount := wire.Int[unit.Micros](r.Reader)
	r.means(envelope.MoveMargin, envelope.AccountAction{Market: unit.Market(asset), Amount: amount})
	return pack(mapOf(4), "type", "updateIsolatedMargin", "asset", int64(asset), "isBuy", isBuy, "ntli", int64(amount))
}

// readChainID begins a message that only an account's own key may sign.
func (r *requestReader) readChainID() uint64 {
	r.require(slices.Contains(r.EIP712.Chains, r.domain), "its chain is not in the genesis")
	return r.uint()
}

func (r *requestReader) readWithdrawal() []byte {
	const signature = "HyperliquidTransaction:Withdraw" +
		"(string hyperliquidChain,string destination,string amount,uint64 time)"
	chainID := r.readChainID()
	destination := r.text()
	text := r.text()
	amount, err := unit.ParseMicros(text)
	r.require(err == nil, "its amount is no number")
	r.means(envelope.Withdraw, envelope.AccountAction{Amount: amount, Destination: destination})
	return typedDigest("HyperliquidSignTransaction", chainID,
		hashStruct(signature, r.domain, destination, text, r.nonce))
}

func (r *requestReader) readApproval() []byte {
	const signature = "HyperliquidTransaction:ApproveAgent" +
		"(string hyperliquidChain,address agentAddress,string agentName,uint64 nonce)"
	chainID := r.readChainID()
	var wallet unit.Address
	r.Fill(wallet[:])
	text := r.text()

	lastMillisecond := uint64(unit.MaxID)/1000 - 1 // which stands for never
	name, digits, expires := strings.Cut(text, " valid_until ")
	if expires {
		until, err := strconv.ParseUint(digits, 10, 64)
		r.require(err == nil, "its expiry is no number")
		lastMillisecond = min(lastMillisecond, until)
	}
	r.means(envelope.GrantKey,
		envelope.AccountAction{Address: wallet, Name: name, Until: unit.Time(lastMillisecond) * unit.Millisecond})
	return typedDigest("HyperliquidSignTransaction", chainID, hashStruct(signature, r.domain, wallet, text, r.nonce))
}

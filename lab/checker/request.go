package checker

// This file is "EIP-712 envelopes" of docs/protocol.md over again, for the requests that
// workloads send. It works from a request's bytes, and uses none of the validator's code for
// that form: not its decoding, hashing or rules, nor the library with which it recovers keys.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	requestForm               = 3
	orderType, withdrawalType = 0, 9
	maxRequestOrders          = 64
	maxRequestText            = 128

	// An expiry of firstDeadline or more is a time, and not a height.
	firstDeadline = 1 << 50
)

// pastExpiry reports whether an order with that expiry may no longer fill in a block.
func pastExpiry(expiry, height unit.Height, time unit.Time) bool {
	if expiry >= firstDeadline {
		return time > unit.Time(expiry)
	}
	return height > expiry
}

func requestLifetime(r *genesis.Rules) unit.Time {
	return max(0, min(28*24*3600*unit.Second, unit.Time(r.MaxLifetime)*r.BlockInterval-r.NonceAhead))
}

// deadline is the expiry of a request's order, given any ID of that request.
func deadline(r *genesis.Rules, id unit.ID, expiresAfter unit.Time, t envelope.TimeInForce) unit.Height {
	nonce := unit.Time(id - id%1000)
	if t != envelope.IOC {
		end := nonce + requestLifetime(r)
		return unit.Height(end - end%unit.Second)
	}
	end := nonce + min(10*unit.Second, requestLifetime(r))
	if expiresAfter != 0 {
		end = min(end, expiresAfter)
	}
	return unit.Height(end)
}

// A request is what a wallet has proved to have signed for its own account.
type request struct {
	account      unit.Address
	first        unit.ID
	expiresAfter unit.Time
	actions      []envelope.Action
}

// carries reports whether x is truly one of q's actions.
func (q *request) carries(x *envelope.Excerpt) bool {
	return int(x.Index) < len(q.actions) && x.Account == q.account && x.ID() == q.first+unit.ID(x.Index) &&
		slices.Equal(x.Action.Append(nil), q.actions[x.Index].Append(nil))
}

// A requestReader decodes one envelope.
type requestReader struct {
	*wire.Reader
	*genesis.Genesis
	request
	domain string
	nonce  uint64
	assets []uint32 // that have an order, by first mention
}

func (r *requestReader) uint() uint64 { return wire.Uint[uint64](r.Reader) }
func (r *requestReader) text() string { return string(r.Bytes(maxRequestText)) }

func (r *requestReader) require(holds bool, what string) {
	if !holds {
		r.Fail("%s", what)
	}
}

func verifyRequest(g *genesis.Genesis, raw []byte) (*request, error) {
	r := &requestReader{Reader: wire.NewReader(raw), Genesis: g}
	var signer unit.Address
	var signature [65]byte
	r.require(r.uint() == requestForm, "it is no request")
	r.Fill(signer[:])
	r.Fill(r.account[:])
	r.Fill(signature[:])
	offset, kind := r.uint(), r.uint()
	r.domain, r.nonce = r.text(), r.uint()
	r.first = unit.ID(r.nonce*1000 + offset)

	var digest []byte
	switch kind {
	case orderType:
		digest = r.readOrders()
	case withdrawalType:
		digest = r.readWithdrawal()
	default:
		r.Fail("no client sent a request of type %d", kind)
	}
	r.require(r.uint() == uint64(requestLifetime(&g.Rules)), "its lifetime is not the genesis's")
	for _, asset := range r.assets {
		m := &g.Markets[asset]
		r.require(r.uint() == uint64(m.Tick) && r.uint() == uint64(m.Lot), "its ticks and lots are not the genesis's")
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	draw := binary.BigEndian.Uint32(digest) ^ binary.BigEndian.Uint32(signer[:])
	switch {
	case !signedBy(signer, digest, signature):
		return nil, errors.New("its signature is not its signer's")
	case signer != r.account:
		return nil, errors.New("its signer is not its account, which has approved no wallet")
	case offset != uint64(draw)%uint64(701-len(r.actions)):
		return nil, errors.New("its IDs are not those that its digest gives")
	}
	return &r.request, nil
}

// readOrders reads the rest of a message of orders, and returns its digest.
func (r *requestReader) readOrders() []byte {
	r.require(slices.Contains(r.EIP712.Sources, r.domain), "its source is not in the genesis")
	r.require(!r.Bool(), "no client named a vault")
	expiresAfter := r.uint()
	r.expiresAfter = unit.Time(expiresAfter) * unit.Millisecond
	r.require(r.uint() == 0 && !r.Bool(), "no client sent a grouping or a builder")
	count := r.Count(maxRequestOrders)
	r.require(count > 0, "it has no orders")

	signed := pack([]byte{fixMap | 3}, "type", "order", "orders", arrayOf(count))
	for range count {
		signed = r.readOrder(signed)
	}
	signed = append(binary.BigEndian.AppendUint64(pack(signed, "grouping", "na"), r.nonce), 0)
	if expiresAfter != 0 {
		signed = binary.BigEndian.AppendUint64(append(signed, 0), expiresAfter)
	}
	return typedDigest("Exchange", 1337, hashStruct("Agent(string source,bytes32 connectionId)", r.domain, keccak(signed)))
}

var requestKinds = []struct {
	name string
	envelope.TimeInForce
}{{"Gtc", envelope.Limit}, {"Alo", envelope.PostOnly}, {"Ioc", envelope.IOC}}

// readOrder appends the order's MessagePack to signed.
func (r *requestReader) readOrder(signed []byte) []byte {
	const kindBits, buyBit, reduceOnlyBit = 7, 8, 16
	var flags [1]byte
	asset := wire.UpTo(r.Reader, uint32(len(r.Markets)-1))
	r.Fill(flags[:])
	price, size, m := r.uint(), r.uint(), &r.Markets[asset]
	r.require(int(flags[0]&^(buyBit|reduceOnlyBit)) < len(requestKinds), "no client sent an order of that kind")
	r.require(price%uint64(m.Tick) == 0 && size%uint64(m.Lot) == 0, "a price or size is not a whole number of steps")
	if r.Err() != nil {
		return nil
	}
	kind, buys := requestKinds[flags[0]&kindBits], flags[0]&buyBit != 0
	o := envelope.Order{
		Market: unit.Market(asset), Side: unit.Sell, TimeInForce: kind.TimeInForce, ReduceOnly: flags[0]&reduceOnlyBit != 0,
		Price: unit.Ticks(price / uint64(m.Tick)), Size: unit.Lots(size / uint64(m.Lot)),
		Expiry: deadline(&r.Rules, r.first, r.expiresAfter, kind.TimeInForce),
	}
	if buys {
		o.Side = unit.Buy
	}
	if r.actions = append(r.actions, envelope.Action{Kind: envelope.Place, Order: o}); !slices.Contains(r.assets, asset) {
		r.assets = append(r.assets, asset)
	}
	one := []byte{fixMap | 1}
	return pack(signed, []byte{fixMap | 6}, "a", uint16(asset), "b", buys, "p", millionths(price), "s", millionths(size),
		"r", o.ReduceOnly, "t", one, "limit", one, "tif", kind.name)
}

func (r *requestReader) readWithdrawal() []byte {
	r.require(slices.Contains(r.EIP712.Chains, r.domain), "its chain is not in the genesis")
	chainID, destination, text := r.uint(), r.text(), r.text()
	amount, err := unit.ParseMicros(text)
	r.require(err == nil, "its amount is no number")
	r.actions = []envelope.Action{{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: amount, Destination: destination}}}
	return typedDigest("HyperliquidSignTransaction", chainID, hashStruct(
		"HyperliquidTransaction:Withdraw(string hyperliquidChain,string destination,string amount,uint64 time)", r.domain, destination, text, r.nonce))
}

// millionths is a decimal with no needless zeros.
func millionths(n uint64) string {
	return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%d.%06d", n/1e6, n%1e6), "0"), ".")
}

// The first bytes of MessagePack's forms.
const (
	fixMap, fixArray, fixString = 0x80, 0x90, 0xa0
	packedFalse, packedTrue     = 0xc2, 0xc3
	packed8, packed16, array16  = 0xcc, 0xcd, 0xdc
)

func arrayOf(n int) []byte {
	if n < 16 {
		return []byte{fixArray | byte(n)}
	}
	return []byte{array16, 0, byte(n)}
}

// pack appends values in MessagePack. Strings must be under 32 bytes, and bytes go as they are.
func pack(b []byte, values ...any) []byte {
	for _, value := range values {
		switch v := value.(type) {
		case []byte:
			b = append(b, v...)
		case string:
			b = append(append(b, fixString|byte(len(v))), v...)
		case bool:
			b = append(b, map[bool]byte{false: packedFalse, true: packedTrue}[v])
		case uint16:
			if v >= 1<<8 {
				b = append(b, packed16, byte(v>>8))
			} else if v >= 1<<7 {
				b = append(b, packed8)
			}
			b = append(b, byte(v))
		}
	}
	return b
}

func keccak(b []byte) []byte {
	h := sha3.NewLegacyKeccak256()
	h.Write(b)
	return h.Sum(nil)
}

// hashStruct is EIP-712's, for members that are strings, numbers and 32 bytes.
func hashStruct(signature string, members ...any) []byte {
	b := keccak([]byte(signature))
	for _, member := range members {
		switch v := member.(type) {
		case string:
			b = append(b, keccak([]byte(v))...)
		case uint64:
			b = binary.BigEndian.AppendUint64(append(b, make([]byte, 24)...), v)
		case []byte:
			b = append(b, v...)
		}
	}
	return keccak(b)
}

func typedDigest(name string, chainID uint64, message []byte) []byte {
	domain := hashStruct("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)", name, "1", chainID, uint64(0))
	return keccak(slices.Concat([]byte{0x19, 0x01}, domain, message))
}

func signedBy(signer unit.Address, digest []byte, signature [65]byte) bool {
	var s secp256k1.ModNScalar
	if overflow := s.SetByteSlice(signature[32:64]); overflow || s.IsOverHalfOrder() || signature[64] > 1 {
		return false
	}
	key, _, err := ecdsa.RecoverCompact(append([]byte{27 + signature[64]}, signature[:64]...), digest)
	return err == nil && unit.Address(keccak(key.SerializeUncompressed()[1:])[12:]) == signer
}

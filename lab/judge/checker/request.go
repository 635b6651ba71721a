package checker

// This file is "EIP-712 envelopes" of protocol/spec/eip712.md over again, for the requests that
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
	requestForm      = 3
	maxRequestOrders = 64
	maxRequestText   = 128

	// An expiry of firstDeadline or more is a time, and not a height.
	firstDeadline = 1 << 50
)

// The types of message that workloads send.
const (
	orderType       = 0
	batchModifyType = 4
	leverageType    = 6
	marginType      = 7
	withdrawalType  = 9
	approvalType    = 10
	twapType        = 12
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
func deadline(r *genesis.Rules, id unit.ID, expiresAfter unit.Time, o *envelope.Order) unit.Height {
	nonce := unit.Time(id - id%1000)
	if o.Trigger == envelope.Clock {
		s := o.Schedule()
		end := nonce + unit.Time(s.Slices-1)*unit.Time(s.Seconds)*unit.Second + twapGrace
		return unit.Height(end - end%unit.Second)
	}
	if o.TimeInForce != envelope.IOC || o.Trigger != envelope.NoTrigger {
		end := nonce + requestLifetime(r)
		return unit.Height(end - end%unit.Second)
	}
	end := nonce + min(10*unit.Second, requestLifetime(r))
	if expiresAfter != 0 {
		end = min(end, expiresAfter)
	}
	return unit.Height(end)
}

// counterLag is how much older than the nonce window a request may be, from protocol 4.
const counterLag = 300 * unit.Second

// lastExpiry is the latest that any block can give an order. In protocol 4 a request's IOC order may fill for as long as it
// may arrive. Later that takes a wallet which asks for slow nonces, and the lab has none.
func (o *order) lastExpiry(g *genesis.Genesis) unit.Height {
	if !o.isRequestsIOC || g.Upgrade.Protocol() != genesis.Protocol4 {
		return o.expiry
	}
	return unit.Height(unit.Time(o.id-o.id%1000) + min(g.Rules.NonceBehind+counterLag, requestLifetime(&g.Rules)))
}

// A request is what a wallet has proved to have signed. Whether it may sign for the account is for
// the model of the keys to say.
type request struct {
	signer, account unit.Address
	first           unit.ID
	expiresAfter    unit.Time
	actions         []envelope.Action
}

// carries reports whether x is truly one of q's actions.
func (q *request) carries(x *envelope.Excerpt) bool {
	if int(x.Index) >= len(q.actions) || x.Account != q.account || x.Signer != q.signer {
		return false
	}
	signed := &q.actions[x.Index]
	if x.ID() != q.first+unit.ID(x.Index) || !slices.Equal(x.Action.Append(nil), signed.Append(nil)) {
		return false
	}
	// The encoding of an action leaves out the name of an API wallet.
	return signed.Kind != envelope.GrantKey || x.Action.Account.Name == signed.Account.Name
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
	var signature [65]byte
	r.require(r.uint() == requestForm, "it is no request")
	r.Fill(r.signer[:])
	r.Fill(r.account[:])
	r.Fill(signature[:])
	offset, kind := r.uint(), r.uint()
	r.domain, r.nonce = r.text(), r.uint()
	r.first = unit.ID(r.nonce*1000 + offset)

	var digest []byte
	switch kind {
	case orderType:
		digest = r.readTradingAction(r.readOrders)
	case batchModifyType:
		digest = r.readTradingAction(r.readModifications)
	case twapType:
		digest = r.readTradingAction(r.readTWAP)
	case leverageType:
		digest = r.readTradingAction(r.readLeverage)
	case marginType:
		digest = r.readTradingAction(r.readMargin)
	case approvalType:
		digest = r.readApproval()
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
	draw := binary.BigEndian.Uint32(digest) ^ binary.BigEndian.Uint32(r.signer[:])
	slot := uint64(signature[64] / 16)
	signature[64] %= 16
	wanted := uint64(draw) % uint64(701-len(r.actions))
	if slot > 0 {
		wanted = 70*(slot-1) + uint64(draw)%uint64(71-len(r.actions))
	}
	switch {
	case slot > 1 || (slot == 0) != (r.signer == r.account): // No workload's account has two API wallets at once.
		return nil, errors.New("its slot is not its signer's")
	case !signedBy(r.signer, digest, signature):
		return nil, errors.New("its signature is not its signer's")
	case r.signer != r.account && (kind == withdrawalType || kind == approvalType):
		return nil, errors.New("only its account may sign it")
	case offset != wanted:
		return nil, errors.New("its IDs are not those that its digest gives")
	}
	return &r.request, nil
}

// millionths is a decimal with no needless zeros.
func millionths(n uint64) string {
	return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%d.%06d", n/1e6, n%1e6), "0"), ".")
}

// The first bytes of MessagePack's forms. Each of the sized integers is followed by that of twice the size.
const (
	fixMap, fixArray, fixString = 0x80, 0x90, 0xa0
	packedFalse, packedTrue     = 0xc2, 0xc3
	packedUint8, packedInt8     = 0xcc, 0xd0
	array16                     = 0xdc
)

func mapOf(n int) []byte { return []byte{fixMap | byte(n)} }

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
		case int64:
			b = packInteger(b, v)
		}
	}
	return b
}

// packInteger appends the shortest form of n.
func packInteger(b []byte, n int64) []byte {
	if -32 <= n && n < 128 {
		return append(b, byte(n))
	}
	form, bits := byte(packedUint8), 8
	fits := func() bool { return n>>bits == 0 }
	if n < 0 {
		form = packedInt8
		fits = func() bool { return n>>(bits-1) == -1 }
	}
	for !fits() {
		form++
		bits *= 2
	}
	whole := binary.BigEndian.AppendUint64(nil, uint64(n))
	return append(append(b, form), whole[len(whole)-bits/8:]...)
}

func keccak(b []byte) []byte {
	h := sha3.NewLegacyKeccak256()
	h.Write(b)
	return h.Sum(nil)
}

// hashStruct is EIP-712's, for members that are strings, numbers, addresses and 32 bytes.
func hashStruct(signature string, members ...any) []byte {
	b := keccak([]byte(signature))
	for _, member := range members {
		switch v := member.(type) {
		case string:
			b = append(b, keccak([]byte(v))...)
		case uint64:
			b = binary.BigEndian.AppendUint64(append(b, make([]byte, 24)...), v)
		case unit.Address:
			b = append(append(b, make([]byte, 12)...), v[:]...)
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

package wire

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"
)

// A Wallet signs EIP-712 requests of one action, for POST /exchange.
type Wallet struct {
	private *secp256k1.PrivateKey
	source  string // of its trading actions
}

// NewWallet makes one from its secret.
func NewWallet(secret [32]byte) Wallet { return Wallet{secp256k1.PrivKeyFromBytes(secret[:]), "b"} }

// Address is the wallet's on Ethereum.
func (w Wallet) Address() Address {
	return addressOf(keccak(w.private.PubKey().SerializeUncompressed()[1:])[12:])
}

// A Request is a signed body, and the ID that its action will have.
type Request struct {
	Body json.RawMessage
	ID   int64
}

const signatureChain = 0x66eee

// Sign makes the request for an action, with a nonce in milliseconds. Of an order it signs no expiry.
func (w Wallet) Sign(m Market, nonce int64, a Action) Request {
	action, digest := actionOf(m, w.source, nonce, a)
	draw := int64(binary.BigEndian.Uint32(digest) ^ binary.BigEndian.Uint32(w.Address().bytes()))
	offset := draw % 700
	if a.Kind == Cancel {
		offset = 700 + draw%300
	}
	s := ecdsa.SignCompact(w.private, digest, false)
	signature := object{"r", "0x" + hex.EncodeToString(s[1:33]), "s", "0x" + hex.EncodeToString(s[33:]), "v", s[0]}
	body, _ := json.Marshal(object{"action", action, "nonce", nonce, "signature", signature}) // plain values
	return Request{body, nonce*1000 + offset}
}

func actionOf(m Market, source string, nonce int64, a Action) (action object, digest []byte) {
	switch a.Kind {
	case Place:
		order := object{"a", a.Market, "b", !a.Sell, "p", (m.Tick * Decimal(a.Price)).String(), "s", (m.Lot * Decimal(a.Size)).String(),
			"r", a.ReduceOnly, "t", object{"limit", object{"tif", []string{"Gtc", "Alo", "Ioc"}[a.TimeInForce]}}}
		action = object{"type", "order", "orders", []any{order}, "grouping", "na"}
	case Cancel:
		action = object{"type", "cancel", "cancels", []any{object{"a", a.Market, "o", a.Target}}}
	case SetLeverage:
		action = object{"type", "updateLeverage", "asset", a.Market, "isCross", !a.Isolated, "leverage", a.Leverage}
	case Transfer:
		return userSigned("usdSend", "UsdSend", object{"destination", string(a.To), "amount", Decimal(a.Amount).String(), "time", nonce})
	case Withdraw:
		return userSigned("withdraw3", "Withdraw", object{"destination", a.Destination, "amount", Decimal(a.Amount).String(), "time", nonce})
	case Grant:
		return userSigned("approveAgent", "ApproveAgent", object{"agentAddress", a.To, "agentName", "audit", "nonce", nonce})
	}
	connection := keccak(pack(action), word(nonce)[24:], []byte{0})
	agent := keccak(keccak([]byte("Agent(string source,bytes32 connectionId)")), keccak([]byte(source)), connection)
	return action, typedDigest("Exchange", 1337, agent)
}

func userSigned(kind, typeName string, fields object) (object, []byte) {
	fields = append(object{"hyperliquidChain", "Testnet"}, fields...)
	var members []string
	var values []byte
	for pair := range slices.Chunk(fields, 2) {
		switch name := pair[0].(string); v := pair[1].(type) {
		case string:
			members, values = append(members, "string "+name), append(values, keccak([]byte(v))...)
		case Address:
			members, values = append(members, "address "+name), slices.Concat(values, make([]byte, 12), v.bytes())
		case int64:
			members, values = append(members, "uint64 "+name), append(values, word(v)...)
		}
	}
	typeHash := keccak(fmt.Appendf(nil, "HyperliquidTransaction:%s(%s)", typeName, strings.Join(members, ",")))
	return append(object{"type", kind, "signatureChainId", fmt.Sprintf("%#x", signatureChain)}, fields...),
		typedDigest("HyperliquidSignTransaction", signatureChain, keccak(typeHash, values))
}

func typedDigest(name string, chain int64, message []byte) []byte {
	domain := keccak(keccak([]byte("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)")),
		keccak([]byte(name)), keccak([]byte("1")), word(chain), word(0))
	return keccak([]byte{0x19, 1}, domain, message)
}

func word(n int64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 24), uint64(n)) }

func keccak(parts ...[]byte) []byte {
	h := sha3.NewLegacyKeccak256()
	h.Write(bytes.Join(parts, nil))
	return h.Sum(nil)
}

// An object is keys and values in turn, since MessagePack's order is signed.
type object []any

func (o object) MarshalJSON() ([]byte, error) {
	fields := map[string]any{}
	for pair := range slices.Chunk(o, 2) {
		fields[pair[0].(string)] = pair[1]
	}
	return json.Marshal(fields)
}

// pack is MessagePack for short strings, short lists and integers that are not negative.
func pack(value any) (b []byte) {
	var items []any
	switch v := value.(type) {
	case object:
		b, items = []byte{0x80 | byte(len(v)/2)}, v
	case []any:
		b, items = []byte{0x90 | byte(len(v))}, v
	case string:
		b = append([]byte{0xa0 | byte(len(v))}, v...)
	case bool:
		b = []byte{0xc2 | bit(v, 0)}
	case int64:
		if v < 0x80 {
			return []byte{byte(v)}
		}
		for i, width := range []int{1, 2, 4, 8} {
			if v>>(8*width) == 0 {
				return append([]byte{0xcc + byte(i)}, word(v)[32-width:]...)
			}
		}
	}
	for _, item := range items {
		b = append(b, pack(item)...)
	}
	return b
}

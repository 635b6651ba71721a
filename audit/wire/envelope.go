package wire

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// Kind says what an action does.
type Kind int64

// The kinds that the audit sends.
const (
	Place        Kind = 1
	Cancel       Kind = 2
	CancelMarket Kind = 4
	CancelAll    Kind = 5
	CancelAfter  Kind = 6
	Deposit      Kind = 16
	Withdraw     Kind = 17
	Transfer     Kind = 18
	Grant        Kind = 20
	Revoke       Kind = 21
	SetLeverage  Kind = 22
	MoveMargin   Kind = 23
)

// An order's time in force.
const (
	Limit = iota
	PostOnly
	IOC
	FOK
)

// An order's trigger.
const (
	Stop = iota + 1
	TakeProfit
	Clock // of a TWAP
)

// An order's part in a bracket.
const (
	Entry = iota + 1
	EntryExit
	PositionExit
)

// DeadlineFrom is the least expiry that is a time, and not a height.
const DeadlineFrom = 1 << 50

// An Action has the fields of every kind. Those that its own does not use are zero.
type Action struct {
	Kind   Kind
	Market int64 `json:",omitzero"`

	Sell, ReduceOnly          bool  `json:",omitzero"`
	TimeInForce, Trigger      byte  `json:",omitzero"`
	Link                      byte  `json:",omitzero"`
	Price, Size               int64 `json:",omitzero"`
	Expiry, TriggerPrice      int64 `json:",omitzero"`
	Target                    int64 `json:",omitzero"` // the order to cancel or replace
	Slices, Seconds, Slippage int64 `json:",omitzero"` // of a TWAP
	Amount, Number, Until     int64 `json:",omitzero"`
	Leverage                  int64 `json:",omitzero"`
	Isolated                  bool  `json:",omitzero"`

	To          Address `json:",omitzero"` // the payee, or the key
	Destination string  `json:",omitzero"`
	Attestation []byte  `json:",omitzero"` // of a deposit, by custodian 0
}

func bit(set bool, n int) byte {
	if set {
		return 1 << n
	}
	return 0
}

// Encode gives the action's one encoding.
func (a Action) Encode() []byte {
	b := putUint(nil, int64(a.Kind))
	switch a.Kind {
	case Place:
		flags := bit(a.Sell, 0) | a.TimeInForce<<1 | bit(a.ReduceOnly, 3) | bit(a.Target != 0, 6)
		if a.Link == 0 && a.Trigger != Clock {
			b = append(b, flags|a.Trigger<<4)
		} else {
			b = append(b, flags|3<<4, a.Trigger+4*a.Link)
		}
		b = putUint(putUint(putUint(putUint(b, a.Market), a.Price), a.Size), a.Expiry)
		if a.Trigger == Clock {
			b = append(putUint(putUint(putUint(b, a.Slices), a.Seconds), a.Slippage), 0) // even slices
		} else if a.Trigger != 0 {
			b = putUint(b, a.TriggerPrice)
		}
		if a.Target != 0 {
			b = putUint(b, a.Target)
		}
	case Cancel:
		b = putUint(b, a.Target)
	case CancelMarket:
		b = putUint(b, a.Market)
	case CancelAfter:
		b = binary.AppendVarint(b, a.Until)
	case Deposit:
		b = slices.Concat(b, a.credit(), []byte{1, 0}, a.Attestation)
	case Withdraw:
		b = putBytes(binary.AppendVarint(b, a.Amount), []byte(a.Destination))
	case Transfer:
		b = binary.AppendVarint(append(b, a.To.bytes()...), a.Amount)
	case Grant:
		b = binary.AppendVarint(append(b, a.To.bytes()...), a.Until)
	case Revoke:
		b = append(b, a.To.bytes()...)
	case SetLeverage:
		b = append(putUint(putUint(b, a.Market), a.Leverage), bit(a.Isolated, 0))
	case MoveMargin:
		b = binary.AppendVarint(putUint(b, a.Market), a.Amount)
	}
	return b
}

func (a Action) credit() []byte {
	return binary.AppendVarint(append(putUint(nil, a.Number), a.To.bytes()...), a.Amount)
}

// A Key signs native envelopes.
type Key struct{ private ed25519.PrivateKey }

// NewKey makes one from its seed.
func NewKey(seed [32]byte) Key { return Key{ed25519.NewKeyFromSeed(seed[:])} }

func (k Key) public() []byte { return k.private[32:] }

// Address is that of the key's own account.
func (k Key) Address() Address { return addressOf(hash(k.public())[:20]) }

func (k Key) sign(purpose, chain string, content ...[]byte) []byte {
	return ed25519.Sign(k.private, append(putBytes(putBytes(nil, []byte(purpose)), []byte(chain)), slices.Concat(content...)...))
}

// Attest is a custodian's signature on a deposit.
func (k Key) Attest(chain string, deposit Action) []byte {
	return k.sign("halyard/deposit", chain, deposit.credit())
}

// Fingerprint is how an outcome names an envelope, in hex.
func Fingerprint(envelope []byte) string { return hex.EncodeToString(hash(envelope)[:8]) }

// Seal signs an envelope of actions for an account.
func (k Key) Seal(chain string, account Address, nonce int64, actions ...Action) (envelope, signature []byte) {
	var encoded [][]byte
	for _, a := range actions {
		encoded = append(encoded, a.Encode())
	}
	head := slices.Concat([]byte{1}, k.public())
	if account != k.Address() {
		head = slices.Concat([]byte{2}, k.public(), account.bytes())
	}
	counts := putUint(putUint(nil, nonce), int64(len(actions)))
	signature = k.sign("halyard/envelope", chain, account.bytes(), counts, merkleRoot(encoded...))
	return slices.Concat(head, counts, signature, slices.Concat(encoded...)), signature
}

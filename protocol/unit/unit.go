// Package unit gives each kind of number and name its own type, so that a
// swapped argument is a compile error. All amounts are integers.
package unit

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
)

type (
	// Ticks is a price, in the market's smallest price step.
	Ticks int64
	// Lots is a size, in the market's smallest size step. A short position is negative.
	Lots int64
	// Height numbers blocks from 1.
	Height uint64
	// Market is a market's index in genesis.
	Market uint16
	// Validator is a validator's index in genesis.
	Validator uint16
)

// Time is microseconds since the Unix epoch.
type Time int64

// Spans of Time.
const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
)

// TimeOf converts a clock reading.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// Clock converts t to a clock reading.
func (t Time) Clock() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Duration reads t as a span.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// ID names one action of one account: its envelope's nonce plus its index in
// the envelope. An order goes by the ID of the action that placed it.
//
// A nonce is the sender's clock, so an ID is known before anything is sent,
// and tells its own age. That bounds what must be remembered against replays.
type ID uint64

// MaxID keeps every ID exact in a JavaScript number.
const MaxID ID = 1<<53 - 1

// Time is the sender's clock when it signed the action.
func (id ID) Time() Time { return Time(id) }

// ClientID is a trader's own name for an order. Zero means none.
type ClientID [16]byte

// Side is the direction of an order.
type Side uint8

// The two sides.
const (
	Buy Side = iota
	Sell
)

// Opposite is the side that s trades with.
func (s Side) Opposite() Side { return s ^ 1 }

// Signed is the change in position from trading size on this side.
func (s Side) Signed(size Lots) Lots {
	if s == Sell {
		return -size
	}
	return size
}

// Accepts reports whether an order on this side with the given limit may trade at price.
func (s Side) Accepts(limit, price Ticks) bool {
	if s == Sell {
		return price >= limit
	}
	return price <= limit
}

func (s Side) String() string {
	if s == Sell {
		return "sell"
	}
	return "buy"
}

// Hash is a SHA-256 digest.
type Hash [32]byte

// Sum hashes b.
func Sum(b []byte) Hash { return sha256.Sum256(b) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Key is an ed25519 public key.
type Key [32]byte

// Address is the account that k owns: the first 20 bytes of its hash.
func (k Key) Address() Address {
	h := Sum(k[:])
	return Address(h[:len(Address{})])
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText writes hex.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads hex.
func (k *Key) UnmarshalText(text []byte) error { return unhex(k[:], string(text), "key") }

// Address names an account, or the signer of an envelope.
type Address [20]byte

// Is reports whether two addresses are equal. For twenty bytes, == would make a call.
func (a *Address) Is(b *Address) bool {
	return *(*[16]byte)(a[:]) == *(*[16]byte)(b[:]) && *(*[4]byte)(a[16:]) == *(*[4]byte)(b[16:])
}

// ParseAddress reads 40 hex digits, with or without 0x.
func ParseAddress(s string) (a Address, err error) {
	err = unhex(a[:], s, "address")
	return a, err
}

// Subaccount is the address of a's n-th subaccount. No key hashes to it.
func (a Address) Subaccount(n uint16) Address {
	h := Sum(append(append([]byte("halyard/subaccount"), a[:]...), byte(n>>8), byte(n)))
	return Address(h[:len(a)])
}

// Vault is the address of the vault that a opens by the action with that ID. No key hashes to it.
func (a Address) Vault(opening ID) Address {
	h := Sum(binary.BigEndian.AppendUint64(append([]byte("halyard/vault"), a[:]...), uint64(opening)))
	return Address(h[:len(a)])
}

func (a Address) String() string { return "0x" + hex.EncodeToString(a[:]) }

// MarshalText writes 0x and hex.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText reads what ParseAddress does.
func (a *Address) UnmarshalText(text []byte) error { return unhex(a[:], string(text), "address") }

func unhex(dst []byte, s, what string) error {
	b, err := hex.DecodeString(strings.TrimPrefix(s, "0x"))
	if err != nil || len(b) != len(dst) {
		return fmt.Errorf("%s %.80q is not %d hex digits", what, s, 2*len(dst))
	}
	copy(dst, b)
	return nil
}

package wire

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

// Million is how many millionths make one.
const Million = 1_000_000

// Int is an integer that JSON may have quoted. One above 2^63 wraps round.
type Int int64

// UnmarshalJSON reads either form.
func (n *Int) UnmarshalJSON(text []byte) error {
	v, ok := new(big.Int).SetString(strings.Trim(string(text), `"`), 10)
	if !ok {
		return fmt.Errorf("%s is no integer", text)
	}
	*n = Int(v.Int64())
	return nil
}

// Decimal is a number in millionths, which JSON has as a decimal string.
type Decimal int64

// UnmarshalText reads one exactly. An empty one is 0.
func (d *Decimal) UnmarshalText(text []byte) error {
	whole, fraction, _ := strings.Cut(string(text), ".")
	if len(fraction) > 6 {
		return fmt.Errorf("%s is finer than a millionth", text)
	}
	v, err := strconv.ParseInt(whole+(fraction + "000000")[:6], 10, 64)
	*d = Decimal(v)
	return err
}

func (d Decimal) String() string {
	return strings.TrimSuffix(strings.TrimRight(big.NewRat(int64(d), Million).FloatString(6), "0"), ".")
}

// AttestedChain is how custodians name the network.
func (g *Genesis) AttestedChain() string {
	return strings.TrimSuffix(g.ChainID+"/"+g.Custodians.Founding, "/")
}

// Genesis is what the audit needs of the genesis file.
type Genesis struct {
	ChainID    string `json:"chain_id"`
	Time       string
	Validators []struct {
		Key   string
		Power int64
	}
	Rules struct {
		NonceBehind     int64   `json:"nonce_behind_us"`
		NonceAhead      int64   `json:"nonce_ahead_us"`
		BlockInterval   int64   `json:"block_interval_us"`
		HaltGap         int64   `json:"halt_gap_us"`
		WithdrawalPause int64   `json:"withdrawal_pause_us"`
		MinDeposit      Decimal `json:"min_deposit"`
	}
	Custodians struct{ Founding string }
	Markets    []Market
	Accounts   []struct {
		Address    Address
		Collateral Decimal
	}
}

// Market is one of the genesis's.
type Market struct {
	Name              string
	Tick, Lot, Price  Decimal
	Band              Decimal
	InitialMargin     Decimal `json:"initial_margin"`
	MaintenanceMargin Decimal `json:"maintenance_margin"`
	MinMargin         Decimal `json:"min_margin"`
	MakerFee          Decimal `json:"maker_fee"`
	TakerFee          Decimal `json:"taker_fee"`
}

// Value is one lot's worth at a price in ticks, in millionths of a dollar.
func (m Market) Value(price int64) int64 { return price * int64(m.Tick*m.Lot/Million) }

// Cursor is a place in a stream.
type Cursor struct {
	Height   Int `json:"height"`
	Sequence Int `json:"sequence"`
}

// Page is one of fills or of outcomes.
type Page struct {
	Height Int
	Next   Cursor
	Block  struct{ Proof Proof }
	Leaves []Leaf
}

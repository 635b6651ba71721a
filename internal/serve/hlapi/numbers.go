package hlapi

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withPoint writes a whole number as "7.0". Hyperliquid always has the point, and
// Hummingbot fails without it, as it takes a market's tick from the digits that follow.
func withPoint(number string) string {
	if strings.Contains(number, ".") {
		return number
	}
	return number + ".0"
}

func px(m *genesis.Market, price unit.Ticks) string { return withPoint(m.FormatPrice(price)) }

func sz(m *genesis.Market, size unit.Lots) string { return withPoint(m.FormatSize(size)) }

// dollars is money in a reply.
type dollars unit.Micros

func (d dollars) String() string { return withPoint(unit.Micros(d).String()) }

func (d dollars) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// ratio is a share of something in a reply.
type ratio unit.Decimal

func (r ratio) MarshalText() ([]byte, error) { return []byte(withPoint(unit.Decimal(r).String())), nil }

func millis(t unit.Time) int64 { return int64(t / unit.Millisecond) }

func side(s unit.Side) string {
	if s == unit.Sell {
		return "A"
	}
	return "B"
}

func cloid(id unit.ClientID) *string {
	if id == (unit.ClientID{}) {
		return nil
	}
	return new("0x" + hex.EncodeToString(id[:]))
}

// tradeID is the same at every validator, and exact in JavaScript for 100 years of blocks.
// Only a mass bankruptcy has sequences beyond MaxMatches. Theirs are set apart, above all others.
func tradeID(height unit.Height, sequence uint32) uint64 {
	const apart = 1 << 50
	return uint64(sequence/block.MaxMatches)*apart + uint64(height)*block.MaxMatches + uint64(sequence%block.MaxMatches)
}

// place stands where clients expect a transaction's hash, which they use only
// as a name. There are no transactions here: it spells out a height and a number.
func place(height unit.Height, number uint64) string {
	return fmt.Sprintf("0x%032x%032x", uint64(height), number)
}

// valueOf is in micros.
func valueOf(m *genesis.Market, price unit.Ticks, size unit.Lots) wide.Int {
	return wide.Product(size, unit.Micros(price)*m.StepValue())
}

// averagePrice is to a millionth of a dollar, rounded down. Size is above 0.
func averagePrice(m *genesis.Market, value wide.Int, size unit.Lots) string {
	return dollars(wide.Floor(value, wide.Of[int64](unit.Million), wide.Product(size, m.Lot)).Micros()).String()
}

func abs[N ~int64](n N) N { return max(n, -n) }

package unit

import (
	"fmt"
	"math/big"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
)

// Million is the scale of Micros and Decimal.
const Million = 1_000_000

// Micros is money, in millionths of a US dollar. Its text form is in dollars.
type Micros int64

// USD is one dollar.
const USD Micros = Million

// Decimal is a rate or a number of contracts, in millionths.
type Decimal int64

// ParseMicros reads dollars, such as "-12.5".
func ParseMicros(s string) (Micros, error) {
	n, err := ParseSteps(s, 1)
	return Micros(n), err
}

func (m Micros) String() string  { return FormatSteps(int64(m), 1) }
func (d Decimal) String() string { return FormatSteps(int64(d), 1) }

// MarshalText writes dollars.
func (m Micros) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// MarshalText writes an ordinary decimal.
func (d Decimal) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads dollars.
func (m *Micros) UnmarshalText(text []byte) (err error) {
	*m, err = ParseMicros(string(text))
	return err
}

// UnmarshalText reads an ordinary decimal.
func (d *Decimal) UnmarshalText(text []byte) error { return (*Micros)(d).UnmarshalText(text) }

var decimalSyntax = regexp.MustCompile(`^-?([0-9]{1,30}(\.[0-9]{0,30})?|\.[0-9]{1,30})$`)

// ParseSteps reads a decimal as a whole number of steps of so many millionths.
// It never rounds: a value between two steps is an error.
func ParseSteps(s string, step int64) (int64, error) {
	if millionths, ok := parseMillionths(s); ok && millionths%step == 0 {
		return millionths / step, nil
	}
	if !decimalSyntax.MatchString(s) {
		return 0, fmt.Errorf("%.40q is not a decimal number", s)
	}
	value, _ := new(big.Rat).SetString(s)
	value.Mul(value, big.NewRat(Million, step))
	if !value.IsInt() {
		return 0, fmt.Errorf("%s is not a multiple of %s", s, Decimal(step))
	}
	if !value.Num().IsInt64() {
		return 0, fmt.Errorf("%s is too large", s)
	}
	return value.Num().Int64(), nil
}

// parseMillionths spares the usual decimal big numbers, since a genesis may have millions. It reports false for any other text.
func parseMillionths(s string) (n int64, ok bool) {
	const mostWholeDigits, places = 12, 6
	digits, isNegative := strings.CutPrefix(s, "-")
	whole, fraction, _ := strings.Cut(digits, ".")
	if whole == "" || len(whole) > mostWholeDigits || len(fraction) > places {
		return 0, false
	}
	size, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", places-len(fraction)), 10, 63)
	if isNegative {
		return -int64(size), err == nil
	}
	return int64(size), err == nil
}

// FormatSteps writes n steps of so many millionths, with no trailing zeros.
func FormatSteps(n, step int64) string {
	if millionths, ok := Mul(n, step); ok {
		return formatMillionths(millionths)
	}
	millionths := new(big.Int).Mul(big.NewInt(n), big.NewInt(step))
	text := new(big.Rat).SetFrac(millionths, big.NewInt(Million)).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// formatMillionths spares the API big numbers, as it writes many prices a second.
func formatMillionths(n int64) string {
	text := make([]byte, 0, 24)
	if n < 0 {
		text = append(text, '-')
	}
	text = strconv.AppendUint(text, magnitude(n)/Million, 10)
	if rest := magnitude(n) % Million; rest != 0 {
		text = append(text, '.')
		for place := uint64(Million / 10); rest != 0; rest, place = rest%place, place/10 {
			text = append(text, '0'+byte(rest/place))
		}
	}
	return string(text)
}

// Add is a+b. It reports false on overflow.
func Add[N ~int64](a, b N) (N, bool) {
	sum := a + b
	return sum, (sum > a) == (b > 0)
}

// Mul is a×b. It reports false unless the product's magnitude is below 2^63.
func Mul[N ~int64](a, b N) (N, bool) {
	hi, lo := bits.Mul64(magnitude(a), magnitude(b))
	return a * b, hi == 0 && lo < 1<<63
}

func magnitude[N ~int64](n N) uint64 {
	if n < 0 {
		return -uint64(n)
	}
	return uint64(n)
}

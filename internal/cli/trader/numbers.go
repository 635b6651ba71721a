package trader

// This file reads the numbers that a user types. One that can be read in two ways is refused, with both readings.
// client/testdata/numbers.json holds the command and the screen to the same verdicts.

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Half the world marks thousands with a point, so one mark before exactly three digits may mean either.
// A price or a size may well need a third decimal, and then that digit is not 0. An amount of dollars hardly ever does.
var (
	doubtfulAmount      = regexp.MustCompile(`^([1-9]\d{0,2})[.,](\d{3})$`)
	doubtfulPriceOrSize = regexp.MustCompile(`^([1-9]\d{0,2})(?:,(\d{3})|\.(\d\d0))$`)
)

var errTwoReadings = errors.New("can be read in two ways")

func twoReadings(text, one, other string) error {
	return fmt.Errorf("%w: %q %w: write %s or %s", usage.Err, text, errTwoReadings, one, other)
}

// explainForm says what an argument should look like, unless its fault is a number that has two readings.
func explainForm(fault error, format string, args ...any) error {
	if errors.Is(fault, errTwoReadings) {
		return fault
	}
	return fmt.Errorf("%w: %s", usage.Err, fmt.Sprintf(format, args...))
}

func checkOneReading(text string, doubtful *regexp.Regexp) error {
	parts := doubtful.FindStringSubmatch(text)
	if parts == nil {
		return nil
	}
	whole, rest := parts[1], strings.Join(parts[2:], "")
	decimals := strings.TrimRight(rest, "0")
	if decimals == rest {
		decimals += "0"
	}
	return twoReadings(text, whole+rest, strings.TrimSuffix(whole+"."+decimals, "."))
}

// ParseDollars reads an amount that may be 0 or less.
func ParseDollars(text string) (unit.Micros, error) {
	if err := checkOneReading(text, doubtfulAmount); err != nil {
		return 0, err
	}
	return unit.ParseMicros(text)
}

func parseUSD(text string) (unit.Micros, error) {
	if err := checkOneReading(text, doubtfulAmount); err != nil {
		return 0, err
	}
	amount, err := unit.ParseMicros(text)
	if err != nil || amount <= 0 {
		return 0, refusal.Errorf(refusal.BadAmount, "%q is not a positive number of dollars with at most six decimals, such as 250.50", text)
	}
	return amount, nil
}

// parseMillionths reads a price or a size that belongs to no market yet.
func parseMillionths[N unit.Micros | unit.Decimal](text string) (N, error) {
	if err := checkOneReading(text, doubtfulPriceOrSize); err != nil {
		return 0, err
	}
	n, err := unit.ParseSteps(text, 1)
	return N(n), err
}

func parsePrice(m *genesis.Market, text string) (unit.Ticks, error) {
	if err := checkOneReading(text, doubtfulPriceOrSize); err != nil {
		return 0, err
	}
	price, err := m.ParsePrice(text)
	if err == nil && price <= 0 {
		err = refusal.Errorf(refusal.BadPrice, "a price must be above zero")
	}
	return price, err
}

func parseSize(m *genesis.Market, text string) (unit.Lots, error) {
	if err := checkOneReading(text, doubtfulPriceOrSize); err != nil {
		return 0, err
	}
	size, err := m.ParseSize(text)
	if err == nil && size <= 0 {
		err = refusal.Errorf(refusal.BadSize, "a size must be above zero")
	}
	return size, err
}

// parseShare reads a percentage. Without its sign it could as well be a fraction, unless it is 0.
func parseShare(text string) (unit.Decimal, error) {
	if number, isPercent := strings.CutSuffix(text, "%"); isPercent {
		share, err := unit.ParseSteps(number, 100)
		return unit.Decimal(share), err
	}
	fraction, err := unit.ParseSteps(text, 1)
	if err != nil {
		return 0, fmt.Errorf("%w: %q is not a percentage such as 0.5%%", usage.Err, text)
	}
	if fraction != 0 {
		return 0, twoReadings(text, text+"%", unit.FormatSteps(fraction, 100)+"%")
	}
	return 0, nil
}

func parseSlippage(flag, text string) (unit.Decimal, error) {
	slippage, err := parseShare(text)
	if err != nil || slippage < 0 || slippage > unit.Million {
		return 0, explainForm(err, "--%s is a percentage from 0%% to 100%%, such as 0.5%%", flag)
	}
	return slippage, nil
}

func parseNumber[N ~uint8 | ~uint16 | ~uint64](text, what string) (N, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n > uint64(^N(0)) {
		return 0, fmt.Errorf("%w: %q is not %s", usage.Err, text, what)
	}
	return N(n), nil
}

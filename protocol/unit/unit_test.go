package unit

import (
	"math"
	"math/big"
	"strings"
	"testing"
)

func TestParseSteps(t *testing.T) {
	for _, c := range []struct {
		text      string
		step      int64
		want      int64
		complaint string
	}{
		{"65000.5", 500_000, 130_001, ""},
		{"010", Million, 10, ""}, // not octal
		{"5.", Million, 5, ""},
		{"-.25", 10_000, -25, ""},
		{"1.000000000000", 1, Million, ""},
		{"9223372036854.775807", 1, math.MaxInt64, ""},
		{"9223372036854.775808", 1, 0, "too large"},
		{"0.0000001", 1, 0, "not a multiple of 0.000001"},
		{"100.3", 500_000, 0, "not a multiple of 0.5"},
	} {
		got, err := ParseSteps(c.text, c.step)
		if got != c.want || (err == nil) != (c.complaint == "") || (err != nil && !strings.Contains(err.Error(), c.complaint)) {
			t.Errorf("ParseSteps(%q, %d) = %d, %v; want %d, %q", c.text, c.step, got, err, c.want, c.complaint)
		}
	}
	for _, text := range []string{"", ".", "-", "+1", "1e3", "0x10", "1/2", "1_000", "1,000", " 1", "1\n", "NaN", "--1"} {
		if got, err := ParseSteps(text, 1); err == nil {
			t.Errorf("ParseSteps(%q) = %d", text, got)
		}
	}
}

func TestMoneyIsWrittenInDollars(t *testing.T) {
	for amount, want := range map[Micros]string{0: "0", 1: "0.000001", 100 * USD: "100", -12_500_000: "-12.5", math.MinInt64: "-9223372036854.775808"} {
		if got := amount.String(); got != want {
			t.Errorf("%d is written %q, want %q", int64(amount), got, want)
		}
	}
}

func FuzzParseSteps(f *testing.F) {
	f.Add("-12.50", int64(500_000))
	f.Add("9223372036854775807", int64(Million))
	f.Fuzz(func(t *testing.T, text string, step int64) {
		if step < 1 {
			return
		}
		if n, err := ParseSteps(text, step); err == nil {
			if again, err := ParseSteps(FormatSteps(n, step), step); err != nil || again != n {
				t.Fatalf("%q is %d steps of %d, which comes back as %d, %v", text, n, step, again, err)
			}
		}
	})
}

func FuzzCheckedArithmetic(f *testing.F) {
	edges := []int64{math.MinInt64, math.MinInt64 + 1, -1 << 32, -1, 0, 1, 1 << 31, 3037000499, 3037000500, math.MaxInt64}
	for _, a := range edges {
		for _, b := range edges {
			f.Add(a, b)
		}
	}
	f.Fuzz(func(t *testing.T, a, b int64) {
		exact := new(big.Int).Add(big.NewInt(a), big.NewInt(b))
		if sum, ok := Add(a, b); ok != exact.IsInt64() || (ok && sum != exact.Int64()) {
			t.Errorf("Add(%d, %d) = %d, %v", a, b, sum, ok)
		}
		exact.Mul(big.NewInt(a), big.NewInt(b))
		if product, ok := Mul(a, b); ok != (exact.BitLen() < 64) || (ok && product != exact.Int64()) {
			t.Errorf("Mul(%d, %d) = %d, %v", a, b, product, ok)
		}
	})
}

func TestAddressText(t *testing.T) {
	a := Key{1}.Address()
	for _, text := range []string{a.String(), a.String()[2:], strings.ToUpper(a.String()[2:])} {
		if got, err := ParseAddress(text); err != nil || got != a {
			t.Errorf("ParseAddress(%q) = %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "0x", a.String()[:41], a.String() + "00", "0x" + strings.Repeat("g", 40)} {
		if _, err := ParseAddress(text); err == nil {
			t.Errorf("ParseAddress(%q) succeeded", text)
		}
	}
}

func TestSubaccountsAreDistinct(t *testing.T) {
	a, b := Address{1}, Address{2}
	seen := map[Address]bool{a: true, b: true}
	for _, sub := range []Address{a.Subaccount(0), a.Subaccount(1), a.Subaccount(256), b.Subaccount(1), a.Subaccount(1).Subaccount(1)} {
		if seen[sub] {
			t.Errorf("%v comes up twice", sub)
		}
		seen[sub] = true
	}
}

func TestALimitIsTheWorstPriceAccepted(t *testing.T) {
	if !Buy.Accepts(10, 10) || !Buy.Accepts(10, 9) || Buy.Accepts(10, 11) {
		t.Error("a buy must accept its limit and below")
	}
	if !Sell.Accepts(10, 10) || !Sell.Accepts(10, 11) || Sell.Accepts(10, 9) {
		t.Error("a sell must accept its limit and above")
	}
}

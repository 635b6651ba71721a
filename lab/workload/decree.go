package workload

import (
	"fmt"
	"time"
)

// A Decree is one of the file's [[decree]] tables, which extend the format. Markets are numbered from 1, and 0 means none.
// It is sent at its time, or as soon after as the one before it has begun.
type Decree struct {
	At time.Duration
	// ListLike lists a market with the terms and the index of that one, whose flow then moves to it.
	ListLike int
	// RaiseMarginsOf multiplies a market's margins by MarginFactor.
	RaiseMarginsOf int
	MarginFactor   float64
	// ChangeFeesOf doubles a market's taker fee, and turns its maker fee into a rebate.
	ChangeFeesOf int
	// FeeTiers begins two fee tiers, of which the second pays a rebate, and a fee of a cent on withdrawals.
	FeeTiers bool
	// PayOut gives a quarter of the treasury to account 1, and a quarter to insurance.
	PayOut bool
	// Settle ends a market, at half a percent above its index.
	Settle int
	// Backstop names one, whose capital is that share of the open interest at the start.
	Backstop float64
	// ValidatorsShare is the share of the fees that pays validators.
	ValidatorsShare float64
	// Replace retires the founders of these nodes, and seats an heir for each.
	Replace []int
}

// ListedName is that of the market which is listed like another.
func ListedName(like int) string { return fmt.Sprint("NEW", like) }

// Listings gives, for each market that the decrees list, the one that it is like.
func (w *Workload) Listings() (likes []int) {
	for _, d := range w.Decrees {
		if d.ListLike != 0 {
			likes = append(likes, d.ListLike)
		}
	}
	return likes
}

// withBackstop is for a file that has no decrees of its own.
func withBackstop(text []byte, share float64) []byte {
	return fmt.Appendf(nil, "decree_notice_blocks = 16\n%s\n[[decree]]\nat_s = 0\nbackstop = %v\n", text, share)
}

func (w *Workload) readDecrees(t *table) []Decree {
	defer t.done()
	market := func(key string) int { return t.integer(key, 0, between(1, float64(w.Markets.Count))) }
	d := Decree{
		At: w.readStart(t), ListLike: market("list_like"), ChangeFeesOf: market("change_fees_of"), Settle: market("settle"),
		RaiseMarginsOf: market("raise_margins_of"), MarginFactor: t.number("margin_factor", 2, between(1, 100)),
		PayOut: get(t, "pay_out", false, "true or false"), FeeTiers: get(t, "fee_tiers", false, "true or false"),
		Backstop: t.number("backstop", 0, between(0.0001, 1)), ValidatorsShare: t.number("validators_share", 0, between(0.0001, 0.9)),
	}
	if t.has("replace_of_n") {
		return w.readReplacements(t, d)
	}
	if d.ListLike+d.ChangeFeesOf+d.Settle+d.RaiseMarginsOf == 0 && !d.PayOut && !d.FeeTiers && d.Backstop+d.ValidatorsShare == 0 {
		t.fail("at_s", "this decree changes nothing")
	}
	return []Decree{d}
}

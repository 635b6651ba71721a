package feed

import (
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// MaxAge is how long a quote counts after the time that its source gave it.
	MaxAge = 10 * time.Second
	// maxUSDTAge is longer, since venues send a quote when it changes, and that of USDT seldom does.
	maxUSDTAge = time.Minute
)

// usdt stands beside the markets' names wherever a source's prices are kept by name.
const usdt = "USDT"

// A quote is a source's best bid and ask, in its own currency. Either is 0 if it is missing.
type quote struct {
	bid, ask float64
	at       time.Time
}

// Heard is the latest from one source.
type Heard struct {
	Name    string
	Failure error // nil while it works
	// Complaints are its own words on what it has refused, such as a symbol that it does not list.
	Complaints []string

	inUSDT bool
	quotes map[string]quote // by Halyard's name for the coin
}

// A Survey is what the sources say at one moment, and what follows from that.
type Survey struct {
	Sources []Heard
	Markets []Verdict // by market
	USDT    Verdict
}

// A Verdict is the price of one coin in dollars, or 0, with each source's part in it.
type Verdict struct {
	Name     string
	Price    float64
	Opinions []Opinion // by source

	settled bool // so it needs no price
}

// An Opinion is one source's price in dollars.
type Opinion struct {
	Price   float64 // 0 if it has none
	Problem Problem // empty if it agrees
}

// A Problem says why a source did not count.
type Problem string

// The problems.
const (
	NoQuote Problem = "none"    // the source has not quoted the coin
	Old     Problem = "old"     // its quote's own time is too far from ours
	Empty   Problem = "empty"   // its book lacks a side, as after a delisting, or is crossed
	Wide    Problem = "wide"    // its spread is over the limit
	NoUSDT  Problem = "no-usdt" // its quote is in USDT, for which there is no price
	Outlier Problem = "outlier" // it is too far from the median
)

// judge works out every price. It reads no clock and does no I/O.
func judge(sources []Heard, s Settings, g *genesis.Genesis, now time.Time) *Survey {
	survey := &Survey{Sources: sources}
	verdict := func(name string, maxAge time.Duration) Verdict {
		v := Verdict{Name: name}
		for _, source := range sources {
			opinion := source.opinion(name, now, maxAge, s.MaxSpread)
			if source.inUSDT && opinion.Problem == "" {
				opinion = inDollars(opinion, survey.USDT.Price)
			}
			v.Opinions = append(v.Opinions, opinion)
		}
		v.decide(s)
		return v
	}
	survey.USDT = verdict(usdt, maxUSDTAge)
	for i := range g.Markets {
		v := verdict(g.Markets[i].Name, MaxAge)
		v.settled = g.Markets[i].IsSettled()
		survey.Markets = append(survey.Markets, v)
	}
	return survey
}

func (h *Heard) opinion(name string, now time.Time, maxAge time.Duration, maxSpread float64) Opinion {
	q, quoted := h.quotes[name]
	middle := (q.bid + q.ask) / 2
	switch {
	case !quoted:
		return Opinion{Problem: NoQuote}
	case now.Sub(q.at).Abs() > maxAge: // a time in the future must not keep a frozen quote alive either
		return Opinion{Problem: Old}
	case q.bid == 0 || q.ask < q.bid:
		return Opinion{Problem: Empty}
	case q.ask-q.bid > maxSpread*middle:
		return Opinion{Problem: Wide}
	}
	return Opinion{Price: middle}
}

// inDollars never assumes that USDT is worth a dollar: its price is most likely to be missing when it is not.
func inDollars(o Opinion, usdtPrice float64) Opinion {
	if usdtPrice == 0 {
		return Opinion{Problem: NoUSDT}
	}
	return Opinion{Price: o.Price * usdtPrice}
}

// decide marks the outliers, and sets the price if enough sources are left. They must also
// be a majority, so that two camps of sources give no price rather than that of either.
func (v *Verdict) decide(s Settings) {
	all := v.counted()
	if len(all) == 0 {
		return
	}
	middle := median(all)
	for i := range v.Opinions {
		if o := &v.Opinions[i]; o.Problem == "" && math.Abs(o.Price-middle) > s.Tolerance*middle {
			o.Problem = Outlier
		}
	}
	if agreeing := v.counted(); len(agreeing) >= s.MinSources && 2*len(agreeing) > len(all) {
		v.Price = median(agreeing)
	}
}

// Agreeing is how many sources count toward the price.
func (v *Verdict) Agreeing() int { return len(v.counted()) }

func (v *Verdict) counted() (prices []float64) {
	for _, o := range v.Opinions {
		if o.Problem == "" {
			prices = append(prices, o.Price)
		}
	}
	return prices
}

// median sorts prices, of which there must be some.
func median(prices []float64) float64 {
	slices.Sort(prices)
	n := len(prices)
	return (prices[(n-1)/2] + prices[n/2]) / 2
}

// Unpriced names the markets that have no price.
func (s *Survey) Unpriced() (names []string) {
	for _, v := range s.Markets {
		if v.Price == 0 && !v.settled {
			names = append(names, v.Name)
		}
	}
	return names
}

// ticks is every market's price, to the nearest tick.
func (s *Survey) ticks(g *genesis.Genesis) []unit.Ticks {
	prices := make([]unit.Ticks, len(s.Markets))
	for i, v := range s.Markets {
		prices[i] = unit.Ticks(math.Round(min(v.Price, maxDollars) * unit.Million / float64(g.Markets[i].Tick)))
	}
	return prices
}

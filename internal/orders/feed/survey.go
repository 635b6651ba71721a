package feed

import (
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxAge is how long a quote counts after the time that its source gave it.
const MaxAge = 10 * time.Second

// A shelfLife is how long a quote counts: after its source last vouched for it, and after its book last moved.
// Some venues put a new time on an old book, so only the second ends a quote that is frozen.
type shelfLife struct{ sinceVouched, sinceMoved time.Duration }

var (
	coinLife = shelfLife{MaxAge, time.Minute}
	usdtLife = shelfLife{time.Minute, time.Hour} // its book seldom moves
)

// usdt stands beside the markets' names wherever a source's prices are kept by name.
const usdt = "USDT"

// A quote is a source's best bid and ask, in its own currency. Either is 0 if it is missing.
type quote struct {
	bid, ask float64
	at       time.Time // as the source has dated it
	// still is for how long before that the book had stood so, and stands for how long after it the source has vouched for it.
	still, stands time.Duration
}

// after is q as the successor of a quote.
func (q quote) after(held quote) quote {
	if q.bid == held.bid && q.ask == held.ask && !held.at.IsZero() && !q.at.Before(held.at) {
		q.still = held.still + q.at.Sub(held.at)
	}
	return q
}

// renewed is q, which its source says has stood until some time.
func (q quote) renewed(until time.Time) quote {
	if !q.at.IsZero() {
		q.stands = max(q.stands, until.Sub(q.at))
	}
	return q
}

// Heard is the latest from one source.
type Heard struct {
	Name    string
	Failure error // nil while it works
	// Complaints are its own words on what it has refused, such as a symbol that it does not list.
	Complaints []string

	inUSDT   bool
	mustMove bool             // false only for the operator's own service, which may publish a fixed price, as for a test network
	quotes   map[string]quote // by Halyard's name for the coin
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

	isStill bool // it has not moved for MaxAge
}

// A Problem says why a source did not count.
type Problem string

// The problems.
const (
	NoQuote Problem = "none"    // the source has not quoted the coin
	Old     Problem = "old"     // its quote's own time is too far from ours
	Frozen  Problem = "frozen"  // its book has not moved for too long, or while others have
	Empty   Problem = "empty"   // its book lacks a side, as after a delisting, or is crossed
	Wide    Problem = "wide"    // its spread is over the limit
	NoUSDT  Problem = "no-usdt" // its quote is in USDT, for which there is no price
	Outlier Problem = "outlier" // it is too far from the median
)

// judge works out every price. It reads no clock and does no I/O.
func judge(sources []Heard, s Settings, g *genesis.Genesis, now time.Time) *Survey {
	survey := &Survey{Sources: sources}
	verdict := func(name string, of Multiple, life shelfLife) Verdict {
		v := Verdict{Name: name}
		for _, source := range sources {
			opinion := source.opinion(of.Coin, now, life, s.MaxSpread)
			opinion.Price *= float64(of.Times)
			if source.inUSDT && opinion.Problem == "" {
				opinion = inDollars(opinion, survey.USDT.Price)
			}
			v.Opinions = append(v.Opinions, opinion)
		}
		v.decide(s)
		return v
	}
	survey.USDT = verdict(usdt, Multiple{usdt, 1}, usdtLife)
	for i := range g.Markets {
		v := verdict(g.Markets[i].Name, s.multipleOf(g.Markets[i].Name), coinLife)
		v.settled = g.Markets[i].IsSettled()
		survey.Markets = append(survey.Markets, v)
	}
	return survey
}

func (h *Heard) opinion(name string, now time.Time, life shelfLife, maxSpread float64) Opinion {
	q, quoted := h.quotes[name]
	middle, sinceMoved := (q.bid+q.ask)/2, now.Sub(q.at.Add(-q.still))
	switch {
	case !quoted:
		return Opinion{Problem: NoQuote}
	case now.Sub(q.at.Add(q.stands)).Abs() > life.sinceVouched: // a time in the future must not keep a frozen quote alive either
		return Opinion{Problem: Old}
	case q.bid == 0 || q.ask < q.bid:
		return Opinion{Problem: Empty}
	case q.ask-q.bid > maxSpread*middle:
		return Opinion{Problem: Wide}
	case h.mustMove && sinceMoved > life.sinceMoved:
		return Opinion{Problem: Frozen}
	}
	return Opinion{Price: middle, isStill: sinceMoved > MaxAge}
}

// inDollars never assumes that USDT is worth a dollar: its price is most likely to be missing when it is not.
func inDollars(o Opinion, usdtPrice float64) Opinion {
	if usdtPrice == 0 {
		return Opinion{Problem: NoUSDT}
	}
	o.Price *= usdtPrice
	return o
}

// markFrozen marks each still source that two moving ones have left behind, by a share of its price. Frozen sources could
// otherwise drag the median, or outvote those that work. It takes two, so that no one venue can silence the rest.
func (v *Verdict) markFrozen(share float64) {
	for i := range v.Opinions {
		still := &v.Opinions[i]
		if still.Problem != "" || !still.isStill {
			continue
		}
		var above, below int
		for _, o := range v.Opinions {
			switch {
			case o.Problem != "" || o.isStill:
			case o.Price > still.Price*(1+share):
				above++
			case o.Price < still.Price*(1-share):
				below++
			}
		}
		if max(above, below) >= 2 {
			still.Problem = Frozen
		}
	}
}

// decide marks the outliers, and sets the price if enough sources are left. They must also
// be a majority, so that two camps of sources give no price rather than that of either.
func (v *Verdict) decide(s Settings) {
	v.markFrozen(s.Tolerance / 4)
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

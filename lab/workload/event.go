package workload

import "time"

// Event is one [[event]] of the file: a PriceJump, MassCancel, Sweep, Transfer or Flood.
type Event interface {
	// series gives the event's steps. number is its index in Workload.Events.
	series(s *Stream, number int) []*series
}

// PriceJump moves the indexes of markets First to Last at once.
type PriceJump struct {
	At          time.Duration
	Percent     float64
	First, Last int
	PullShare   float64
	PullAfter   time.Duration
}

// MassCancel has an extra maker place quotes shortly before At, and cancel them at At.
type MassCancel struct {
	At         time.Duration
	Market     int
	Side       Side
	Quotes     int
	DepthBP    Range
	PerRequest int
}

// Sweep is a burst of crossing IOC orders.
type Sweep struct {
	At, Duration time.Duration
	Market       int
	Side         Side
	Orders       int
	TakerSize    float64
}

// Transfer is a series of deposits or withdrawals.
type Transfer struct {
	At, Duration time.Duration
	Withdraw     bool
	Count        int
	Share        float64
}

// Flood is abuse by extra accounts. None of it counts in a run's results.
type Flood struct {
	At, Duration time.Duration
	Style        FloodStyle
	Rate         float64 // requests a second, over all its accounts
	Accounts     int
	TargetShare  float64
}

// FloodStyle is the style key of a flood.
type FloodStyle string

// The styles of flood.
const (
	BadSignature FloodStyle = "bad_signature"
	Replay       FloodStyle = "replay"
	Unfunded     FloodStyle = "unfunded"
	Churn        FloodStyle = "churn"
	Dust         FloodStyle = "dust"
)

// What the format fixes about events.
const (
	quoteLead   = 3 * time.Second // from a mass cancel's quotes to their cancels
	quoteExpiry = 120 * time.Second
	dustExpiry  = time.Hour
)

func (w *Workload) readEvent(t *table) Event {
	t.require("kind")
	kind := t.choice("kind", "", "price_jump", "mass_cancel", "sweep", "transfer", "flood")
	at := w.readStart(t)
	var event Event
	switch kind {
	case "price_jump":
		event = w.readPriceJump(t, at)
	case "mass_cancel":
		event = w.readMassCancel(t, at)
	case "sweep":
		event = w.readSweep(t, at)
	case "transfer":
		event = w.readTransfer(t, at)
	case "flood":
		event = w.readFlood(t, at)
	default:
		return nil // already reported; without a kind its other keys cannot be judged
	}
	t.done()
	return event
}

func (w *Workload) anyMarket() limits { return between(1, float64(w.Markets.Count)) }

func readSide(t *table, def string) Side {
	if t.choice("side", def, "buy", "sell") == "buy" {
		return Buy
	}
	return Sell
}

func (w *Workload) readPriceJump(t *table, at time.Duration) PriceJump {
	t.require("percent")
	markets := t.span("markets", Range{1, float64(w.Markets.Count)}, w.anyMarket())
	return PriceJump{
		At:        at,
		Percent:   t.number("percent", 0, between(-99.99, 10_000)),
		First:     t.toInteger("markets", markets.Low),
		Last:      t.toInteger("markets", markets.High),
		PullShare: t.number("pull_share", 0.97, fraction),
		PullAfter: t.duration("pull_after_ms", 200*time.Millisecond, nonNegative),
	}
}

func (w *Workload) readMassCancel(t *table, at time.Duration) MassCancel {
	if at < quoteLead {
		t.fail("at_s", "must leave %v after time 0 to place the quotes", quoteLead)
	}
	return MassCancel{
		At:         at,
		Market:     t.integer("market", 1, w.anyMarket()),
		Side:       readSide(t, "buy"),
		Quotes:     t.scaled("quotes", 5000, w.Scale),
		DepthBP:    t.span("depth_bp", Range{2, 20}, depth),
		PerRequest: t.integer("per_request", 100, between(1, maxBatch)),
	}
}

func (w *Workload) readSweep(t *table, at time.Duration) Sweep {
	return Sweep{
		At:        at,
		Duration:  t.duration("duration_s", 500*time.Millisecond, lifetime),
		Market:    t.integer("market", 1, w.anyMarket()),
		Side:      readSide(t, "sell"),
		Orders:    t.scaled("orders", 2000, w.Scale),
		TakerSize: t.number("taker_size", 4, positive),
	}
}

func (w *Workload) readTransfer(t *table, at time.Duration) Transfer {
	t.require("direction")
	return Transfer{
		At:       at,
		Duration: t.duration("duration_s", 10*time.Second, lifetime),
		Withdraw: t.choice("direction", "", "deposit", "withdraw") == "withdraw",
		Count:    t.scaled("count", 1000, w.Scale),
		Share:    t.number("share", 0.1, between(0, 1000)),
	}
}

func (w *Workload) readFlood(t *table, at time.Duration) Flood {
	t.require("style")
	f := Flood{
		At:          at,
		Duration:    t.duration("duration_s", 30*time.Second, lifetime),
		Style:       FloodStyle(t.choice("style", "", "bad_signature", "replay", "unfunded", "churn", "dust")),
		Rate:        t.number("rate", 50_000, nonNegative) * w.Scale,
		Accounts:    t.scaled("accounts", 10, w.Scale),
		TargetShare: t.number("target_share", 1, fraction),
	}
	if f.Accounts > maxAccounts {
		t.fail("accounts", "gives over %d accounts at this scale", maxAccounts)
	}
	return f
}

package workload

import (
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Bounds on what a file may ask for.
const (
	maxMarkets     = 10_000
	maxValidators  = 10_000
	maxAccounts    = 10_000_000
	maxBatch       = 10_000
	maxIndexPrices = 50_000_000 // markets × steps, since the path is kept in memory
)

// Overrides replaces keys of the file for one run. A zero field leaves its key alone.
type Overrides struct {
	Seed         *int64
	Scale        float64
	Validators   int
	Observers    int
	VarietyTeams int
	// Backstop adds a decree that names one at once, with that share of the open interest. It becomes part of the workload's text.
	Backstop float64
}

// Load reads and parses a workload file.
func Load(path string, o Overrides) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	w, err := Parse(text, o)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse checks a workload file and draws its population and index paths. The error
// names every key that is unknown, missing or out of range.
func Parse(text []byte, o Overrides) (*Workload, error) {
	if o.Backstop != 0 {
		text = withBackstop(text, o.Backstop)
	}
	var problems []error
	file := &table{keys: map[string]any{}, problems: &problems}
	if err := toml.Unmarshal(text, &file.keys); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntax.Position()
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	w := readFile(file, o)
	if len(problems) > 0 {
		return nil, errors.Join(problems...)
	}
	w.Text = text
	w.Index = w.drawIndex()
	w.Population = w.drawPopulation()
	w.nameReplaced()
	return w, nil
}

func readFile(t *table, o Overrides) *Workload {
	w := &Workload{Seed: get[int64](t, "seed", 1, "an integer")}
	if o.Seed != nil {
		w.Seed = *o.Seed
	}
	if o.Scale != 0 {
		t.keys["scale"] = o.Scale
	}
	w.Scale = t.number("scale", 1, limits{1e-9, 1000, "above 0 and at most 1000"})
	w.Network = readNetwork(t.sub("network"), o)
	w.Markets = readMarkets(t.sub("markets"))
	w.Accounts = readAccounts(t.sub("accounts"), w.Scale)
	w.Clients = readClients(t.sub("clients"), len(w.Network.Servers()))
	w.Book = readBook(t.sub("book"), w.Scale)
	w.Flow = readFlow(t.sub("flow"), defaultFlow(w.Scale), w.Scale)
	if w.Phases = w.readPhases(t); len(w.Phases) == 0 {
		t.fail("phase", "at least one is required")
		return nil
	}
	if w.Duration()/w.Markets.IndexInterval > maxIndexPrices/time.Duration(w.Markets.Count) {
		t.fail("markets.index_interval_ms", "gives over %d prices in this run", maxIndexPrices)
	}
	w.Variety = w.readVariety(t.sub("variety"), o.VarietyTeams)
	if w.Clients.Shipped {
		w.checkShipped(t)
	}
	for _, event := range t.subs("event") {
		w.Events = append(w.Events, w.readEvent(event))
	}
	w.DecreeNotice = t.integer("decree_notice_blocks", 0, between(16, 1<<20))
	for _, decree := range t.subs("decree") {
		w.Decrees = append(w.Decrees, w.readDecrees(decree)...)
	}
	for _, fault := range t.subs("fault") {
		w.Faults = append(w.Faults, w.readFault(fault))
	}
	t.done()
	return w
}

func readMarkets(t *table) Markets {
	defer t.done()
	tick := t.number("tick_usd", 0.01, between(1e-6, 1000)) * float64(USD)
	if math.Abs(tick-math.Round(tick)) > 1e-6 {
		t.fail("tick_usd", "must be a whole number of millionths")
	}
	m := Markets{
		Count:             t.integer("count", 40, between(1, maxMarkets)),
		Tick:              Micros(math.Round(tick)),
		InitialMargin:     t.number("initial_margin", 0.05, fraction),
		MaintenanceMargin: t.number("maintenance_margin", 0.025, fraction),
		VolatilityBP:      t.number("volatility_bp", 1, between(0, 1000)),
		IndexInterval:     t.duration("index_interval_ms", 500*time.Millisecond, positive),
	}
	if m.MaintenanceMargin > m.InitialMargin {
		t.fail("maintenance_margin", "must not exceed initial_margin")
	}
	return m
}

func readAccounts(t *table, scale float64) Accounts {
	defer t.done()
	leverage := []Weighted{{0, 0.30}, {2, 0.30}, {5, 0.20}, {10, 0.12}, {18, 0.08}}
	a := Accounts{
		Count:           t.scaled("count", 20_000, scale),
		Zipf:            t.number("zipf", 1.1, exponent),
		ZipfOffset:      t.number("zipf_offset", 20, nonNegative) * scale,
		CollateralUSD:   t.number("collateral_usd", 20_000, nonNegative),
		CollateralSigma: t.number("collateral_sigma", 1, sigma),
		QuoteCover:      t.number("quote_cover", 0.1, between(0, 1000)),
		Leverage:        t.weighted("leverage", leverage, between(0, 1000)),
		LongShare:       t.number("long_share", 0.5, fraction),
		EIP712Share:     t.number("eip712_share", 0, fraction),
	}
	if a.Count > maxAccounts {
		t.fail("count", "gives over %d accounts at this scale", maxAccounts)
	}
	return a
}

func readClients(t *table, servers int) Clients {
	defer t.done()
	return Clients{
		Shipped:       t.choice("style", "shared", "shared", "shipped") == "shipped",
		ValidatorZipf: t.number("validator_zipf", 0.7, exponent),
		Copies:        t.integer("copies", 1, between(1, float64(servers))),
		Failover:      t.duration("failover_ms", 2*time.Second, positive),
		Restless:      get(t, "restless", false, "true or false"),
		SeekOutcomes:  get(t, "seek_outcomes", false, "true or false"),
	}
}

// checkShipped refuses what Halyard's Go client does not do.
func (w *Workload) checkShipped(t *table) {
	if w.Clients.Copies > 1 {
		t.fail("clients.copies", "a shipped client sends each request to one validator at a time")
	}
	if w.Accounts.EIP712Share > 0 {
		t.fail("accounts.eip712_share", "a shipped client has no Ethereum wallet")
	}
	if w.Variety.Teams > 0 {
		t.fail("variety", "its accounts sign with several keys, and a shipped client has one")
	}
}

func readBook(t *table, scale float64) Book {
	defer t.done()
	return Book{
		RestingOrders: t.scaled("resting_orders", 3_000_000, scale),
		SizeLots:      t.number("size_lots", 50, positive),
		SizeSigma:     t.number("size_sigma", 1, sigma),
		ExpiryPad:     t.duration("expiry_pad_s", 10*time.Second, lifetime),
		MaxLife:       t.duration("max_life_s", 0, nonNegative),
		Tiers:         readTiers(t),
	}
}

func readTiers(book *table) []Tier {
	if !book.has("tiers") {
		return []Tier{
			{0.45, Range{1, 5}, 500 * time.Millisecond, 20 * time.Second},
			{0.47, Range{3, 200}, 8 * time.Second, time.Minute},
			{0.08, Range{200, 5000}, 571 * time.Second, time.Hour},
		}
	}
	var tiers []Tier
	var shares []float64
	for _, t := range book.subs("tiers") {
		t.require("share", "depth_bp", "life_s", "slack_s")
		tier := Tier{
			Share:   t.number("share", 0, fraction),
			DepthBP: t.span("depth_bp", Range{}, depth),
			Life:    t.duration("life_s", 0, lifetime),
			Slack:   t.duration("slack_s", 0, lifetime),
		}
		t.done()
		tiers, shares = append(tiers, tier), append(shares, tier.Share)
	}
	book.sumsToOne("tiers", shares...)
	return tiers
}

func defaultFlow(scale float64) Flow {
	return Flow{
		Rate:          120_000 * scale,
		MarketZipf:    1.1,
		Mix:           Mix{PostOnly: 0.46, Limit: 0.04, IOC: 0.013, ReduceOnly: 0.002, Cancel: 0.485},
		Batch:         []Weighted{{1, 0.65}, {2, 0.15}, {4, 0.12}, {10, 0.07}, {40, 0.01}},
		CrossShare:    0.6,
		TakerSize:     1,
		TakerBuyShare: 0.5,
		SlippageBP:    100,
		Sync:          time.Second,
	}
}

// readFlow lays the table's flow keys over f, whose rate is already scaled.
func readFlow(t *table, f Flow, scale float64) Flow {
	defer t.done()
	if t.has("rate") {
		f.Rate = t.number("rate", 0, nonNegative) * scale
	}
	if t.has("mix") {
		f.Mix = readMix(t)
	}
	f.MarketZipf = t.number("market_zipf", f.MarketZipf, exponent)
	f.Batch = t.weighted("batch", f.Batch, between(1, maxBatch))
	for _, size := range f.Batch {
		t.toInteger("batch", size.Value)
	}
	f.CrossShare = t.number("cross_share", f.CrossShare, fraction)
	f.TakerSize = t.number("taker_size", f.TakerSize, positive)
	f.TakerBuyShare = t.number("taker_buy_share", f.TakerBuyShare, fraction)
	f.SlippageBP = t.number("slippage_bp", f.SlippageBP, between(0, 10_000))
	f.SyncShare = t.number("sync_share", f.SyncShare, fraction)
	f.Sync = t.duration("sync_ms", f.Sync, positive)
	return f
}

func readMix(flow *table) Mix {
	t := flow.sub("mix")
	defer t.done()
	t.require("post_only", "limit", "ioc", "reduce_only", "cancel")
	m := Mix{
		PostOnly:   t.number("post_only", 0, fraction),
		Limit:      t.number("limit", 0, fraction),
		IOC:        t.number("ioc", 0, fraction),
		ReduceOnly: t.number("reduce_only", 0, fraction),
		Cancel:     t.number("cancel", 0, fraction),
	}
	flow.sumsToOne("mix", m.PostOnly, m.Limit, m.IOC, m.ReduceOnly, m.Cancel)
	if m.Cancel > m.resting()+roundingError {
		t.fail("cancel", "must be at most post_only + limit")
	}
	return m
}

func (w *Workload) readPhases(file *table) []Phase {
	var phases []Phase
	var start time.Duration
	for _, t := range file.subs("phase") {
		t.require("duration_s")
		p := Phase{
			Start:    start,
			Duration: t.duration("duration_s", time.Second, length),
			Measure:  get(t, "measure", true, "true or false"),
		}
		p.Flow = readFlow(t, w.Flow, w.Scale)
		phases, start = append(phases, p), p.End()
	}
	return phases
}

// readStart reads the at_s of an event or fault, which would be skipped in silence
// if it could fall after the run.
func (w *Workload) readStart(t *table) time.Duration {
	t.require("at_s")
	at := t.duration("at_s", 0, lifetime)
	if at >= w.Duration() {
		t.fail("at_s", "is not before the end of the run, at %v", w.Duration())
	}
	return at
}

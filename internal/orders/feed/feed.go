package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Settings say where prices come from, and when they are believed.
type Settings struct {
	MinSources int     `toml:"min_sources" comment:"A price is reported only if so many sources agree, and they are most of those that have one.\nLower it only for a source that itself combines several venues."`
	Tolerance  float64 `toml:"tolerance" comment:"A source agrees if it is within this share of the sources' median."`
	MaxSpread  float64 `toml:"max_spread" comment:"A source has no price while its ask is above its bid by more than this share."`
	// MoreMarkets lets a mistyped name in Symbols stay an error, though the genesis does not have every market.
	MoreMarkets []string `toml:"more_markets,omitempty" comment:"Markets that a decree has listed or will list, for 'symbols' to name and 'halyard prices check' to try.\nA listed market is priced even if it is not here."`
	// Multiples are by market. Sources are asked for the coin, so their Symbols name that.
	Multiples map[string]Multiple `toml:"multiples,omitempty" comment:"Markets whose unit is many of a coin, as in kPEPE = {coin = 'PEPE', times = 1000}."`
	Sources   []Source            `toml:"sources,omitempty" comment:"docs/operating/install.md lists the presets and fields. Changes here need no restart; 'halyard prices check' tries them."`
}

// DefaultSettings has no sources.
func DefaultSettings() Settings { return Settings{MinSources: 3, Tolerance: 0.02, MaxSpread: 0.01} }

// Trusting is for test networks, which make up their prices and serve them from one Server.
func Trusting(url string) Settings {
	s := DefaultSettings()
	s.MinSources = 1
	s.Sources = []Source{{Preset: "halyard", URL: url}}
	return s
}

// Validate reports what is wrong with s for g's markets. With no sources at all, a validator
// reports nothing. With too few it could only ever report 0, which must be a mistake.
func (s Settings) Validate(g *genesis.Genesis) error {
	if s.MinSources < 1 {
		return errors.New("min_sources must be at least 1")
	}
	if !(s.Tolerance > 0 && s.Tolerance < 1) || !(s.MaxSpread > 0 && s.MaxSpread < 1) {
		return errors.New("tolerance and max_spread must be between 0 and 1")
	}
	if err := s.validateMultiples(g); err != nil {
		return err
	}
	var needsUSDT bool
	var withUSDT int
	urls := map[string]bool{}
	for i, source := range s.Sources {
		f, err := source.resolve(s.coins(g))
		if err != nil {
			return fmt.Errorf("sources[%d]: %w", i, err)
		}
		if urls[f.URL] {
			return fmt.Errorf("sources[%d]: it is listed twice, and would vote twice", i)
		}
		urls[f.URL] = true
		needsUSDT = needsUSDT || f.inUSDT()
		if f.listsUSDT() {
			withUSDT++
		}
	}
	if n := len(s.Sources); n > 0 && n < s.MinSources {
		return fmt.Errorf("min_sources is %d, but the number of sources is %d", s.MinSources, n)
	}
	if needsUSDT && withUSDT < s.MinSources {
		return fmt.Errorf("a source is in USDT, so %d must give the price of USDT, and %d do", s.MinSources, withUSDT)
	}
	return nil
}

// withMore is g with a market for each of MoreMarkets that it lacks. Those have only names.
func (s Settings) withMore(g *genesis.Genesis) *genesis.Genesis {
	more := g.Amendable()
	for _, name := range s.MoreMarkets {
		if _, listed := more.MarketNamed(name); !listed {
			more.Markets = append(more.Markets, genesis.Market{Name: name})
		}
	}
	return more
}

// suitedTo is s with each decreed market left out of any source that has given its symbol to another market.
// The settings may be older than the decree, and must not become invalid for every other market.
func (s Settings) suitedTo(decreed []genesis.Market) Settings {
	s.Sources = slices.Clone(s.Sources)
	for i := range s.Sources {
		source := &s.Sources[i]
		given := slices.Collect(maps.Values(source.Symbols))
		source.Symbols = maps.Clone(source.Symbols)
		for _, m := range decreed {
			coin := s.multipleOf(m.Name).Coin
			if _, isNamed := source.Symbols[coin]; !isNamed && slices.Contains(given, source.usualSymbol(coin)) {
				source.Symbols[coin] = ""
			}
		}
	}
	return s
}

// Config is what Run needs.
type Config struct {
	Settings Settings
	Genesis  *genesis.Genesis
	Interval time.Duration // between reports, and between polls of a source
	Logger   *slog.Logger
	// Reload, if set, is asked for the settings every few intervals.
	Reload func() (Settings, error)
	// Terms, if set, gives the newest, so that a market is priced from the moment that its listing commits.
	Terms func() *genesis.Genesis
	// Watch, if set, is told how the sources do each interval, once they have had time to answer.
	Watch func(*Summary)
	// ClockLead, if set, is how far this machine's clock is known to be ahead. Quotes are judged by the true time.
	ClockLead func() time.Duration
}

func (c *Config) now() time.Time {
	if c.ClockLead == nil {
		return time.Now()
	}
	return time.Now().Add(-c.ClockLead())
}

// reloadEvery is in intervals.
const reloadEvery = 10

// Run reads the sources until ctx ends. Each interval it calls report with a new slice of
// every market's price, which is 0 where it has none. It does so sooner if a stream has moved a price: see pace.go. A source that fails is tried again
// for ever; only invalid settings are an error.
//
// Reports begin with the first price, since zeros would replace a report from before a restart
// that is still good. They begin after MaxAge in any case, as they also carry the validator's load.
func Run(ctx context.Context, c Config, report func([]unit.Ticks)) error {
	f, err := start(ctx, c)
	if err != nil {
		return err
	}
	defer f.running.Wait()
	if c.Reload != nil {
		f.running.Go(func() { f.followSettings(ctx) })
	}
	started := time.Now()
	begun := false
	warning := rate.Sometimes{Interval: time.Minute}
	var prices []unit.Ticks
	for p := newPace(c); p.await(ctx, f, prices) == nil; {
		terms := f.followTerms(ctx)
		survey := f.survey(terms)
		prices = survey.ticks(terms)
		warmedUp := len(survey.Sources) > 0 && time.Since(started) > MaxAge
		begun = begun || warmedUp || slices.Max(prices) > 0
		if begun {
			report(prices)
		}
		if c.Watch != nil && (begun || len(survey.Sources) == 0) {
			c.Watch(new(survey.Summary()))
		}
		if unpriced := survey.Unpriced(); warmedUp && len(unpriced) > 0 {
			warning.Do(func() { c.Logger.Warn("too few price sources agree; see halyard prices check", "markets", unpriced) })
		}
	}
	return nil
}

// Check listens to the sources for a while, and returns what a validator would then make of them.
func Check(ctx context.Context, c Config, listen time.Duration) (*Survey, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f, err := start(ctx, c)
	if err != nil {
		return nil, err
	}
	err = watch.Sleep(ctx, listen)
	survey := f.survey(c.Settings.withMore(c.Genesis))
	cancel()
	f.running.Wait()
	return survey, err
}

// A feed is the readers of the present settings.
type feed struct {
	config  Config
	running sync.WaitGroup

	mu       sync.Mutex
	settings Settings
	terms    *genesis.Genesis
	readers  []*reader // one for each of settings.Sources
}

func start(ctx context.Context, c Config) (*feed, error) {
	f := &feed{config: c, terms: c.Genesis}
	if _, err := f.apply(ctx, c.Settings); err != nil {
		return nil, fmt.Errorf("prices: %w", err)
	}
	return f, nil
}

// apply puts settings in force, and reports whether they are new. A source that has not
// changed keeps its connection and its quotes, so that adding another leaves no gap.
func (f *feed) apply(ctx context.Context, settings Settings) (changed bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.applyLocked(ctx, settings)
}

// followTerms has the sources quote any new markets, and returns the terms.
func (f *feed) followTerms(ctx context.Context) *genesis.Genesis {
	if f.config.Terms == nil {
		return f.config.Genesis
	}
	terms := f.config.Terms()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(terms.Markets) > len(f.terms.Markets) {
		f.terms = terms
		if _, err := f.applyLocked(ctx, f.settings); err != nil {
			f.config.Logger.Warn("the price settings do not suit a new market, which has no price until they are mended", "err", err)
		}
	}
	return terms
}

func (f *feed) applyLocked(ctx context.Context, settings Settings) (changed bool, err error) {
	suited := settings.suitedTo(f.terms.Markets[len(f.config.Genesis.Markets):])
	if err := suited.Validate(f.terms); err != nil {
		return false, err
	}
	var readers []*reader
	for place, source := range settings.Sources {
		format, _ := suited.Sources[place].resolve(settings.coins(f.terms)) // Validate has passed it
		i := slices.IndexFunc(f.settings.Sources, func(old Source) bool { return reflect.DeepEqual(old, source) })
		switch {
		case i < 0:
			readers = append(readers, f.startReader(ctx, format, map[string]quote{}))
		case maps.Equal(f.readers[i].coins, format.coins):
			readers = append(readers, f.readers[i])
		default: // All validators subscribe again at once, so a gap in their quotes would make every market stale.
			readers = append(readers, f.startReader(ctx, format, f.readers[i].heard().quotes))
		}
	}
	for _, old := range f.readers {
		if !slices.Contains(readers, old) {
			old.stop()
		}
	}
	changed = !reflect.DeepEqual(f.settings, settings)
	f.settings = settings
	f.readers = readers
	return changed, nil
}

func (f *feed) startReader(ctx context.Context, format *format, quotes map[string]quote) *reader {
	ctx, stop := context.WithCancel(ctx)
	r := newReader(format, f.config.Interval, f.config.Logger)
	r.stop, r.quotes, r.now = stop, quotes, f.config.now
	f.running.Go(func() { r.run(ctx) })
	return r
}

// followSettings runs apart from the reports, so that a slow disk cannot hold them up.
func (f *feed) followSettings(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for watch.Sleep(ctx, reloadEvery*f.config.Interval) == nil {
		changed := false
		settings, err := f.config.Reload()
		if err == nil {
			changed, err = f.apply(ctx, settings)
		}
		if err != nil {
			warning.Do(func() {
				f.config.Logger.Warn("the price settings cannot be reloaded, so the old ones stay", "err", err)
			})
		}
		if changed && len(settings.Sources) == 0 {
			f.config.Logger.Warn("the price settings were reloaded, and have no source, so this validator reports no price")
		} else if changed {
			f.config.Logger.Info("the price settings were reloaded", "sources", len(settings.Sources))
		}
	}
}

func (f *feed) survey(terms *genesis.Genesis) *Survey {
	f.mu.Lock()
	defer f.mu.Unlock()
	heard := make([]Heard, len(f.readers))
	for i, r := range f.readers {
		heard[i] = r.heard()
	}
	return judge(heard, f.settings, terms, f.config.now())
}

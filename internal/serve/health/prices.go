package health

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
)

func describePrices(p *feed.Summary) string {
	var working int
	for _, source := range p.Sources {
		if source.Trouble == "" {
			working++
		}
	}
	return fmt.Sprintf("it reports %d of %d markets, and %d of its %d sources work", len(p.Markets)-len(p.Unpriced()), len(p.Markets), working, len(p.Sources))
}

func warnOfPrices(p *feed.Summary, warn func(applies bool, format string, args ...any)) {
	for _, source := range p.Sources {
		warn(source.Trouble != "", "the price source %s is failing: %s", source.Name, source.Trouble)
	}
	unpriced := p.Unpriced()
	warn(len(unpriced) > 0, "it reports no price for %s: see halyard prices check", some(unpriced))
}

// some lists the first few names.
func some(names []string) string {
	const shown = 5
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}

func (e exporter) prices(p *feed.Summary) {
	for _, source := range p.Sources {
		e.gauge("price_source_up", "1 if a price source answers, and some of its quotes count.", oneIf(source.Trouble == ""), "source", source.Name)
		e.gauge("price_source_markets", "Markets for which a price source counts.", float64(source.Markets), "source", source.Name)
	}
	for _, m := range p.Markets {
		e.gauge("price_sources_agreeing", "Sources that agree on a market's price.", float64(m.Agreeing), "market", m.Name)
	}
	e.gauge("unpriced_markets", "Markets for which this validator reports no price.", float64(len(p.Unpriced())))
}

package checker

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A toll is what other accounts' losses have cost the winners. It is only reported, so that backstops can be compared.
type toll struct {
	winners  map[unit.Address]bool
	haircuts unit.Micros
}

// countToll leaves out the backstop's takeovers, and the fills that close a settled market.
func (l *accounts) countToll(b *contents) {
	insurer := l.charters.TermsAt(b.height).Backstop
	for i := range b.fills {
		f := &b.fills[i]
		if f.Kind != block.Deleverage {
			continue
		}
		isTakeover := insurer != nil && f.Maker.Account == insurer.Account && f.Maker.Fee == 0
		if isTakeover || f.Kind.Cause(l.charters, f.Market, b.height, f.Maker.Fee, f.Taker.Fee) == block.Settlement {
			continue
		}
		if l.toll.winners == nil {
			l.toll.winners = map[unit.Address]bool{}
		}
		l.toll.winners[f.Maker.Account] = true
		l.toll.haircuts += max(f.Maker.Fee, 0)
	}
}

package feed

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file sums up prices for an operator: its own sources, and how far the network depends on its reports.

// A Summary is what a validator makes of its sources.
type Summary struct {
	Sources []SourceSummary `json:"sources"`
	Markets []MarketSummary `json:"markets"` // those that are not settled
}

// A SourceSummary is one source. No two have the same Name.
type SourceSummary struct {
	Name    string `json:"name"`
	Markets int    `json:"markets"`           // for which it counts
	Trouble string `json:"trouble,omitempty"` // why it is failing
}

// A MarketSummary is one market.
type MarketSummary struct {
	Name     string `json:"name"`
	Agreeing int    `json:"agreeing_sources"`
	Priced   bool   `json:"priced"`
}

// Summary sums s up.
func (s *Survey) Summary() (sum Summary) {
	for i, heard := range s.Sources {
		source := SourceSummary{Name: heard.Name}
		if slices.ContainsFunc(s.Sources[:i], func(earlier Heard) bool { return earlier.Name == heard.Name }) {
			source.Name = fmt.Sprintf("%s#%d", heard.Name, i)
		}
		for _, v := range s.Markets {
			if !v.settled && v.Opinions[i].Problem == "" {
				source.Markets++
			}
		}
		if heard.Failure != nil {
			source.Trouble = printable(heard.Failure.Error())
		} else if source.Markets == 0 && s.USDT.Opinions[i].Problem != "" {
			source.Trouble = "none of its quotes counts"
		}
		sum.Sources = append(sum.Sources, source)
	}
	for _, v := range s.Markets {
		if !v.settled {
			sum.Markets = append(sum.Markets, MarketSummary{Name: v.Name, Agreeing: v.Agreeing(), Priced: v.Price > 0})
		}
	}
	return sum
}

// printable makes one short line of text that a source may have chosen.
func printable(text string) string {
	quoted := strconv.Quote(fmt.Sprintf("%.200s", text))
	return quoted[1 : len(quoted)-1]
}

// Unpriced names the markets for which the validator reports no price.
func (s *Summary) Unpriced() (names []string) {
	for _, m := range s.Markets {
		if !m.Priced {
			names = append(names, m.Name)
		}
	}
	return names
}

// StaleWithout names the markets that have an index at a time, and would lose it if only the validators that stay went on
// reporting. The reports are the ledger's latest, by validator. A market that is stale already cannot be made worse, and is left out.
func StaleWithout(terms *genesis.Genesis, reports []*block.Report, now unit.Time, stays func(v int) bool) (names []string) {
	quorum := terms.Validators.Quorum()
	for m := range terms.Markets {
		var reporting, staying int64
		for v, r := range reports {
			if r == nil || r.Time < now-terms.Rules.ReportLife || m >= len(r.Prices) || r.Prices[m] <= 0 {
				continue
			}
			power := terms.Validators.PowerOf(unit.Validator(v))
			if reporting += power; stays(v) {
				staying += power
			}
		}
		if reporting >= quorum && staying < quorum && !terms.Markets[m].IsSettled() {
			names = append(names, terms.Markets[m].Name)
		}
	}
	return names
}

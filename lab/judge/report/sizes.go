package report

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/lab/record"
)

// sizeStep is how many seconds each Size covers.
const sizeStep = 10

// A book that is more than replayingBehind blocks behind has the size of another time.
const replayingBehind = 16

// Size is the most that any validator held in the sizeStep seconds from FromS.
type Size struct {
	FromS         int `json:"from_s"`
	RSSMiB        int `json:"rss_mib"`
	LedgerRecords int `json:"ledger_records"`
	BookOrders    int `json:"book_orders"`
}

func (z *Size) takeWorse(s record.Sample) {
	if s.BookHeight+replayingBehind < s.Height {
		s.Resting = 0
	}
	z.raise(Size{RSSMiB: int(s.RSS >> 20), LedgerRecords: int(s.LedgerRecords), BookOrders: int(s.Resting)})
}

func (z *Size) raise(to Size) {
	z.RSSMiB, z.LedgerRecords, z.BookOrders = max(z.RSSMiB, to.RSSMiB), max(z.LedgerRecords, to.LedgerRecords), max(z.BookOrders, to.BookOrders)
}

func (t timeline) sizes() (all []Size) {
	for i := range len(t) - 1 {
		if i%sizeStep == 0 {
			all = append(all, Size{FromS: i})
		}
		all[len(all)-1].raise(t[i].size)
	}
	return all
}

// summariseSizes shows the first and the last, and a few evenly spaced between them.
func summariseSizes(b *strings.Builder, sizes []Size) {
	const mostShown = 7
	shown := min(len(sizes), mostShown)
	b.WriteString("\nthe largest validator:\n")
	for i := range shown {
		z := sizes[i*(len(sizes)-1)/max(1, shown-1)]
		fmt.Fprintf(b, "  from %4d s: %d MiB, %d ledger records, %d resting orders\n", z.FromS, z.RSSMiB, z.LedgerRecords, z.BookOrders)
	}
}

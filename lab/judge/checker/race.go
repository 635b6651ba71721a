package checker

import (
	"fmt"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// Race is how the quotes of one mass cancel ended.
type Race struct {
	Quotes    int
	Filled    int // in full, before their cancels
	Partly    int // filled in part, and the rest cancelled
	Cancelled int // with nothing filled
	Dropped   int // or expired
	Unsettled int // no block ended them
	// Agreeing is the fewest honest validators that served the outcomes of a block that
	// ended a quote. Any that served other outcomes broke SameChain.
	Agreeing int
}

func (r Race) String() string {
	return fmt.Sprintf("cancel race: of %d quotes %d filled, %d filled in part and were cancelled, %d were cancelled, %d dropped, %d unsettled; "+
		"at least %d validators say the same of each", r.Quotes, r.Filled, r.Partly, r.Cancelled, r.Dropped, r.Unsettled, r.Agreeing)
}

// quoters are the makers of the workload's mass cancels.
func (c *checker) quoters() (all []*trader) {
	for _, a := range c.Workload.Population {
		if a.Role == workload.Quoter {
			all = append(all, c.trader(keyring.Address(c.Workload.Seed, a.Number, a.Wallet)))
		}
	}
	return all
}

func (c *checker) race(quotes []filed) Race {
	r := Race{Quotes: len(quotes), Agreeing: len(c.liar)}
	for _, o := range quotes {
		switch {
		case o.ended == 0:
			r.Unsettled++
			continue
		case o.end == block.Filled:
			r.Filled++
		case o.end != block.Cancelled:
			r.Dropped++
		case o.filled > 0:
			r.Partly++
		default:
			r.Cancelled++
		}
		r.Agreeing = min(r.Agreeing, c.chain.at(o.ended).agreeing)
	}
	return r
}

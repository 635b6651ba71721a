package census

import (
	"maps"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxLag is how many blocks of the usual interval a ledger or a book may be behind and still be said to keep up.
const maxLag = 8

// Trails reports whether a ledger or a book at that height does not keep up with head.
// The pace is the network's (see genesis.Rules.Pace), and 0 means 1.
func Trails(height, head unit.Height, pace int) bool {
	return height < head && head-height > maxLag*unit.Height(max(pace, 1))
}

// Witnessing is what that word means in every status: the validator votes, and has a
// book that keeps up with its ledger. It may still be too late for any one block.
func Witnessing(voting, hasBook bool, book, ledger unit.Height, pace int) bool {
	return voting && hasBook && !Trails(book, ledger, pace)
}

// State is how a validator is doing, in a word.
type State string

// The states, from best to worst.
const (
	Up         State = "up"
	Lagging    State = "lagging"     // it votes, but its book is missing or trails
	CatchingUp State = "catching_up" // it does not vote, or its ledger trails
	Down       State = "down"        // nothing has been heard from it lately
)

// States lists every State.
var States = []State{Up, Lagging, CatchingUp, Down}

// Agreement says whether a validator's book is the one that the chain committed.
type Agreement string

// A book is Unknown if there is none, or its height is not among the recent blocks.
const (
	Agrees  Agreement = "agrees"
	Differs Agreement = "differs"
	Unknown Agreement = "unknown"
)

// A Member is one validator as this one sees it. Its Bulletin is the last heard.
type Member struct {
	Bulletin
	State            State
	Agreement        Agreement
	Heard            time.Time // zero if never
	Lied, PassedOver bool
	ClockDiffers     bool // from this validator's, beyond ClockTolerance
}

// A View is the network at one moment.
type View struct {
	Seats             genesis.Validators // as many as Members, or nil if the census was given none
	Members           []Member           // by validator
	Blocks            []*archive.Record  // the newest, oldest first
	OutcomesPerSecond float64
	// ClockAhead is this clock less the median peer's, plus the way from that peer.
	ClockAhead time.Duration
}

// View is the network now.
func (c *Census) View(now time.Time) View {
	view := View{Blocks: c.recent()}
	c.mu.Lock()
	view.Seats = c.makeRoom()
	reports := slices.Clone(c.reports)
	if len(c.samples) > 1 {
		first, last := c.samples[0], c.samples[len(c.samples)-1]
		view.OutcomesPerSecond = float64(last.outcomes-first.outcomes) / last.taken.Sub(first.taken).Seconds()
	}
	c.mu.Unlock()

	view.ClockAhead = clockAhead(reports, now)
	books := booksAfter(view.Blocks)
	for v, r := range reports {
		m := Member{Bulletin: r.Bulletin, State: r.state(now, c.cfg.Pace), Agreement: Unknown, Heard: r.heard, ClockDiffers: r.clockSide() != 0}
		m.Lied, m.PassedOver = c.cfg.Judge(unit.Validator(v))
		if committed, known := books[r.BookHeight]; known && r.HasBook && m.State != Down {
			if m.Agreement = Differs; committed == r.Book {
				m.Agreement = Agrees
			}
		}
		view.Members = append(view.Members, m)
	}
	return view
}

func (r report) state(now time.Time, pace int) State {
	switch {
	case now.Sub(r.heard) > bulletinLife:
		return Down
	case !r.Voting || Trails(r.Height, r.ours, pace):
		return CatchingUp
	case !Witnessing(r.Voting, r.HasBook, r.BookHeight, r.ours, pace):
		return Lagging
	}
	return Up
}

// clockAhead counts this validator among the peers, as 0.
func clockAhead(reports []report, now time.Time) time.Duration {
	var all []time.Duration
	for _, r := range reports {
		if now.Sub(r.heard) <= bulletinLife {
			all = append(all, r.ahead())
		}
	}
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[len(all)/2]
}

// recent stops early at a height that was jumped over.
func (c *Census) recent() (records []*archive.Record) {
	for h := c.cfg.Blocks.Height(); h > 0 && len(records) < recentBlocks; h-- {
		record, err := c.cfg.Blocks.Block(h)
		if err != nil {
			break
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	return records
}

// booksAfter is the book that each block left. An empty block leaves the one before's.
func booksAfter(records []*archive.Record) map[unit.Height]block.BookSummary {
	books := make(map[unit.Height]block.BookSummary, len(records))
	for _, r := range records {
		if before, known := books[r.Height-1]; r.Empty() && known {
			books[r.Height] = before
		} else if !r.Empty() && !r.Header.Reset {
			books[r.Height] = r.Header.Book
		}
	}
	return books
}

// FillsPerSecond is the mean over the blocks, or 0 if they are too few.
func (v View) FillsPerSecond() float64 {
	span, fills := v.span(), 0
	if span <= 0 {
		return 0
	}
	for _, r := range v.Blocks[1:] {
		fills += len(r.Fills)
	}
	return float64(fills) / span.Seconds()
}

// BlockInterval is the mean time between the blocks, or 0 if they are too few.
func (v View) BlockInterval() time.Duration { return v.span() / time.Duration(max(1, len(v.Blocks)-1)) }

func (v View) span() time.Duration {
	if len(v.Blocks) == 0 {
		return 0
	}
	return max(0, (v.Blocks[len(v.Blocks)-1].Time - v.Blocks[0].Time).Duration())
}

// VotingPower is the power of the validators that are heard from and say that they vote.
func (v View) VotingPower(validators genesis.Validators) (power int64) {
	for i, m := range v.Members {
		if m.State == Up || m.State == Lagging {
			power += validators[i].Power
		}
	}
	return power
}

// PowerByProtocol is VotingPower, split by the newest protocol that each validator says it has.
func (v View) PowerByProtocol(validators genesis.Validators) map[genesis.Protocol]int64 {
	power := map[genesis.Protocol]int64{}
	for i, m := range v.Members {
		if m.State == Up || m.State == Lagging {
			power[m.NewestProtocol] += validators[i].Power
		}
	}
	return power
}

// ScarceUpTo is the height up to which no more than a third of the power says that it has every block.
// It is 0 if there is none, or too few have been heard to tell.
func (c *Census) ScarceUpTo() unit.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	seats, powers := c.makeRoom(), map[unit.Height]int64{}
	for v, seat := range seats {
		if r := c.reports[v]; unit.Validator(v) != c.cfg.Self && time.Since(r.heard) <= bulletinLife {
			powers[max(r.WholeFrom, 1)] += seat.Power
		}
	}
	var power int64
	for _, from := range slices.Sorted(maps.Keys(powers)) {
		if power += powers[from]; power >= seats.OneHonest() {
			return from - 1
		}
	}
	return 0
}

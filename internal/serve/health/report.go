// Package health tells an operator how its validator is doing: in words, as
// probes and as Prometheus metrics. All three come from one Report, so they
// cannot disagree. Nothing that a validator does depends on them.
package health

import (
	"cmp"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Report is a validator at one moment. The admin port serves it at /status.
type Report struct {
	Name    string `json:"name"`
	ChainID string `json:"chain_id"`
	Version string `json:"version"`
	// Pace is how many of the network's blocks stand for one of 250 ms.
	Pace int `json:"pace"`
	// NodeKey tells this node from any other that might have the same admin port.
	NodeKey unit.Key `json:"node_key,omitzero"`
	// Started is false while it reads its disk. Only Machine is then filled in below.
	Started bool `json:"started"`

	// Observer is nil for a validator. Downstreams is how many observers follow this node.
	Observer    *Observer `json:"observer,omitempty"`
	Downstreams int       `json:"downstreams"`

	Protocols

	Ledger   Ledger   `json:"ledger"`
	Book     Book     `json:"book"`
	Backfill Backfill `json:"backfill"`
	Network  Network  `json:"network"`
	Machine  Machine  `json:"machine"`
	Storage  Storage  `json:"storage"`
	Traffic  Traffic  `json:"traffic"`
	Venue    Venue    `json:"venue"`
	// Prices is nil for an observer, and until the sources have had time to answer.
	Prices *feed.Summary `json:"prices,omitempty"`
	// Work is nil unless it has a seat.
	Work *Work `json:"work,omitempty"`
}

// Ledger is all that decides whether the validator votes.
type Ledger struct {
	Voting  bool        `json:"voting"`
	Height  unit.Height `json:"height"`
	Proven  unit.Height `json:"proven_height"` // the highest known to be decided
	Current bool        `json:"current"`
	// Age is how long ago it applied its last block, or else started.
	Age              time.Duration `json:"age_ns"`
	SitsOutTo        unit.Height   `json:"sits_out_to"`
	AwaitsStatusPoll bool          `json:"awaits_status_poll"`
	SignerAway       bool          `json:"signer_away"`
	Fetched          Progress      `json:"fetched"` // of a recent ledger, in state sync
	StaleMarkets     int           `json:"stale_markets"`

	Root string    `json:"root"`              // of the ledger at Height
	Time unit.Time `json:"time_us,omitempty"` // of that block
	// Unheard names the peers for which it waits because it may have forgotten what it signed. A go-ahead ends the wait.
	Unheard []string `json:"unheard,omitempty"`
	// AwaitsDecree says that it is a newcomer, and has yet to learn of its seat.
	AwaitsDecree bool `json:"awaits_decree,omitempty"`
	// AllInDoubt says that it has heard every peer, and so many may have gone back that with liars they were a quorum. A go-ahead ends the wait.
	AllInDoubt bool `json:"all_in_doubt,omitempty"`
	// AwaitsGoAheads says the same of a validator that has forgotten nothing, or has a go-ahead. Only its peers can end the wait.
	AwaitsGoAheads bool `json:"awaits_go_aheads,omitempty"`
	// Shown is the height of a later block that an observer holds, if it waits because of that.
	Shown unit.Height `json:"shown_height,omitempty"`
	// ShowsLaterTimeline says that an observer holds a block, which may be lower, of a timeline that gave its newest up.
	ShowsLaterTimeline bool `json:"shows_later_timeline,omitempty"`
	// InDoubt says that it may have forgotten what it signed.
	InDoubt bool `json:"in_doubt,omitempty"`
	// Listening says that running peers and observers have not yet had time to show it later blocks.
	Listening bool `json:"listening,omitempty"`
	// GoneAhead names the validators that have a go-ahead for its newest block. Backing is their power and that of the
	// validators with trusted records. A quorum of it restarts the chain.
	GoneAhead []string `json:"gone_ahead,omitempty"`
	Backing   int64    `json:"backing,omitempty"`
	// Newest names the block at Height among the timelines.
	Newest timeline.Place `json:"newest_block,omitzero"`
	// Timelines are the restarts that its chain has had.
	Timelines timeline.List `json:"timelines,omitzero"`
	// SignedAt is the height of its last signature, if it lacks blocks below that.
	SignedAt unit.Height `json:"signed_at,omitempty"`
	// SignedBeforeTimeline says that the votes at that height are all dated before its timeline began.
	SignedBeforeTimeline bool `json:"signed_before_timeline,omitempty"`
	SignerRefuses        bool `json:"signer_refuses"`
	// AwaitsPast says that it does not vote before it has fetched the past, since the chain goes on without it.
	AwaitsPast bool `json:"awaits_past,omitempty"`
	// AwaitsSeat says that a decree has added it, and its charter has not begun. Retired says that one has ended its seat.
	AwaitsSeat bool `json:"awaits_seat,omitempty"`
	Retired    bool `json:"retired,omitempty"`
}

// Book is all that decides whether the validator witnesses.
type Book struct {
	Held    bool        `json:"held"`
	Height  unit.Height `json:"height"`
	Orders  uint64      `json:"orders"`
	Fetched Progress    `json:"fetched"` // of a snapshot
}

// Progress is how far a download has come, in chunks. It is zero if there is none.
type Progress struct {
	Done  uint32 `json:"done"`
	Total uint32 `json:"total"`
}

// Network is the others, mostly on their own word.
type Network struct {
	Validators  int                  `json:"validators"`
	Peers       int                  `json:"peers"` // connected
	States      map[census.State]int `json:"states"`
	Versions    map[string]int       `json:"versions"` // of those that are not down
	Liars       int                  `json:"liars"`
	BooksDiffer int                  `json:"books_differ"`
	PassedOver  bool                 `json:"passed_over"` // this validator is
	// Of the newest Blocks, so many were empty.
	Blocks      int   `json:"recent_blocks"`
	EmptyBlocks int   `json:"recent_empty_blocks"`
	QuorumPower int64 `json:"quorum_power"`
	VotingPower int64 `json:"voting_power"`
	// OthersPower is that of the others that vote, have a current book and a right clock, and have all of the past that can be had.
	OthersPower int64 `json:"others_power"`
	// NeededFrom is where a pending charter begins under which those others are too few, or 0.
	NeededFrom unit.Height `json:"needed_from,omitempty"`
	// NeededFor names the markets that would go stale without this validator's reports.
	NeededFor []string `json:"needed_for,omitempty"`
}

// Machine is what the operator provides.
type Machine struct {
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskBytes      uint64 `json:"disk_bytes"`
	DiskLow        bool   `json:"disk_low"`
	DamagedFolders int    `json:"damaged_folders"`
	// ClockAhead is against the median peer, and includes the way from it.
	ClockAhead         time.Duration `json:"clock_ahead_ns"`
	ClockIsWrong       bool          `json:"clock_is_wrong,omitempty"`
	CertificateExpires time.Time     `json:"certificate_expires,omitzero"`
	// CertificateTrouble says why the API has no TLS certificate, or no newer one.
	CertificateTrouble string `json:"certificate_trouble,omitempty"`
}

// Traffic counts from when the validator's parts last started, but for what it holds now.
type Traffic struct {
	Outcomes       uint64 `json:"outcomes"`
	ReceivedBytes  uint64 `json:"received_bytes"`
	SentBytes      uint64 `json:"sent_bytes"`
	Pulls          uint64 `json:"pulls"`
	Vouched        uint64 `json:"vouched_batches"`
	Backlog        int    `json:"backlog"`
	RetainedBytes  int    `json:"retained_bytes"`
	APIConnections int    `json:"api_connections"`

	// These are in work a second: the network's budget, this lane's part of it,
	// what traders offer this lane, and what this validator could carry.
	Budget   int `json:"budget"`
	LaneRate int `json:"lane_rate"`
	Demand   int `json:"demand"`
	Capacity int `json:"capacity"`

	CancelsBackedUp bool `json:"cancels_backed_up"`
	CancelOnly      bool `json:"cancel_only"`
}

// bookLag is how many blocks the book trails the ledger.
func (r *Report) bookLag() unit.Height { return r.Ledger.Height - min(r.Book.Height, r.Ledger.Height) }

// Witnessing reports whether the validator votes and has a book that keeps up.
func (r *Report) Witnessing() bool {
	return census.Witnessing(r.Ledger.Voting, r.Book.Held, r.Book.Height, r.Ledger.Height, r.Pace)
}

// WhyNotReady is empty if a validator is witnessing with a right clock, or an observer is serving.
func (r *Report) WhyNotReady() string {
	if r.Observer != nil {
		return r.whyNotServing()
	}
	return cmp.Or(r.whyClockIsWrong(), r.WhyNotVoting(), r.WhyNotWitnessing())
}

func (r *Report) whyClockIsWrong() string {
	if !r.Machine.ClockIsWrong {
		return ""
	}
	return fmt.Sprintf("its clock is over %v from most of its peers': mend NTP, or the links if they are that slow", census.ClockTolerance)
}

func (r *Report) bookKeepsUp() bool {
	return r.Book.Held && !census.Trails(r.Book.Height, r.Ledger.Height, r.Pace)
}

// CanBeSpared reports whether the others could decide and witness blocks without it, and keep every index that is fresh so.
func (r *Report) CanBeSpared() bool {
	n := r.Network
	return r.Observer != nil || r.Started && n.OthersPower >= n.QuorumPower && n.NeededFrom == 0 && len(n.NeededFor) == 0
}

func (r *Report) describeSparing() string {
	n := r.Network
	power := fmt.Sprintf("the others that are up and whole have a power of %d, and a block needs %d", n.OthersPower, n.QuorumPower)
	switch {
	case r.CanBeSpared():
		return "yes: " + power
	case n.NeededFrom != 0:
		return fmt.Sprintf("no: the others that are up and whole are too few under the charter that begins at block %d", n.NeededFrom)
	case n.OthersPower < n.QuorumPower:
		return "no: " + power
	}
	return "no: too few of the others report a price for " + some(n.NeededFor)
}

// HasSignedGivenUpBlocks reports whether the validator waits for heights that a restarted chain has yet to reach.
// Either its peers show that, or the dates of its votes do, which is all that there is in a halt.
func (r *Report) HasSignedGivenUpBlocks() bool {
	return r.IsAboveARestartedQuorum() || r.Ledger.SignedBeforeTimeline && r.Ledger.Proven <= r.Ledger.Height+1
}

// IsAboveARestartedQuorum reports whether a quorum votes without the validator, after a restart, and has decided less than it signed.
func (r *Report) IsAboveARestartedQuorum() bool {
	l, n := r.Ledger, r.Network
	isLevel := l.Proven <= l.Height+1
	return l.Timelines.Count > 0 && l.SignedAt > l.Height+3 && isLevel && n.VotingPower >= n.QuorumPower
}

// WhyNotVoting is empty if it is.
func (r *Report) WhyNotVoting() string {
	l, n := r.Ledger, r.Network
	switch {
	case l.AwaitsDecree:
		return "it waits for a peer to show the decree that seats it"
	case !r.Started:
		return "it is reading its disk"
	case l.Voting:
		return ""
	case l.Retired:
		return "its seat is retired. It serves its peers for a day, and may be stopped"
	case l.SignerRefuses:
		return "its remote signer refuses to sign: read the signer's log"
	case l.SignerAway:
		return "its remote signer is not connected"
	case l.Fetched.Total > 0:
		return fmt.Sprintf("it is fetching a recent ledger, and has %d of %d chunks", l.Fetched.Done, l.Fetched.Total)
	case l.Proven > l.Height+1 && l.Shown > 0:
		return fmt.Sprintf("it is catching up: at block %d of %d, with %d to go. A copy in data/, the cold store or an observer holds block %d",
			l.Height, l.Proven, l.Proven-l.Height, l.Shown)
	case l.Proven > l.Height+1:
		return fmt.Sprintf("it is catching up: at block %d of %d, with %d to go", l.Height, l.Proven, l.Proven-l.Height)
	case l.AwaitsSeat:
		return "it follows the chain until the charter that seats it begins"
	case r.HasSignedGivenUpBlocks():
		return fmt.Sprintf("it had signed at height %d before a rollback, and the chain is at %d: if that lasts, stop it, and run `halyard recover --forget`", l.SignedAt, l.Height)
	case l.SignedAt > 0:
		return fmt.Sprintf("it has signed at height %d, but has blocks only up to %d: it waits for a peer that has the rest", l.SignedAt, l.Height)
	case l.ShowsLaterTimeline:
		return "a copy in data/, the cold store or an observer holds blocks of a later timeline, so its own newest were given up: run `halyard recover`"
	case l.Shown > 0:
		return fmt.Sprintf("a copy in data/, the cold store or an observer holds block %d, so it signs nothing until blocks %d to %[1]d are restored, or given up by a go-ahead: "+
			"run `halyard recover`. Its newest block is %[3]d, with the root %s", l.Shown, l.Height+1, l.Height, l.Root)
	case l.AllInDoubt:
		return fmt.Sprintf("too many of the validators that it knows may have gone back, and forgotten later blocks. "+
			"If there are none, it needs a go-ahead: run `halyard recover`. Its newest block is %d, with the root %s", l.Height, l.Root)
	case l.AwaitsGoAheads:
		return fmt.Sprintf("it waits for other operators' go-aheads: "+
			"run `halyard recover`. Its newest block is %d, with the root %s", l.Height, l.Root)
	case len(l.Unheard) > 0:
		return fmt.Sprintf("it may have forgotten what it signed, and waits to hear from %s. If they are gone for good, it needs a go-ahead: "+
			"run `halyard recover`. Its newest block is %d, with the root %s", strings.Join(l.Unheard, ", "), l.Height, l.Root)
	case l.AwaitsStatusPoll, !l.Current:
		return fmt.Sprintf("it must hear from over two thirds of the network where the chain is, and reaches %d of its %d peers", n.Peers, n.Validators-1)
	case l.SitsOutTo > l.Height:
		return fmt.Sprintf("it sits out to block %d, lest it contradict a vote from before it started: %d to go", l.SitsOutTo, l.SitsOutTo-l.Height)
	case l.AwaitsPast:
		return "it first fetches the past that it missed, unless the chain stalls without it"
	}
	return "it is about to"
}

// WhyNotWitnessing is empty if it is.
func (r *Report) WhyNotWitnessing() string {
	switch {
	case r.Witnessing():
		return ""
	case !r.Ledger.Voting && r.Book.Fetched.Total == 0:
		return "it must vote first"
	}
	return r.whyBookTrails()
}

func (r *Report) whyBookTrails() string {
	b := r.Book
	switch {
	case b.Fetched.Total > 0:
		return fmt.Sprintf("it is fetching the order book, and has %d of %d chunks", b.Fetched.Done, b.Fetched.Total)
	case !b.Held:
		return "it has no order book, and is waiting for a third of the network to offer the same one"
	}
	return fmt.Sprintf("its order book is at block %d of %d, with %d to go", b.Height, r.Ledger.Height, r.bookLag())
}

// String is the report in plain words.
func (r *Report) String() string {
	var out strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&out, "%-12s%s\n", label, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(&out, "%s on %s, version %s\n\n", r.Name, r.ChainID, r.Version)
	if r.Observer != nil {
		r.describeObserver(line)
	} else {
		line("Voting:", "%s", yesOr(r.WhyNotVoting()))
		line("Witnessing:", "%s", yesOr(r.WhyNotWitnessing()))
	}
	if !r.Started {
		return out.String()
	}
	n := r.Network
	line("Chain:", "block %d, applied %v ago", r.Ledger.Height, r.Ledger.Age.Round(100*time.Millisecond))
	line("Protocol:", "%s", r.describeProtocol())
	line("Whole past:", "%s", yesOr(r.WhyNotWhole()))
	line("Disk:", "%s", r.describeStorage())
	line("Network:", "of %d validators, %d up, %d lagging, %d catching up, %d down",
		n.Validators, n.States[census.Up], n.States[census.Lagging], n.States[census.CatchingUp], n.States[census.Down])
	if r.Prices != nil {
		line("Prices:", "%s", describePrices(r.Prices))
	}
	if r.Work != nil {
		r.Work.describe(line)
	}
	if r.Observer == nil {
		line("May stop:", "%s", r.describeSparing())
	}
	if r.Downstreams > 0 {
		line("Observers:", "%d follow this node", r.Downstreams)
	}
	for _, warning := range r.warnings() {
		line("Warning:", "%s", warning)
	}
	return out.String()
}

func yesOr(whyNot string) string {
	if whyNot == "" {
		return "yes"
	}
	return "no: " + whyNot
}

// haltAfter is how long there must have been no block before a halt is suspected. A
// validator that has just started has yet to hear who votes.
const haltAfter = 3 * time.Second

func (r *Report) warnings() (all []string) {
	warn := func(applies bool, format string, args ...any) {
		if applies {
			all = append(all, fmt.Sprintf(format, args...))
		}
	}
	n := r.Network
	warn(r.Machine.ClockIsWrong, "%s", r.whyClockIsWrong())
	warn(r.whyUpgrade() != "", "%s", r.whyUpgrade())
	warn(n.VotingPower < n.QuorumPower && r.Ledger.Age > haltAfter, "only a power of %d is known to vote, so the chain may have halted", n.VotingPower)
	warn(2*n.EmptyBlocks > n.Blocks, "%d of the last %d blocks were empty: their proposers found no witnesses", n.EmptyBlocks, n.Blocks)
	warn(r.Traffic.CancelOnly, "blocks are cancel-only: nothing trades until makers' cancels have caught up")
	warn(r.Venue.WithdrawalsPaused, "withdrawals are paused, after a leap of an index or a large bankruptcy")
	warn(r.Machine.CertificateTrouble != "", "the TLS certificate: %s", printable(r.Machine.CertificateTrouble))
	warn(n.PassedOver, "the others do not wait for this validator's turns to propose")
	warn(n.Liars > 0, "validators caught lying: %d", n.Liars)
	warn(n.BooksDiffer > 0, "validators that report a book other than the committed one: %d", n.BooksDiffer)
	warn(len(n.Versions) > 1, "the network runs %d versions", len(n.Versions))
	warn(r.Ledger.StaleMarkets > 0, "markets with no fresh index price: %d", r.Ledger.StaleMarkets)
	if r.Prices != nil {
		warnOfPrices(r.Prices, warn)
	}
	for _, lack := range r.Backfill.Gone {
		warn(true, "no peer has some of the %s that this node would keep; the newest is number %d", lack.Part, lack.Number)
	}
	r.Backfill.warnOfUntied(warn)
	warn(r.Backfill.Unvouched > 0, "some finished orders cannot be had from the peers, so this node goes without them; "+
		"the newest are of block %d, and a peer's disk may have the only copy", r.Backfill.Unvouched)
	warn(r.Machine.DiskLow, "the disk is over 90%% full, with %d MiB left: enlarge it, or lower keep_blocks and history.keep", r.Machine.DiskFreeBytes>>20)
	r.Storage.warn(warn)
	warn(r.Machine.DamagedFolders > 0, "damaged data, or history that was given up, has been set aside in data/damaged-* or data/history-aside-*")
	return all
}

// printable makes one line of text that another's server may have chosen.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}

package node

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// readiness is the part of a report that is cheap enough to give to strangers.
func (n *node) readiness() health.Report {
	if n.observer != nil {
		return n.observer.readiness()
	}
	seats := n.Genesis.Validators
	if n.seats != nil {
		seats = n.seats.Sitting(0)
	}
	r := health.Report{Name: seats[n.self].Name, ChainID: n.Genesis.ChainID, Version: n.Version, Pace: n.Genesis.Rules.Pace()}
	r.NodeKey = signature.KeyOf(n.Key)
	s := n.running.Load()
	if s == nil {
		return r
	}
	status, progress := s.Status(), s.engine().Progress()
	r.Started = true
	r.Ledger = health.Ledger{
		Voting: status.Voting, Height: status.Height, Proven: unit.Height(progress.Proven), Current: progress.Current,
		Age:       time.Since(n.started) - time.Duration(n.lastApplied.Load()),
		SitsOutTo: unit.Height(progress.SitsOutTo), AwaitsStatusPoll: progress.AwaitsStatusPoll, SignerAway: !progress.HasKey,
	}
	r.Ledger.Retired = n.isRetiredAfter(status.Height)
	r.Ledger.AwaitsSeat = seats[n.self].Power == 0 && !r.Ledger.Retired
	r.Ledger.Root = n.voter.Head.Load().State.Root().String()
	r.Ledger.SignedAt = unit.Height(progress.SignedAt)
	r.Ledger.AwaitsPast = progress.AwaitsPast
	r.Ledger.AwaitsGoAheads = progress.AwaitsGoAheads
	r.Ledger.AllInDoubt, r.Ledger.Shown = progress.AllInDoubt, unit.Height(progress.Shown)
	r.Ledger.ShowsLaterTimeline, r.Ledger.Time, r.Ledger.Newest = progress.ShowsLaterTimeline, progress.Newest.Time, progress.Newest
	r.Ledger.InDoubt, r.Ledger.Backing, r.Ledger.Timelines = progress.IsInDoubt, progress.Backing, progress.Timelines
	for _, v := range progress.GoneAhead {
		r.Ledger.GoneAhead = append(r.Ledger.GoneAhead, n.sitting()[v].Name)
	}
	r.Ledger.SignerRefuses, r.Ledger.Listening = progress.SignerRefuses, progress.IsListening
	for _, peer := range progress.Unheard {
		r.Ledger.Unheard = append(r.Ledger.Unheard, n.sitting()[peer].Name)
	}
	r.Book = health.Book{Held: status.HasBook, Height: status.BookHeight, Orders: status.Book.Orders}
	r.Ledger.Fetched.Done, r.Ledger.Fetched.Total = n.ledgers.Fetched()
	r.Book.Fetched.Done, r.Book.Fetched.Total = n.recovery.Fetched()
	r.Network.Validators, r.Network.Peers, r.Traffic.ReceivedBytes = seats.Sitting(), status.Peers, status.ReceivedBytes
	r.Traffic.SentBytes = status.SentBytes
	r.Backfill = n.describeBackfill()
	r.Machine.ClockIsWrong = n.census.ClockIsWrong()
	return r
}

func (n *node) isRetiredAfter(height unit.Height) bool {
	return n.seats.Charters().TermsAt(height + 1).Validators.IsRetired(n.self)
}

// report is all that the operator is told.
func (n *node) report() health.Report {
	r := n.readiness()
	disk := n.disks().Fullest()
	r.Machine.DiskFreeBytes, r.Machine.DiskBytes = disk.Free, disk.Size
	r.Machine.DiskLow = room.IsLow(disk.Free, disk.Size)
	if r.Machine.DamagedFolders = n.data().KeptAside(); n.certificate != nil {
		r.Machine.CertificateExpires = n.certificate.Expires()
		if err := n.certificate.Trouble(); err != nil {
			r.Machine.CertificateTrouble = err.Error()
		}
	}
	if !r.Started {
		return r
	}
	view, state := n.census.View(time.Now()), n.voter.Head.Load().State
	n.tally(&r.Network, view)
	if l := &r.Ledger; l.SignedAt > 0 && l.Timelines.Count > 0 {
		l.SignedBeforeTimeline = n.hasSignedOnlyBefore(l.Timelines.Last().Began)
	}
	r.Storage = n.describeStorage()
	if n.forecast != nil {
		r.Storage.DaysLeft, _ = n.forecast.DaysLeft()
	}
	r.Protocols = n.describeProtocols(view)
	r.Machine.ClockAhead = view.ClockAhead
	r.Traffic.Outcomes, r.Traffic.APIConnections = n.census.Outcomes(), n.door.Open()
	r.Traffic.Budget = int(state.Budget().Total)
	r.Downstreams = n.downstreams()
	r.Traffic.CancelOnly = state.CancelOnly()
	r.Venue = describeVenue(state)
	for m := range state.Terms().Markets {
		if state.Market(unit.Market(m)).Stale {
			r.Ledger.StaleMarkets++
		}
	}
	if n.observer == nil {
		n.reportOwnLane(&r, state)
	}
	return r
}

func describeVenue(state *ledger.State) health.Venue {
	funds := state.Funds()
	v := health.Venue{
		Custody: funds.Custody, Insurance: funds.Insurance, Treasury: funds.Treasury,
		WithdrawalRoom: funds.WithdrawalRoom, WithdrawalsPaused: state.Time() < funds.WithdrawalsResume,
	}
	for m := range state.Terms().Markets {
		spec, view := state.Spec(unit.Market(m)), state.Market(unit.Market(m))
		if value, fits := spec.Notional(view.Price, view.OpenInterest); fits && !spec.IsSettled() {
			v.OpenInterest = append(v.OpenInterest, health.OpenInterest{Market: spec.Name, Value: value, Cap: spec.OpenInterestCap})
		}
	}
	return v
}

func (n *node) reportOwnLane(r *health.Report, state *ledger.State) {
	r.Prices = n.prices.Load()
	if pay := state.Pay(); state.Terms().Validators.PowerOf(n.self) > 0 {
		own := pay[n.self]
		r.Work = &health.Work{
			MissedVotes: n.missedVotes.Load(), SeenVoting: own.Votes, SeenPricing: own.ReportsPrices,
			PaidBlocks: own.BlocksWorked, UnpaidBlocks: own.BlocksMissed, Owed: own.Owed, Paid: own.Paid, Forgone: own.Forgone,
		}
	}
	stats := n.gossip.Stats()
	r.Traffic.Vouched = stats.Vouched
	r.Traffic.Pulls, r.Traffic.Backlog, r.Traffic.RetainedBytes = stats.Pulls, int(stats.Backlog), stats.RetainedBytes
	r.Traffic.LaneRate = int(state.Budget().LaneOf(n.self).Rate)
	r.Traffic.Demand = int(stats.Load.Demand)
	r.Traffic.Capacity = int(stats.Load.Capacity)
	r.Traffic.CancelsBackedUp = stats.Load.BackedUp
}

func (n *node) tally(network *health.Network, view census.View) {
	validators := view.Seats
	network.QuorumPower, network.VotingPower = validators.Quorum(), view.VotingPower(validators)
	network.PassedOver = view.Members[n.self].PassedOver
	network.Blocks = len(view.Blocks)
	for _, record := range view.Blocks {
		if record.Empty() {
			network.EmptyBlocks++
		}
	}
	network.States, network.Versions = map[census.State]int{}, map[string]int{}
	for v, m := range view.Members {
		if validators[v].Power == 0 {
			continue
		}
		if network.States[m.State]++; m.State != census.Down {
			network.Versions[m.Version]++
		}
		if m.Lied {
			network.Liars++
		}
		if m.Agreement == census.Differs {
			network.BooksDiffer++
		}
	}
	// A closed connection shows a validator that has just stopped before its silence does.
	stays := func(v int) bool {
		return v < len(view.Members) && view.Members[v].State != census.Down && v != int(n.self) && n.control.Connected(v)
	}
	isOther := func(v int) bool {
		if !stays(v) {
			return false
		}
		m := &view.Members[v]
		hasWrongClock := m.ClockDiffers && !n.census.ClockIsWrong()
		return m.State == census.Up && !m.IsFetchingPast && !hasWrongClock
	}
	if n.observer == nil {
		head := n.voter.Head.Load()
		network.OthersPower = powerOf(validators, isOther)
		network.NeededFrom = firstWithoutQuorum(head.State.Charters(), head.Height, isOther)
		network.NeededFor = feed.StaleWithout(head.State.Terms(), head.State.LatestReports(), head.State.Time(), stays)
	}
}

func powerOf(seats genesis.Validators, counts func(v int) bool) (power int64) {
	for v, seat := range seats {
		if counts(v) {
			power += seat.Power
		}
	}
	return power
}

// firstWithoutQuorum is where the first charter after a height begins under which those who count are too few, or 0.
func firstWithoutQuorum(charters charter.History, after unit.Height, counts func(v int) bool) unit.Height {
	for pending := charters.At(after) + 1; pending <= charters.Last(); pending++ {
		if seats := charters.Seats(pending); powerOf(seats, counts) < seats.Quorum() {
			return charters[pending].Height
		}
	}
	return 0
}

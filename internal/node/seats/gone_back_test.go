package seats

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lose removes parts of a stopped node's home.
func (m *member) lose(names ...string) {
	for _, name := range names {
		require.NoError(m.t, os.RemoveAll(filepath.Join(m.home, name)))
	}
}

// awaitReport waits until a validator says why it does not vote, and fails if it does vote.
func (m *member) awaitReport(what string, says func(health.Ledger) bool) (ledger health.Ledger) {
	m.t.Helper()
	m.await(what, func() bool {
		r, err := health.Fetch(m.t.Context(), m.settings.Listen.Admin)
		ledger = r.Ledger
		require.False(m.t, ledger.Voting, "%s votes after block %d", m.name, ledger.Height)
		return err == nil && says(ledger)
	})
	return ledger
}

func isAllInDoubt(l health.Ledger) bool { return l.AllInDoubt }

func (m *member) operator() restart.Validator {
	return node.Config{Settings: m.settings, Dir: m.data()}.Operator()
}

func (m *member) goAhead(from health.Ledger, givenUpTo unit.Height) error {
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	return m.operator().Give(ctx, restart.GoAhead{Height: from.Height, Root: from.Root, GivenUpTo: givenUpTo})
}

func TestAFounderThatLosesItsDiskBeginsNoSecondChain(t *testing.T) {
	n := newNetwork(t, 1, 20)
	founder, later := n.members[0], n.newcomer()
	founder.reach(10)
	founder.do("cy", restingOrder())
	later.start()
	first := n.change(nil, later)
	later.reach(first + 5)
	later.kill()

	// The proof beside its keys shows that the chain has gone further.
	founder.kill()
	founder.lose("data", signrecord.FileName)
	founder.start()
	empty := founder.awaitReport("the handover to count", func(l health.Ledger) bool { return l.Proven == first-1 })
	require.ErrorContains(t, founder.goAhead(empty, 0), "proven to be decided")

	// A backup of the founding day has no proof.
	founder.kill()
	founder.lose("data", signrecord.FileName, seating.FileName)
	founder.start()
	require.False(t, founder.awaitReport("it to ask for a go-ahead", isAllInDoubt).Current)
	require.Nil(t, founder.account("cy"))

	later.start()
	ready(founder, later)
	n.checkAgreement(later, founder)
}

func TestANewcomerThatKnowsNoLiveAddressIsToldOfItsSeat(t *testing.T) {
	n := newNetwork(t, 1, 20)
	newcomer := n.newcomer()
	dead := config.Peer{Consensus: n.port(), Control: n.port(), Orders: n.port()}
	newcomer.configure(func(c *config.Config) { c.Peers, c.Addresses = []config.Peer{dead}, nil })
	newcomer.start()
	n.change(nil, newcomer)
	n.await("the newcomer to find its seat", func() bool { return newcomer.status().GetValidator() == 1 })
}

func TestARebootOfAllNeedsAGoAheadHoweverBriefItIs(t *testing.T) {
	only := newNetwork(t, 1, 10_000).members[0]
	only.rebootAndGoAhead()
	ready(only)
}

func (m *member) rebootAndGoAhead() {
	m.kill()
	m.lose(localmarks.Folder)
	m.start()
	require.NoError(m.t, m.goAhead(m.awaitReport("it to ask for a go-ahead", isAllInDoubt), 0))
}

func TestAnObserversCommitStopsAValidatorThatHasGoneBack(t *testing.T) {
	n := newNetwork(t, 1, 10_000)
	only := n.members[0]
	watcher := n.observer("watcher", only)
	watcher.reach(120)
	only.kill()
	only.lose("data", signrecord.FileName)
	only.start()
	isShownAll := func(l health.Ledger) bool { return l.Shown > 0 && uint64(l.Shown) == watcher.status().GetHeight() }
	stopped := only.awaitReport("the observer's commit", isShownAll)
	require.ErrorContains(t, only.goAhead(stopped, 0), "an observer holds block")
	require.ErrorContains(t, only.goAhead(stopped, stopped.Shown-1), "an observer holds block")
	require.NoError(t, only.goAhead(stopped, stopped.Shown))
	only.reach(5)

	// The observer goes on showing what has been given up.
	only.rebootAndGoAhead()
	ready(only)
}

func TestAnObserverOfOneValidatorHoldsBackTheOthers(t *testing.T) {
	n := newNetwork(t, 2, 20)
	n.observer("watcher", n.members[0]).reach(5)
	for _, m := range n.members {
		m.kill()
		m.lose("data", signrecord.FileName)
	}
	n.members[0].start()
	n.members[0].awaitReport("the observer's commit", func(l health.Ledger) bool { return l.Shown > 0 })
	n.members[1].start()
	other := n.members[1].awaitReport("its peer's answers", func(l health.Ledger) bool { return l.Age > 2*signguard.NewsWait })
	require.Equal(t, []string{"v0"}, other.Unheard)
}

func TestARetiredValidatorRefusesAGoAhead(t *testing.T) {
	n := newNetwork(t, 1, 20)
	leaver := n.members[0]
	successor, _ := n.grow()
	leaver.reach(n.change(leaver, nil) + 2)
	successor.kill()
	leaver.kill()
	leaver.lose(localmarks.Folder)
	leaver.start()
	stopped := leaver.awaitReport("it to start", func(l health.Ledger) bool { return l.Retired && l.Age > time.Second })
	require.ErrorContains(t, leaver.goAhead(stopped, 0), "is retired")
}

func TestAWipedValidatorDoesNotSayThatItHasTheWholePast(t *testing.T) {
	n := newNetwork(t, 1, 20)
	founder, watcher := n.members[0], n.observer("watcher", n.members[0])
	later, first := n.grow()
	watcher.reach(first + 2)
	later.kill()
	founder.kill()
	founder.lose("data", signrecord.FileName)
	founder.start()
	var r health.Report
	n.await("the observer's commit", func() bool {
		r, _ = health.Fetch(t.Context(), founder.settings.Listen.Admin) // It may not listen yet.
		return r.Ledger.Shown > first && !r.Backfill.Unfinished
	})
	require.Contains(t, r.String(), "Whole past: no")
	require.Contains(t, r.WhyNotVoting(), "an observer holds block")
}

package node

// This file has the nodes and stores that are left on one timeline while the validators are on another.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// restoreOnNewDisks leaves validators 0 to 2 in doubt, with a backup and no trace of what came after it.
func (n *comebackNetwork) restoreOnNewDisks(file string, scope Scope) {
	n.stop(0, 1, 2)
	n.wipe(0, 1, 2)
	for v := range 3 {
		r, err := PrepareRestore(n.t.Context(), n.configs[v], file, scope)
		require.NoError(n.t, err)
		_, err = r.Install()
		r.Close()
		require.NoError(n.t, err)
	}
	n.start(0, 1, 2)
	time.Sleep(10 * time.Second)
}

// requireRefusal has a validator's operator give a go-ahead, first with nothing given up, and then as advised.
func (n *comebackNetwork) requireRefusal(v int) {
	operator := n.configs[v].Operator()
	r, found, err := operator.Survey(n.t.Context())
	require.NoError(n.t, err)
	word := restart.GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}
	require.ErrorContains(n.t, operator.Give(n.t.Context(), word), "later timeline")
	require.Less(n.t, r.Ledger.Shown, r.Ledger.Height)
	require.Contains(n.t, r.WhyNotVoting(), "later timeline")
	advice := restart.Advise("/h", &r, found)
	require.Contains(n.t, advice, "LATER TIMELINE")
	require.Contains(n.t, advice, " --give-up ")
	word.GivenUpTo = r.Ledger.Shown
	require.NoError(n.t, operator.Give(n.t.Context(), word))
}

// Bug 2660.
func TestAnObserverWithLowerBlocksOfALaterTimelineStopsAGoAhead(t *testing.T) {
	for name, scope := range map[string]Scope{"a whole backup": Whole, "its archive": OnlyLedger} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				n := newSimulatedComeback(t)
				observer := n.observerOf(0)
				givenUp := n.rollBackWithout3(200)
				launch(t, observer)
				filled := n.fill(0).Block.Height
				n.setUp("the observer to have the fill", func() bool {
					r, _ := health.Fetch(t.Context(), observer.Settings.Listen.Admin)
					return uint64(r.Ledger.Height) >= filled
				})
				n.restoreOnNewDisks(givenUp, scope)
				n.requireRefusal(0)
				n.restartChain(1, 2)
				n.fill(0)
			})
		})
	}
}

// rollBackBesideAStore gives up 500 blocks, most of which validator 0 has moved to its store. It returns a backup that has those.
func (n *comebackNetwork) rollBackBesideAStore() (givenUp string) {
	n.configs[0].Settings.Store = config.Store{Location: n.t.TempDir(), LocalBlocks: 64}
	n.start(everyValidator...)
	n.ready(everyValidator...)
	_, restore := n.backUpAll()
	n.pass(0, 500)
	givenUp = takeBackup(n.t, n.configs[0])
	n.stop(everyValidator...)
	restore(0, 1, 2)
	n.start(0, 1, 2)
	time.Sleep(10 * time.Second)
	_, _, err := n.configs[0].Operator().Survey(n.t.Context())
	require.NoError(n.t, err)
	n.restartChain(0, 1, 2)
	return givenUp
}

// Bug 2660. The store's highest blocks are those that were given up.
func TestAStoreWithLowerBlocksOfALaterTimelineStopsAGoAhead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		givenUp := n.rollBackBesideAStore()
		n.pass(0, 200)
		for v := range 3 { // The backup remembers the store, and so each that restores it must name that.
			n.configs[v].Settings.Store = n.configs[0].Settings.Store
		}
		n.restoreOnNewDisks(givenUp, Whole)
		n.requireRefusal(0)
		n.restartChain(1, 2)
		n.fill(0)
	})
}

// Bug 2669. The operators know that the store's highest blocks were given up, and would give those up again.
func TestGivenUpBlocksInAStoreDoNotHideTrueLaterOnes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		n.rollBackBesideAStore()
		n.pass(0, 30)
		file := takeBackup(t, n.configs[0])
		n.pass(0, 200)
		highest := n.ledgerOf(0).Height
		n.restoreOnNewDisks(file, Whole)

		operator := n.configs[0].Operator()
		r, found, err := operator.Survey(t.Context())
		require.NoError(t, err)
		require.Len(t, found, 1, "the given-up files were all read, and hide nothing more")
		later := found[0]
		require.True(t, r.Ledger.Height+100 < later.Height && later.Height <= highest && !later.WasGivenUp)
		require.Equal(t, later.Height, r.Ledger.Shown)
		err = operator.Give(t.Context(), restart.GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root})
		require.ErrorContains(t, err, fmt.Sprint("holds block ", later.Height))

		// Bug 3914. By this report, every file was begun before the backup's newest block.
		r.Ledger.Time = unit.TimeOf(time.Now().Add(time.Hour))
		found = restart.Search(t.Context(), restart.Sources{Store: coldstore.Folder(n.configs[0].Settings.Store.Location), Scratch: t.TempDir()}, &r)
		require.True(t, slices.ContainsFunc(found, func(f restart.Finding) bool { return f.Height == later.Height }), "%+v", found)

		// Once a file cannot be read, the given-up ones may hide true blocks after all.
		store := n.configs[0].Settings.Store.Location
		files, err := filepath.Glob(store + "/blocks/*.vol")
		require.NoError(t, err)
		newest, err := os.ReadFile(files[len(files)-1])
		require.NoError(t, err)
		newest[len(newest)/2] ^= 1
		require.NoError(t, os.WriteFile(files[len(files)-1], newest, 0o600))
		found = restart.Search(t.Context(), restart.Sources{Store: coldstore.Folder(store), Scratch: t.TempDir()}, &r)
		require.True(t, slices.ContainsFunc(found, func(f restart.Finding) bool { return f.WasGivenUp }), "%+v", found)
	})
}

// An openingKiller stops a validator once it has applied an opening block.
type openingKiller struct {
	engine.App
	hasOpened bool
}

func (k *openingKiller) Apply(d engine.Decided) ([32]byte, error) {
	header, _ := handover.ParseHeader(testkit.ChainID, d.Commit)
	k.hasOpened = timeline.MayOpen(&header)
	return k.App.Apply(d)
}

func (k *openingKiller) Commit() error {
	if err := k.App.Commit(); err != nil || !k.hasOpened {
		return err
	}
	return errors.New("killed")
}

// Bug 2662. The second restart is from the same backup, or from one that has the blocks which the first gave up.
func TestANodeWhoseNewestBlockOpenedAGivenUpTimelineGivesItUp(t *testing.T) {
	for name, isFromHigher := range map[string]bool{"the same backup": false, "a higher one": true} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				n := newSimulatedComeback(t)
				observer := n.observerOf(0)
				n.start(everyValidator...)
				n.ready(everyValidator...)
				_, restore := n.backUpAll()
				restoreAgain := restore
				if isFromHigher {
					n.pass(0, 20)
					_, restoreAgain = n.backUpAll()
				}
				n.stop(everyValidator...)
				restore(everyValidator...)
				n.configs[3].Taps.App = func(app engine.App, _ Parts) engine.App { return &openingKiller{App: app} }
				n.start(everyValidator...)
				n.restartChain(0, 1, 2)
				n.setUp("validator 3 to be killed", func() bool { return n.exited(3) != nil })
				n.configs[3].Taps.App = nil
				copyArchive(t, n.configs[3].Dir, observer.Dir)

				n.stop(everyValidator...)
				restoreAgain(0, 1, 2)
				n.start(0, 1, 2)
				n.restartChain(0, 1, 2)
				filled, present := n.fill(0).Block.Height, n.ledgerOf(0).Timelines
				n.start(3)
				launch(t, observer)
				for _, cfg := range []Config{n.configs[3], observer} {
					awaitLedger(t, cfg, "the fill", func(l health.Ledger) bool {
						return uint64(l.Height) >= filled && l.Timelines.Newest() == present.Newest()
					})
				}
				require.NoError(t, n.exited(3))
			})
		})
	}
}

// Two of the engine's channels.
const answerChannel, getBlockChannel = 0x26, 0x27

// A deafReactor hears nothing on some channels.
type deafReactor struct {
	p2p.Reactor
	channels []byte
}

func (d deafReactor) Receive(e p2p.Envelope) {
	if !slices.Contains(d.channels, e.ChannelID) {
		d.Reactor.Receive(e)
	}
}

// Bug 2663. Validator 3 never hears of the rollback, and offers its blocks to one that has lost its disk.
func TestAValidatorThatFetchesTheChainKeepsNoGivenUpBlock(t *testing.T) {
	for name, c := range map[string]struct {
		isHeardFirst bool
		deafTo       []byte
	}{
		"beside the others":                {false, []byte{answerChannel}},
		"before the others":                {true, []byte{answerChannel}},
		"before them, and only its commit": {true, []byte{answerChannel, getBlockChannel}},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				n := newSimulatedComeback(t)
				n.rollBackWithout3(200)
				n.fill(0)
				n.stop(0, 1, 2)
				n.wipe(2)
				n.configs[3].Taps.Consensus = func(r p2p.Reactor) p2p.Reactor { return deafReactor{r, c.deafTo} }
				n.start(2, 3)
				if c.isHeardFirst {
					awaitLedger(t, n.configs[2], "the given-up commit", func(l health.Ledger) bool { return l.Proven > 200 })
				}
				n.start(0, 1)
				awaitLedger(t, n.configs[2], "the true chain", func(l health.Ledger) bool {
					require.NoError(t, n.exited(2))
					return l.Timelines.Count == 1 && l.Height == n.ledgerOf(0).Height && l.Proven == l.Height
				})
				m, err := n.configs[2].data().Manifest()
				require.NoError(t, err)
				require.LessOrEqual(t, len(m.Copies), 1, "it took given-up blocks after it had heard of the rollback")
			})
		})
	}
}

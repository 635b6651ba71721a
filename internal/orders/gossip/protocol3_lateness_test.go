package gossip

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const lateBy = 3 * time.Second

// A lateMesh hands over the messages of some peers lateBy after they came.
type lateMesh struct {
	mesh.Network
	from    []int
	waiting chan func()
}

func (m lateMesh) Handle(kind mesh.Kind, handle func(int, []byte)) {
	m.Network.Handle(kind, func(from int, msg []byte) {
		if !slices.Contains(m.from, from) {
			handle(from, msg)
			return
		}
		due := time.Now().Add(lateBy)
		m.waiting <- func() {
			time.Sleep(time.Until(due))
			handle(from, msg)
		}
	})
}

// runLate runs seven validators, of which some are down. Each key of lateFrom gets the orders of those peers late.
func runLate(t *testing.T, down []int, lateFrom map[int][]int, configure func(*Config)) *farNetwork {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	nodes := runFar(t, relayedSize, time.Millisecond, func(cfg *Config, link *farMesh) {
		if slices.Contains(down, int(cfg.Self)) {
			link.drops = mesh.Kinds()
		}
		late := lateMesh{link, lateFrom[int(cfg.Self)], make(chan func(), 10_000)}
		running.Go(func() { (&instantMesh{inbox: late.waiting}).deliver(t.Context()) })
		cfg.Orders = late
		cfg.Genesis.Upgrade.Founding = genesis.Protocol3
		configure(cfg)
	})
	return &farNetwork{T: t, nodes: nodes, from: make(block.Cut, relayedSize)}
}

// trade has every validator take ten orders a second.
func (net *farNetwork) trade(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for v := range net.nodes {
			_ = net.nodes[v].Publish(lanetest.Orders(unit.ID(unit.TimeOf(time.Now())), 1)) // One that is down may refuse.
			net.nodes[v].Report(nil)
		}
	}
}

// cutOf is the cut that a validator would propose.
func (net *farNetwork) cutOf(proposer int) block.Cut {
	g := net.nodes[proposer]
	credits := g.OnlyHeld(net.from, ampleLedger(relayedSize).budget.Credits(), nil, 4*time.Second)
	return g.Choose(net.from, credits, lane.MaxBlockWork)
}

func (net *farNetwork) judge(witness, proposer int, cut block.Cut) error {
	_, err := net.nodes[witness].Read(net.Context(), net.from, cut, unit.Validator(proposer))
	require.NoError(net, err)
	return net.nodes[witness].Judge(net.from, cut, nil)
}

func TestLaggardsAndTimelyValidatorsFindEachOthersCutsLevel(t *testing.T) {
	up := []int{0, 1, 2, 3, 4}
	for name, lateFrom := range map[string]map[int][]int{
		"each gets every lane late":         {2: up, 3: up, 4: up},
		"two get each other's lane in time": {2: up, 3: {0, 1, 2}, 4: {0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				net := runLate(t, []int{5, 6}, lateFrom, func(*Config) {})
				net.trade(3 * lateBy)
				for _, proposer := range up {
					cut := net.cutOf(proposer)
					require.NotZero(t, cut[0].Number, "the cut of %d reads nothing", proposer)
					for _, witness := range up {
						require.NoError(t, net.judge(witness, proposer, cut), "witness %d, of the cut of %d", witness, proposer)
					}
				}
			})
		})
	}
}

// Every lane goes through relays. A cut that waits for the laggards is level only if the others got its batches in time.
func TestLaggardsAreNotKeptAsRelays(t *testing.T) {
	t.Run("by leads", func(t *testing.T) { relayPastLaggards(t, genesis.Protocol3) })
	t.Run("with floors", func(t *testing.T) { relayPastLaggards(t, genesis.Protocol4) })
}

func relayPastLaggards(t *testing.T, protocol genesis.Protocol) {
	bubble.Test(t, func(t *testing.T) {
		everyone := []int{0, 1, 2, 3, 4, 5, 6}
		net := runLate(t, nil, map[int][]int{3: everyone, 4: everyone, 5: everyone, 6: everyone}, func(cfg *Config) {
			cfg.DirectRate, cfg.Genesis.Upgrade.Founding = 1, protocol
			cfg.Control.(*farMesh).drops = []mesh.Kind{mesh.KindMissed}
		})
		net.trade(lateBy)
		time.Sleep(100 * time.Millisecond)
		sealed := net.nodes[0].Choose(net.from, nil, lane.MaxBlockWork)[0]
		require.Equal(t, sealed, net.nodes[1].Choose(net.from, nil, lane.MaxBlockWork)[0])
	})
}

// Otherwise liars could have an honest validator witness a cut that leaves out its own traders' cancels.
func TestLateLanesOfLiarsAndOneMoreDoNotMakeAValidatorExcuseItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := runLate(t, nil, map[int][]int{0: {4, 5, 6}}, func(*Config) {})
		net.trade(2 * lateBy)
		stale := net.nodes[0].Choose(net.from, nil, lane.MaxBlockWork)
		net.trade(lane.LongestHiding.Duration())
		cut := net.nodes[0].Choose(net.from, nil, lane.MaxBlockWork)
		require.Less(t, net.nodes[1].Choose(net.from, nil, lane.MaxBlockWork)[0].Number, cut[0].Number+2, "it holds its own lane back")
		cut[0] = stale[0]
		require.ErrorIs(t, net.judge(0, 6, cut), ErrNotLevel)
	})
}

// The proposer's request for the next height ends a laggard's Read. It reads the cut again to save it, once the block has come.
func TestALaggardDatesACutByItsFirstRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := stepped(4)
		laggard := nodes[0]
		taker := lanetest.Origin{Self: lyingLane, Key: lanetest.Key("validator", lyingLane), Tip: block.Tip{Incarnation: 1}}
		late := taker.Next(1, lanetest.Orders(1, 1))
		pushNew(t, nodes[honestLane], lanetest.Cancels)
		laggard.verifyRound(1, roundWork)
		from, cut := make(block.Cut, len(nodes)), make(block.Cut, len(nodes))
		cut[lyingLane] = late.Tip()

		brief, cancel := context.WithTimeout(t.Context(), tooLong.Duration())
		defer cancel()
		_, err := laggard.Read(brief, from, cut, lyingLane)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		laggard.onBatch(lyingLane, lane.Direct, late.Raw)
		laggard.verifyRound(1, roundWork)
		_, err = laggard.Read(t.Context(), from, cut, laggard.cfg.Self)
		require.NoError(t, err)
		require.False(t, laggard.PassesAssured(from, cut, nil), "the cancel came just as the cut did")
	})
}

package engine

import (
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// useRota has the heights from that one on go by a rota. It knows of no reports, so everyone is ready.
func (w *network) useRota(from int64) {
	network := rota.Network{Validators: slices.Repeat(genesis.Validators{{Power: 1}}, len(w.configs)), Draw: w.rotation()}
	for i := range w.configs {
		w.configs[i].Rota = &RotaConfig{Network: network, From: from, Ledger: func() rota.Ledger { return rota.Ledger{} }}
	}
}

// checkProposers works out each height's order afresh, and requires that its block was made in some round up to the one
// that decided it.
func (w *network) checkProposers(validator int) {
	w.t.Helper()
	cfg, order := w.configs[validator].Rota, w.rotation()
	r := rota.First(cfg.Network, unit.Height(cfg.From))
	for height := 1; height <= w.apps[validator].height(); height++ {
		d, _ := w.apps[validator].block(height)
		var entitled []int
		for round := range d.Round + 1 {
			if cfg.covers(int64(height)) {
				entitled = append(entitled, r.Proposer(round))
			} else {
				entitled = append(entitled, order[(height-1+int(round))%len(order)])
			}
		}
		if !slices.Contains(entitled, d.Proposer) {
			w.t.Fatalf("validator %d made block %d, and not one of %v", d.Proposer, height, entitled)
		}
		if cfg.covers(int64(height)) {
			r = r.After(rota.Block{Height: unit.Height(height), Maker: d.Proposer, Time: unit.TimeOf(d.Time)})
		}
	}
}

func TestTheRotaTakesOverAtItsHeightAndOutlivesRestarts(t *testing.T) {
	const from = 7
	w := newNetwork(t, 4)
	w.useRota(from)
	for _, height := range []int{from - 2, from, from + 3, from + 10} {
		w.start(w.all()...)
		w.reach(height, w.all()...)
		for v, e := range w.engines {
			e.Stop()
			w.apps[v].durable -= v // so that each replays another number of blocks
		}
	}
	w.start(w.all()...)
	w.reach(from+15, w.all()...)
	w.checkProposers(3)
}

func TestAProposerThatHasFailedIsNotWaitedForAgain(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	live, idle := w.rotation()[:3], w.rotation()[3]
	for i := range w.configs {
		w.configs[i].Monitor = expecting(func(turn Turn) {
			if turn.Height > 4 && turn.Rota.Opener(0) == idle && turn.Rota.Strikes(live[0])+turn.Rota.Strikes(live[1])+turn.Rota.Strikes(live[2]) == 0 {
				t.Errorf("it opens height %d", turn.Height)
			}
		})
	}
	w.start(live...)
	w.reach(20, live...)
	w.checkProposers(live[0])
}

// declining is a validator that cannot witness.
type declining struct{ trusting }

func (declining) Declines() bool { return true }

func TestAValidatorThatCannotWitnessLeavesItsTurnUnlessManyHaveFailed(t *testing.T) {
	w := newNetwork(t, 4)
	w.useRota(1)
	for i := range w.configs {
		w.configs[i].ProposeTimeout, w.configs[i].Monitor = time.Hour, declining{}
	}
	w.start(w.all()...)
	w.reach(1, w.all()...)
	if d, _ := w.apps[0].block(1); d.Round < 4 {
		t.Errorf("the first block came in round %d", d.Round)
	}
}

func TestOnlyThoseWhoVoteForBlocksCountAsVoters(t *testing.T) {
	s := newSeenVotes(make([]types.Address, 4), signguard.PeerPowers{})
	prevote := func(height int64, hash string) *cmtproto.Vote {
		return &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, BlockID: cmtproto.BlockID{Hash: []byte(hash)}}
	}
	s.highest[1].noteVote(prevote(10, "block"))
	s.highest[2].noteVote(prevote(8, "block"))
	s.highest[2].noteVote(prevote(10, ""))
	s.highest[3].noteVote(prevote(7, "block"))
	if got := s.voters(0, 10); !slices.Equal(got, []bool{true, true, true, false}) {
		t.Errorf("before its own vote, the voters are %v", got)
	}
	s.noteSent(prevote(10, "block"))
	if got := s.voters(0, 10); !slices.Equal(got, []bool{true, true, false, false}) {
		t.Errorf("after a block that not all have voted for, the voters are %v", got)
	}
}

type turnWatcher struct {
	trusting
	expect func(Turn)
}

func expecting(expect func(Turn)) Monitor { return turnWatcher{expect: expect} }

func (w turnWatcher) Expect(turn Turn) { w.expect(turn) }

package engine

import (
	"errors"
	"net"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// signedHeader decodes d.Commit and checks that it proves d.
func signedHeader(t *testing.T, cfg Config, d Decided) *types.SignedHeader {
	t.Helper()
	var wire cmtproto.SignedHeader
	if err := wire.Unmarshal(d.Commit); err != nil {
		t.Fatal(err)
	}
	signed, err := types.SignedHeaderFromProto(&wire)
	if err != nil {
		t.Fatal(err)
	}
	genesis, _ := cfg.withDefaults().genesis()
	var validators []*types.Validator
	for _, v := range genesis.Validators {
		validators = append(validators, types.NewValidator(v.PubKey, v.Power))
	}
	err = errors.Join(signed.ValidateBasic(cfg.ChainID),
		types.NewValidatorSet(validators).VerifyCommit(cfg.ChainID, signed.Commit.BlockID, int64(d.Height), signed.Commit))
	if err != nil || string(signed.DataHash) != string(types.ToTxs(d.Txs).Hash()) {
		t.Fatalf("the commit does not prove block %d: %v", d.Height, err)
	}
	return signed
}

func TestEveryBlockComesWithItsProof(t *testing.T) {
	for name, n := range map[string]int{"alone": 1, "mesh": 4} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, n)
			w.start(w.all()...)
			w.reach(5, w.all()...)
			for height := 1; height <= 5; height++ {
				applied, _ := w.apps[0].block(height)
				signedHeader(t, w.configs[0], applied)
				applied.MissedVote = false // It tells of this validator's pace, and is not stored.
				if stored, err := w.engines[0].Block(uint64(height)); err != nil || !reflect.DeepEqual(stored, applied) {
					t.Errorf("Block(%d) = %+v, %v; want %+v", height, stored, err, applied)
				}
			}
			if _, err := w.engines[0].Block(1 << 40); !errors.Is(err, ErrNoBlock) {
				t.Errorf("Block of a future height: %v", err)
			}
		})
	}
}

func TestMayProposeKnowsTheNextProposerDuringApply(t *testing.T) {
	w := newNetwork(t, 4)
	var engine atomic.Pointer[Engine]
	allowed := make([][]int, 1000)
	for i := range w.configs {
		w.configs[i].Validators[2].Power = 2
	}
	w.apps[0].onApply = func(d Decided) error {
		for v := range 4 {
			if engine.Load().MayPropose(v, d.Height) || engine.Load().MayPropose(v, d.Height+2) {
				t.Errorf("validator %d may propose at a height that is not open", v)
			}
			if engine.Load().MayPropose(v, d.Height+1) {
				allowed[d.Height+1] = append(allowed[d.Height+1], v)
			}
		}
		return nil
	}
	w.start(0)
	engine.Store(w.engines[0])
	w.start(1, 2, 3)
	w.reach(12, 0)
	w.engines[0].Stop()
	checked := 0
	for height := 2; height <= 12; height++ {
		d, _ := w.apps[0].block(height)
		if signedHeader(t, w.configs[0], d).Commit.Round > 1 {
			continue
		}
		checked++
		if may := allowed[height]; len(may) > 2 || may[0] != d.Proposer && may[len(may)-1] != d.Proposer {
			t.Errorf("height %d was proposed by %d, but %v were allowed", height, d.Proposer, may)
		}
	}
	if checked == 0 {
		t.Error("no height was decided in its first two rounds")
	}
}

func TestRejectedBlockIsNotDecided(t *testing.T) {
	w := newNetwork(t, 1)
	checks := 0
	w.apps[0].onCheck = func(uint64) error {
		if checks++; checks == 1 {
			return errors.New("no")
		}
		return nil
	}
	w.start(0)
	w.reach(1, 0)
	if d, _ := w.apps[0].block(1); signedHeader(t, w.configs[0], d).Commit.Round == 0 {
		t.Error("the rejected block of round 0 was decided")
	}
}

func TestOversizedProposalBecomesEmpty(t *testing.T) {
	w := newNetwork(t, 1)
	w.configs[0].MaxBlockBytes, w.apps[0].blockBytes = 1000, 1000
	w.start(0)
	w.reach(1, 0)
	if d, _ := w.apps[0].block(1); len(d.Txs) != 0 {
		t.Errorf("got %d txs, want an empty block", len(d.Txs))
	}
}

func TestRestartReplaysWhatTheAppLost(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(w.all()...)
	w.reach(4, w.all()...)
	for i, e := range w.engines {
		e.Stop()
		w.apps[i].durable = min(i*2, w.apps[i].durable)
	}
	w.start(w.all()...)
	if got := w.apps[0].height(); got < 4 {
		t.Errorf("Start returned with the app at height %d", got)
	}
	w.reach(w.apps[0].height()+3, w.all()...)
}

// A node sets its data aside only if it can tell that the error is damage.
func TestAnErrorOfTheAppDuringAReplayKeepsItsIdentity(t *testing.T) {
	w := newNetwork(t, 1)
	w.start(0)
	w.reach(2, 0)
	w.engines[0].Stop()
	errOfTheApp := errors.New("the archive is damaged")
	w.apps[0].durable = 1
	w.apps[0].onApply = func(Decided) error { return errOfTheApp }
	if _, err := Start(w.configs[0], w.apps[0]); !errors.Is(err, errOfTheApp) {
		t.Errorf("Start returned %v, in which the app's error cannot be found", err)
	}
}

func TestLateValidatorSyncsAndThenVotes(t *testing.T) {
	w := newNetwork(t, 4)
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 500 * time.Millisecond
	}
	w.start(0, 1, 2)
	w.reach(8, 0, 1, 2)
	w.engines[2].Stop()
	w.start(3)
	if !w.engines[3].Syncing() {
		t.Error("a validator with no blocks is not syncing")
	}
	w.reach(w.apps[0].height()+3, 0, 1, 3)
	d, _ := w.apps[3].block(2)
	signedHeader(t, w.configs[3], d)
}

func TestStartRefuses(t *testing.T) {
	w := newNetwork(t, 1)
	good := w.configs[0]
	refuses := func(want string, app *chainApp, change func(*Config)) {
		t.Helper()
		cfg := good
		change(&cfg)
		if e, err := Start(cfg, app); err == nil {
			e.Stop()
			t.Errorf("started; want an error about %q", want)
		} else if !strings.Contains(err.Error(), want) {
			t.Errorf("got %q, want an error about %q", err, want)
		}
	}
	w.start(0)
	w.reach(2, 0)
	refuses("another validator using it", &chainApp{}, func(*Config) {})
	w.engines[0].Stop()

	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	refuses("address already in use", &chainApp{}, func(c *Config) { c.Listen = taken.Addr().String() })
	refuses("not among the validators", &chainApp{}, func(c *Config) { c.Key = testKey(9) })
	refuses("peer 7", &chainApp{}, func(c *Config) { c.Peers = []Peer{{Index: 7}} })
	refuses("repeated key", &chainApp{}, func(c *Config) { c.Validators = append(c.Validators, c.Validators[0]) })
	refuses("holds chain", &chainApp{}, func(c *Config) { c.ChainID = "other" })
	refuses("other validators", &chainApp{}, func(c *Config) { c.Validators = []Validator{{PubKey: c.Validators[0].PubKey, Power: 5}} })
	refuses("do not list each", &chainApp{}, func(c *Config) { c.Turns = []int{1} })
	refuses("AppHash", &chainApp{durable: 1, roots: [][32]byte{{1}}, blocks: []Decided{{}}}, func(*Config) {})
}

package comet

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
)

const (
	chainID  = "test"
	patience = 30 * time.Second
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", what)
		}
	}
}

// A journal is a list that several goroutines use.
type journal[T any] struct {
	mu    sync.Mutex
	items []T
}

func (j *journal[T]) add(item T) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.items = append(j.items, item)
}

// await returns the first item that matches, once there is one.
func (j *journal[T]) await(t *testing.T, what string, matches func(T) bool) (found T) {
	t.Helper()
	await(t, what, func() bool {
		for _, found = range j.all() {
			if matches(found) {
				return true
			}
		}
		return false
	})
	return found
}

func (j *journal[T]) all() []T {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.items[:len(j.items):len(j.items)]
}

func keyOf(validator int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, validator))
}

// firstStateOf gives the validators their turns in the order of their numbers.
func firstStateOf(t *testing.T, powers ...int64) sm.State {
	genesis := &types.GenesisDoc{ChainID: chainID, GenesisTime: time.Unix(1_700_000_000, 0).UTC()}
	places := map[string]int{}
	for v, power := range powers {
		key := keyOf(v).PubKey()
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: key, Power: power})
		places[string(key.Address())] = v
	}
	state, err := FirstState(genesis, func(address types.Address) int { return places[string(address)] })
	must(t, err)
	return state
}

// A node is CometBFT with no peers. The test plays the other validators, and no round ends unless it says so.
type node struct {
	t        *testing.T
	first    sm.State
	config   *cmtconfig.ConsensusConfig
	blockDB  dbm.DB
	blocks   *store.BlockStore
	states   sm.Store
	executor *sm.BlockExecutor
	state    *consensus.State
	reactor  *consensus.Reactor
	stop     func()

	wholeBlocks *WholeBlocks // nil unless the test has called startWhole

	// callback is told the name of each callback, from within it.
	callback  func(name string)
	timeouts  journal[Timeout]
	announced journal[p2p.Envelope]
	failures  journal[any]
	walLines  journal[string] // those that WALFailure has recognised
}

func newNode(t *testing.T, powers ...int64) *node {
	n := &node{t: t, first: firstStateOf(t, powers...), blockDB: dbm.NewMemDB(), callback: func(string) {}}
	n.config = cmtconfig.DefaultConsensusConfig()
	n.config.SetWalFile(filepath.Join(t.TempDir(), "wal", "wal"))
	n.config.TimeoutCommit = 0
	n.config.PeerGossipSleepDuration = time.Millisecond
	n.blocks = store.NewBlockStore(n.blockDB)
	n.states = sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
	must(t, n.states.Save(n.first))
	return n
}

// start runs the node as that validator, from whatever its stores hold.
func (n *node) start(validator int) {
	n.build(validator)
	n.replay()
}

// build does all but start consensus.
func (n *node) build(validator int) {
	t := n.t
	conns := proxy.NewAppConns(proxy.NewLocalClientCreator(app{node: n}), proxy.NopMetrics())
	must(t, conns.Start())
	t.Cleanup(func() { must(t, conns.Stop()) })
	state, err := n.states.Load()
	must(t, err)
	pool := sm.EmptyEvidencePool{}
	quiet := cmtlog.NewNopLogger()
	n.executor = sm.NewBlockExecutor(n.states, quiet, conns.Consensus(), &mempool.NopMempool{}, pool, n.blocks)
	n.state = consensus.NewState(n.config, state, n.executor, n.blocks, &mempool.NopMempool{}, pool)
	InterceptTimeouts(n.state, TimeoutHooks{Wanted: n.wanted, Idle: func() { n.callback("Idle") }})
	n.state.SetLogger(logger{quiet, n})
	n.state.SetPrivValidator(signer{types.NewMockPVWithParams(keyOf(validator), false, false), n})
	events, err := SilentEventBus()
	must(t, err)
	n.reactor = consensus.NewReactor(n.state, true)
	n.reactor.SetEventBus(events)
	n.reactor.SetSwitch(RedirectBroadcasts(emptySwitch{}, n.announced.add))
	must(t, n.reactor.Start())
}

// replay replays the log and starts consensus, in the way that the engine does.
func (n *node) replay() {
	reactor := n.reactor
	reactor.SwitchToConsensus(n.state.GetState(), false)
	n.stop = sync.OnceFunc(func() { must(n.t, reactor.Stop()) })
	n.t.Cleanup(n.stop)
}

// goroutineIn reports whether the stack of any goroutine names that function.
func goroutineIn(function string) bool {
	stacks := make([]byte, 1<<22)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(function))
}

func (n *node) wanted(timeout Timeout) {
	if timeout.Step == cstypes.RoundStepPropose {
		n.callback("Wanted")
	}
	if timeout.Step == cstypes.RoundStepNewHeight {
		timeout.Set(0)
	}
	n.timeouts.add(timeout)
}

// enter waits for a round to begin, and returns its propose timeout.
func (n *node) enter(height int64, round int32) Timeout {
	n.t.Helper()
	return n.timeouts.await(n.t, fmt.Sprintf("height %d, round %d", height, round), func(timeout Timeout) bool {
		return timeout.Height == height && timeout.Round == round && timeout.Step == cstypes.RoundStepPropose
	})
}

// counted reports whether CometBFT has logged and counted a validator's vote.
func (n *node) counted(validator int, kind cmtproto.SignedMsgType, round int32) bool {
	votes := n.state.GetRoundState().Votes
	set := votes.Prevotes(round)
	if kind == cmtproto.PrecommitType {
		set = votes.Precommits(round)
	}
	return set.GetByAddress(keyOf(validator).PubKey().Address()) != nil
}

func (n *node) nilPrevote(validator int, height int64, round int32) *types.Vote {
	address := keyOf(validator).PubKey().Address()
	index, _ := n.first.Validators.GetByAddress(address)
	vote := &types.Vote{
		Type: cmtproto.PrevoteType, Height: height, Round: round, Timestamp: time.Now(),
		ValidatorAddress: address, ValidatorIndex: index,
	}
	vote.Signature, _ = keyOf(validator).Sign(types.VoteSignBytes(chainID, vote.ToProto()))
	return vote
}

func (n *node) decided(height int64) Decided {
	block := n.blocks.LoadBlock(height)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	must(n.t, err)
	return Decided{Block: block, Parts: parts, Commit: n.blocks.LoadSeenCommit(height)}
}

// lopsided are powers at which validator 0 is a quorum alone, and has the first turns.
var lopsided = []int64{100, 1}

// chainOf returns a stopped node that has decided at least that many blocks.
func chainOf(t *testing.T, blocks int64) *node {
	n := newNode(t, lopsided...)
	n.start(0)
	n.enter(blocks+1, 0)
	n.stop()
	return n
}

type app struct {
	abci.BaseApplication
	node *node
}

var appRoot = []byte("root")

func (a app) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if a.node.wholeBlocks != nil {
		return &abci.ResponsePrepareProposal{}, nil
	}
	return &abci.ResponsePrepareProposal{Txs: [][]byte{[]byte("tx")}}, nil
}

func (a app) ProcessProposal(context.Context, *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.node.callback("ProcessProposal")
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: BlankResults(len(req.Txs)), AppHash: appRoot}, nil
}

type signer struct {
	types.MockPV
	node *node
}

func (s signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.node.callback("SignVote")
	return s.MockPV.SignVote(chainID, vote)
}

type logger struct {
	cmtlog.Logger
	node *node
}

func (l logger) With(...any) cmtlog.Logger { return l }

func (l logger) Error(msg string, keyvals ...any) {
	if panicked, failed := Failure(msg, keyvals); failed {
		l.node.failures.add(panicked)
	}
	if WALFailure(msg, keyvals) != nil {
		l.node.walLines.add(msg)
	}
}

// emptySwitch has no peers. The reactor panics if it uses a switch in any other way than to look one up.
type emptySwitch struct{ p2p.Switcher }

func (emptySwitch) Peers() p2p.IPeerSet { return p2p.NewPeerSet() }

package engine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Defaults for the fields of Config that may be left zero.
const (
	DefaultProposeTimeout = 3 * time.Second
	DefaultMaxBlockBytes  = 16 << 20
)

const (
	// framingBytes is the room in a block for the length prefixes of its txs.
	framingBytes = 64 << 10
	// blockBytesLimit keeps a block with all its overheads under CometBFT's 100 MiB.
	blockBytesLimit = 96 << 20
)

// A Validator is one seat. One that has retired, or is yet to be seated, has no power.
type Validator struct {
	PubKey ed25519.PublicKey
	Power  int64
	// NodeKey, if set, authenticates its connections in place of PubKey.
	NodeKey ed25519.PublicKey
}

func (v Validator) nodeKey() ed25519.PublicKey {
	if v.NodeKey == nil {
		return v.PubKey
	}
	return v.NodeKey
}

// A Peer is another validator and the host:port at which to reach its engine.
type Peer struct {
	Index   int
	Address string
}

// Config describes one validator's engine. ChainID, GenesisTime, Validators, Turns and
// MaxBlockBytes must be the same on every validator.
type Config struct {
	Dir         string // holds the blocks and the write-ahead log
	ChainID     string
	Upgrade     [32]byte // the hash of upgrade.json; peers that name another are refused
	GenesisTime time.Time
	Validators  []Validator        // the founders, in genesis order, which numbers them
	Key         ed25519.PrivateKey // authenticates connections
	Listen      string             // host:port

	// Charters, if set, has every change of seats that is known. That includes all in the blocks that the app has applied.
	// The engine then stops at a change, and needs a Succession to go on.
	Charters func() charter.History
	// Ancestry, if set, has the last word on the blocks that retired keys could have signed.
	Ancestry Ancestry
	// IsWitnessed, if set, reports whether seats have changed, and over a third of the newest validators have signed a header.
	IsWitnessed func(header *types.Header, signed []byte) bool
	// Lookout, if set, is that of the process's earlier engines.
	Lookout *Lookout
	// LastDecided, if set, returns the newest block in the proof of the seats, or 0.
	LastDecided func() (height unit.Height, hash []byte)
	contacts    *contacts

	// Record is the file that holds what the validator has signed (package signrecord). By default it is in Dir.
	Record string
	// SecondMark, if set, is a folder on another device, whose mark lets the record be trusted after a reboot.
	SecondMark string

	// Turns lists every validator once, in the order in which those of equal power propose
	// at heights that have no rota.
	Turns []int
	// Rota, if set, takes over from Turns at some height.
	Rota *RotaConfig

	// Votes and proposals are signed by Remote if it is set, else with
	// ConsensusKey, else with Key.
	Remote       RemoteSigner
	ConsensusKey ed25519.PrivateKey

	// Peers lists every other validator, and any other seats that may fetch blocks. Of each pair, the one with the lower index dials.
	Peers []Peer

	// ProposeTimeout is the timeout of round 0 at a height that has no rota, and otherwise its limit.
	// It must cover App.Propose and the block's journey. Later rounds are allowed more.
	ProposeTimeout time.Duration
	// Pace is how many blocks come in the 250 ms of a usual one; 0 means 1.
	Pace int
	// MaxBlockBytes bounds the total size of a block's txs.
	MaxBlockBytes int64
	// KeepBlocks is how many of the newest blocks to keep; 0 keeps all.
	KeepBlocks uint64
	// Gathered, if it is set, takes the place of KeepBlocks. It is the height up to which the app has its own copy of every block.
	Gathered func() uint64
	Logger   *slog.Logger

	// LostChain says that this validator once held blocks and has lost them. It
	// then never signs at the first height, so that no number of such validators
	// can begin the chain anew.
	LostChain bool
	// LacksPast, if set, reports that the validator is still fetching the past that it is to keep. It then votes only
	// if the chain has stalled without it. It must not block.
	LacksPast func() bool
	// Timelines, if set, reports whether a restart at a height begins a timeline. It is asked of no height beyond the one
	// after the app's last block, must give the same answer on every validator, and must not block.
	Timelines func(height int64) bool

	// ProveLast, if set, returns the Commit of the app's last block and the number of its txs, having checked that the
	// block gives the app's root. It is called only if the engine's stores lack that block; see restore.go.
	ProveLast func() (commit []byte, txs int, err error)
	// LacksBlocks must be set with ProveLast. It is called before the engine goes on from that block. The stores may
	// then lack any earlier block: the newest, those that they once jumped over, and those that damage has taken.
	LacksBlocks func() error

	// Absent, if set, reports that a validator is known to be down, so that its
	// turn to propose is not waited for. A wrong answer costs only time. It is
	// called from several goroutines and must not block.
	Absent func(validator int) bool
	// Shunned, if set, is like Absent, for a caught liar whose turn would cost more time than there is to spare.
	Shunned func(validator int) bool
	// Monitor, if set, hears of turns and lies, and can stop the clock of a round.
	Monitor Monitor
	// Recall, if set, returns the transaction with that SHA-256 hash if the app has
	// it or comes to have it before ctx ends, and else nil. See sketch.
	Recall func(ctx context.Context, hash [32]byte) []byte
	// HashOf, if set, returns the SHA-256 hash of a transaction, which the app may know already. Any goroutine may call it.
	HashOf func(tx []byte) [32]byte
	// sketchPatience, if set by a test, stands in for the constant of that name.
	sketchPatience time.Duration
	// Backs, if set, reports whether the app needs no other validator's word for a block, or comes to need none
	// before ctx ends. It is called from several goroutines, also with a ctx that has ended. See backing.go.
	Backs func(ctx context.Context, txs [][]byte) bool
	// Saves, if set, is like Backs, but reports whether the data that a block names is safe on disk.
	// TwoHonest is the power whose prevotes show that instead, while the founders sit. See saved.go.
	Saves     func(ctx context.Context, txs [][]byte) bool
	TwoHonest int64
	// Fair, if set, is like Backs, but reports whether a block keeps the promises that this validator has made.
	// Waiver gives the power whose prevotes show that instead, among the validators of a height. See fairness.go.
	Fair   func(ctx context.Context, offer Offer) bool
	Waiver func(height uint64) int64
	// Untimely, if set, reports that a block is dated too far from this validator's clock. It is called from
	// several goroutines and must not block. See backing.go.
	Untimely func(txs [][]byte) bool
	// CheckForm, if set, returns an error for txs that no honest validator would propose in any state. It is given
	// the blocks of failed rounds, and may be called while the App is.
	CheckForm func(txs [][]byte) error
	// Tap, if set, stands between consensus and the peers.
	Tap Tap
}

// A Tap wraps the reactor that sends and receives votes and blocks. It is for test rigs.
type Tap func(p2p.Reactor) p2p.Reactor

func (c Config) withDefaults() Config {
	if c.Record == "" {
		c.Record = filepath.Join(c.Dir, signrecord.FileName)
	}
	if c.ProposeTimeout == 0 {
		c.ProposeTimeout = DefaultProposeTimeout
	}
	if c.MaxBlockBytes == 0 {
		c.MaxBlockBytes = DefaultMaxBlockBytes
	}
	if c.ConsensusKey == nil {
		c.ConsensusKey = c.Key
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Monitor == nil {
		c.Monitor = trusting{}
	}
	if c.HashOf == nil {
		c.HashOf = sha256.Sum256
	}
	if c.Backs == nil {
		c.Backs = func(context.Context, [][]byte) bool { return true }
	}
	if c.Saves == nil {
		c.Saves = func(context.Context, [][]byte) bool { return true }
	}
	if c.Fair == nil {
		c.Fair = func(context.Context, Offer) bool { return true }
		c.Waiver = func(uint64) int64 { return 0 }
	}
	if c.Untimely == nil {
		c.Untimely = func([][]byte) bool { return false }
	}
	if c.CheckForm == nil {
		c.CheckForm = func([][]byte) error { return nil }
	}
	if c.Lookout == nil {
		c.Lookout = new(Lookout)
	}
	if c.Timelines == nil {
		c.Timelines = func(int64) bool { return false }
	}
	if c.Shunned == nil {
		c.Shunned = func(int) bool { return false }
	}
	if c.Absent == nil {
		c.Absent = func(int) bool { return false }
	}
	return c
}

// check validates c and returns the index of the validator that owns c.Key.
func (c Config) check() (self int, err error) {
	switch {
	case c.Dir == "":
		return 0, errors.New("no data folder")
	case c.GenesisTime.IsZero():
		return 0, errors.New("no genesis time")
	case len(c.Key) != ed25519.PrivateKeySize:
		return 0, errors.New("the key is not an ed25519 private key")
	case c.ProposeTimeout < 0:
		return 0, fmt.Errorf("propose timeout %v is negative", c.ProposeTimeout)
	case c.MaxBlockBytes < 0 || c.MaxBlockBytes > blockBytesLimit:
		return 0, fmt.Errorf("block size %d is outside 1 to %d bytes", c.MaxBlockBytes, blockBytesLimit)
	}
	if err := checkValidators(c.Validators); err != nil {
		return 0, err
	}
	if err := checkTurns(c.Turns, len(c.Validators)); err != nil {
		return 0, err
	}
	public := c.Key.Public().(ed25519.PublicKey)
	seats := c.seating().at(1)
	self = slices.IndexFunc(seats, func(v Validator) bool { return bytes.Equal(v.nodeKey(), public) })
	if self < 0 {
		return 0, fmt.Errorf("key %x is not among the validators", public)
	}
	if c.Remote == nil && !seats[self].PubKey.Equal(c.ConsensusKey.Public()) {
		return 0, fmt.Errorf("there is neither a remote signer nor the consensus key of validator %d", self)
	}
	listed := map[int]bool{self: true}
	for _, p := range c.Peers {
		if p.Index < 0 || p.Index >= len(seats) || listed[p.Index] {
			return 0, fmt.Errorf("peer %d is unknown, repeated or this validator itself", p.Index)
		}
		listed[p.Index] = true
	}
	if c.Charters == nil && len(listed) != len(c.Validators) {
		return 0, fmt.Errorf("%d of the %d other validators are listed as peers", len(c.Peers), len(c.Validators)-1)
	}
	return self, nil
}

func checkValidators(validators []Validator) error {
	seen := map[string]bool{}
	var total int64
	for i, v := range validators {
		switch {
		case len(v.PubKey) != ed25519.PublicKeySize || seen[string(v.PubKey)]:
			return fmt.Errorf("validator %d has a malformed or repeated key", i)
		case v.Power <= 0 || v.Power > types.MaxTotalVotingPower-total:
			return fmt.Errorf("validator %d has a voting power of %d, which is out of range", i, v.Power)
		}
		seen[string(v.PubKey)] = true
		total += v.Power
	}
	return nil
}

func checkTurns(turns []int, validators int) error {
	for v := range validators {
		if len(turns) != validators || !slices.Contains(turns, v) {
			return fmt.Errorf("the turns %v do not list each of %d validators once", turns, validators)
		}
	}
	return nil
}

func (c Config) peerPowers(self int) signguard.PeerPowers {
	powers := make([]int64, c.ownContacts().room)
	for i, v := range c.Validators {
		powers[i] = v.Power
	}
	return signguard.NewPeerPowers(powers, self)
}

// wireBlockBytes is the size limit of a whole block, as CometBFT counts it. Every header commits to it, so it goes by the founders.
func (c Config) wireBlockBytes() int64 {
	founders := len(c.Validators)
	if c.Charters != nil {
		founders = len(c.Charters().Terms(charter.OfGenesis).Validators)
	}
	return c.MaxBlockBytes + framingBytes + intake.MaxEvidenceBytes +
		types.MaxOverheadForBlock + types.MaxHeaderBytes + types.MaxCommitBytes(founders)
}

func (c Config) genesis() (*types.GenesisDoc, error) {
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes = c.wireBlockBytes()
	params.Evidence.MaxBytes = intake.MaxEvidenceBytes
	// CometBFT never deletes the header and commit of a block that it pruned while evidence might name it.
	// Package intake checks evidence without them, by a limit of its own.
	params.Evidence.MaxAgeNumBlocks = 1
	params.Evidence.MaxAgeDuration = time.Nanosecond
	doc := &types.GenesisDoc{ChainID: c.ChainID, GenesisTime: c.GenesisTime.UTC(), ConsensusParams: params}
	for _, v := range c.Validators {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: cmted25519.PubKey(v.PubKey), Power: v.Power})
	}
	return doc, doc.ValidateAndComplete()
}

// firstState is CometBFT's state before any block, with the proposers in the order of Turns.
func (c Config) firstState(genesis *types.GenesisDoc) (sm.State, error) {
	roster := newRoster(c.Validators)
	return comet.FirstState(genesis, func(address types.Address) int {
		return slices.Index(c.Turns, roster.index(address))
	})
}

func (c Config) consensus() *cmtconfig.ConsensusConfig {
	cfg := cmtconfig.DefaultConsensusConfig()
	cfg.RootDir, cfg.WalPath = c.Dir, "wal/wal"
	cfg.TimeoutPropose, cfg.TimeoutProposeDelta = c.ProposeTimeout, 250*time.Millisecond
	cfg.TimeoutPrevote, cfg.TimeoutPrevoteDelta = 300*time.Millisecond, 100*time.Millisecond
	cfg.TimeoutPrecommit, cfg.TimeoutPrecommitDelta = 100*time.Millisecond, 50*time.Millisecond
	cfg.TimeoutCommit = 0 // App.Propose sets the pace
	cfg.PeerGossipSleepDuration = 20 * time.Millisecond
	cfg.PeerQueryMaj23SleepDuration = 500 * time.Millisecond
	return cfg
}

// A roster finds a validator's index from its CometBFT address.
type roster map[string]int

func newRoster(validators []Validator) roster {
	r := make(roster, len(validators))
	for i, v := range validators {
		if v.Power > 0 {
			r[string(cmted25519.PubKey(v.PubKey).Address())] = i
		}
	}
	return r
}

func (r roster) index(address types.Address) int { return r[string(address)] }

package main

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// longestHidden is how long after all honest validators took a cancel an order may be signed that still
	// fills its quote. That needs no receipt, and leaves time for the journey; received.go has the rule for receipts.
	longestHidden = 2500 * time.Millisecond
	// mostPostdated is how far ahead of the true time a committed cut may be.
	mostPostdated = 5 * time.Second
	// formsChecked is how many honest messages of each kind are held against the adversary's idea of them.
	formsChecked = 100
)

// A judge sees all that honest validators commit and sign, and ends the run at the first broken promise.
// Its Checker has the rules of the chain and of trading. The judge adds those of consensus, and those that depend on
// which faults the seed has had.
type judge struct {
	*world
	*checker.Checker
	blockIDs   []cmtproto.BlockID // by height, as the first honest validator to reach it found them
	extending  sync.Mutex         // the ledger checks a block on several goroutines, so others run meanwhile
	signatures map[signingStep]cmtproto.BlockID
	cancelled  map[unit.ID]heldCancel // by quote
	receipts   map[unit.ID][]receipt  // by quote
	checked    map[*forge.Kind]int
	locks      map[*machine]lock

	sentCancels map[unit.ID]*sentCancel // by quote
	twaps       []unit.ID               // the sniper's

	lastBlock   time.Time
	lastCut     time.Time
	cutsBy      map[*machine]int // how many blocks with a cut each has made
	lastOpen    time.Time        // when the last block came in which an order could fill
	lastBeyondF time.Time        // when more than f were last faulty
	lastUnwell  time.Time        // when an honest validator was last down, stalled or starting
	mayReset    bool             // so many saved books may have been lost that a block may declare the book empty
	lostBeyondF bool             // more than f validators may have lost their data
	mayHalt     bool             // a block on which validators are locked may have been lost, or the batches of one are held up

	// See rollback.go. opened is the height of the last opening block, and kept that of the last backup that was restored.
	newestHeader    *cmtproto.SignedHeader
	mayHideRollback *types.Header // the highest block that was given up, until a header has shown that
	opened, kept    unit.Height
	hasHadOperators bool

	mostTurnsLost int // by honest validators in one height

	usualStart *process // a restart from before the first lie
}

// A signingStep is something that a validator may sign only once.
type signingStep struct {
	signer *machine
	height int64
	round  int32
	step   cmtproto.SignedMsgType
}

func newJudge(w *world) *judge {
	log := checker.Log{Note: w.note, Count: w.count, Fail: w.fail}
	return &judge{
		world: w, Checker: checker.New(w.genesis, log), blockIDs: make([]cmtproto.BlockID, 1), lastBlock: time.Now(),
		cutsBy: map[*machine]int{}, signatures: map[signingStep]cmtproto.BlockID{}, cancelled: map[unit.ID]heldCancel{},
		checked: map[*forge.Kind]int{}, locks: map[*machine]lock{}, receipts: map[unit.ID][]receipt{},
		sentCancels: map[unit.ID]*sentCancel{},
	}
}

// judgedApp shows the judge each block that an honest validator applies.
type judgedApp struct {
	engine.App
	process *process
}

func (a judgedApp) Apply(d engine.Decided) ([32]byte, error) {
	root, err := a.App.Apply(d)
	if err == nil && a.process.alive() {
		a.process.judge.applied(a.process, d, root)
	}
	return root, err
}

func (j *judge) applied(p *process, d engine.Decided, root unit.Hash) {
	defer useClock(nil)() // The judge goes by the true time.
	j.extending.Lock()
	defer j.extending.Unlock()
	var header cmtproto.SignedHeader
	if err := header.Unmarshal(d.Commit); err != nil {
		j.fail("%v's commit of block %d: %v", p, d.Height, err)
	}
	height, id := unit.Height(d.Height), header.Commit.BlockID
	fmt.Fprintln(j.trace, p, j.age(), id.Hash)
	if height > j.Height()+1 {
		j.fail("%v applied block %d, but no honest validator has applied block %d", p, height, height-1)
	}
	if height > j.Height() {
		j.checkTimeline(&header)
		j.extend(d, id)
	}
	if first := j.blockIDs[height]; !sameBlock(first, id) {
		j.fail("FORK: %v committed %.4X at height %d, in place of %.4X", p, id.Hash, height, first.Hash)
	}
	j.CheckLedger(p.id, height, root)
}

func sameBlock(a, b cmtproto.BlockID) bool {
	return bytes.Equal(a.Hash, b.Hash) && bytes.Equal(a.PartSetHeader.Hash, b.PartSetHeader.Hash)
}

// extend checks a new block.
func (j *judge) extend(d engine.Decided, id cmtproto.BlockID) {
	j.note("round %d decides height %d", d.Round, d.Height)
	j.noteLostTurns(d.Height, d.Round)
	b := j.Commit(d.Txs, unit.Validator(d.Proposer))
	j.blockIDs = append(j.blockIDs, id)
	j.lastBlock = time.Now()
	if b.Contents == nil {
		return
	}
	header := &b.Contents.Header
	if header.Reset && !j.mayReset {
		j.fail("block %d resets the book, though f+1 honest validators were never without theirs", header.Height)
	}
	if ahead := time.Until(header.Time.Clock()); ahead > mostPostdated {
		j.fail("block %d is dated %v ahead, though a third of the clocks are right", header.Height, ahead)
	}
	for _, fill := range b.Fills {
		j.checkReceivedCancels(header, fill)
		j.checkHaltsCancels(header.Height, fill)
		j.checkHiddenCancels(header.Height, fill)
	}
	j.lastCut = j.lastBlock
	j.cutsBy[j.machines[d.Proposer]]++
	if b.IsOpen() {
		j.lastOpen = j.lastBlock
	}
}

// checkHiddenCancels checks that a fill does not take a quote whose cancel the liars have hidden.
func (j *judge) checkHiddenCancels(height unit.Height, fill block.Fill) {
	held, cancelled := j.cancelled[fill.Maker.Order]
	if !cancelled {
		return
	}
	// A validator that was away has the cancel only from when it came back.
	hidden := fill.Taker.Order.Time().Clock().Sub(latest(held.since, j.lastUnwell))
	if hidden > longestHidden {
		j.fail("block %d fills a quote with an order signed %v after every honest validator held its cancel",
			height, hidden)
	}
	j.count("fills of quotes whose cancel was on its way")
}

// A heldCancel has been taken by every honest validator.
type heldCancel struct {
	since  time.Time
	takers []*process
}

// crashed is told of each crash. A cancel that no block has committed is only in memory, so it may be lost once all
// that took it have crashed.
func (j *judge) crashed() {
	maps.DeleteFunc(j.cancelled, func(_ unit.ID, c heldCancel) bool { return !slices.ContainsFunc(c.takers, (*process).alive) })
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// trueMessages names the count of each kind that honest validators send, which shows what the seeds never reach.
var trueMessages = func() map[*forge.Kind]string {
	names := map[*forge.Kind]string{}
	for _, kind := range forge.Kinds {
		names[kind] = "true messages: " + kind.Name
	}
	return names
}()

// sent sees a message that an honest validator sends.
func (j *judge) sent(from *machine, m forge.Message) {
	j.counts[trueMessages[m.Kind]]++
	// A relayed batch may be a liar's, whose contents have no form.
	if j.checked[m.Kind] < formsChecked && m.Kind != forge.Relay && m.Kind != forge.Forward {
		j.checked[m.Kind]++
		if err := m.CheckForm(); err != nil {
			j.fail("%v", err)
		}
	}
	public := from.key.Public().(ed25519.PublicKey)
	if vote := m.Vote(); vote != nil && bytes.Equal(vote.ValidatorAddress, cmted25519.PubKey(public).Address()) {
		j.signed(signingStep{from, vote.Height, vote.Round, vote.Type}, vote.BlockID)
		j.followLock(from, vote)
	}
	if p := m.Proposal(); p != nil {
		step := signingStep{from, p.Height, p.Round, cmtproto.ProposalType}
		known, seen := j.signatures[step]
		isNews := !seen || !sameBlock(known, p.BlockID)
		if isNews && ed25519.Verify(public, types.ProposalSignBytes(j.genesis.ChainID, p), p.Signature) {
			j.signed(step, p.BlockID)
		}
	}
}

func (j *judge) signed(step signingStep, id cmtproto.BlockID) {
	before, seen := j.signatures[step]
	j.signatures[step] = id
	if !seen || sameBlock(before, id) {
		return
	}
	vote := &cmtproto.Vote{Type: step.step, Height: step.height, Round: step.round}
	wasKept := step.step != cmtproto.ProposalType && step.signer.peerHasKept(signrecord.VoteStep(vote))
	if wasKept || !step.signer.mayHaveForgotten(step.height) {
		j.fail("%v signed twice: a %v at height %d, round %d", step.signer, step.step, step.height, step.round)
	}
	j.count("second signatures excused by a lost disk")
}

// logged sees a line of a validator's log. A validator logs an error when it survives a panic, or sets its log or
// its data aside. No disk here is ever damaged, so a message must have made it do that.
func (j *judge) logged(p *process, line string) {
	isPlanted := p.isDamaged && strings.Contains(line, "the data is damaged")
	if !p.liar && !isPlanted && strings.HasPrefix(line, "level=ERROR") {
		j.fail("%v logged an error: %.300s", p, strings.TrimSpace(line))
	}
}

// watchProgress requires blocks, cuts in them, and that orders can fill, whenever at most f validators are faulty.
func (j *judge) watchProgress() {
	for ; ; time.Sleep(50 * time.Millisecond) {
		now := time.Now()
		unwell := j.those(func(m *machine) bool {
			return !m.liar && m.power > 0 && (!m.isBack() || now.Before(m.process.host.StalledUntil) || m.ahead != 0)
		})
		if len(unwell) > 0 {
			j.lastUnwell = now
		}
		faulty := slices.DeleteFunc(unwell, (*machine).isOverdue)
		if powerOf(faulty)+powerOf(j.liars()) > j.f() || j.mayHalt {
			j.lastBeyondF = now
		}
		if now.Sub(latest(j.lastBlock, j.lastBeyondF)) > checker.LongestStall {
			j.fail("live: no block has followed block %d for %v", j.Height(), checker.LongestStall)
		}
		if now.Sub(latest(j.lastCut, j.lastBeyondF)) > checker.LongestStall {
			j.fail("trading: no block has had a cut for %v", checker.LongestStall)
		}
		if now.Sub(latest(j.lastOpen, j.lastBeyondF)) > checker.LongestStall {
			j.fail("trading: no order could fill for %v", checker.LongestStall)
		}
	}
}

// isOverdue reports whether a validator has had its time to start, on its own disk and with nothing else wrong.
// It then no longer counts as faulty, or else a stall that kept it from starting would excuse itself.
func (m *machine) isOverdue() bool {
	p := m.process
	return p != nil && !m.amnesiac && m.ahead == 0 && time.Since(latest(p.startedAt, p.host.StalledUntil)) > restartWithin
}

// compareBooks requires the honest validators' books to be equal, and the outcomes that they have to be true.
func (j *judge) compareBooks() {
	books := make([]*replica.Replica, len(j.machines))
	for _, m := range j.honest() {
		books[m.id] = m.running().Replica
	}
	j.CompareBooks(books, j.Height()+2, checker.LongestStall)
	for _, m := range j.honest() {
		j.checkKeptOutcomes(m)
	}
}

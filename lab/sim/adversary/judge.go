package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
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
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// longestGap is how long the chain may go without a block in which an order can fill, while at most f are faulty.
	longestGap = 15 * time.Second
	// longestHidden is how long after all honest validators took a cancel an order may be signed that still
	// fills its quote. The promise is 1.25 s by a witness's arrival times, and the rest is for the journey.
	longestHidden = 2500 * time.Millisecond
	// mostPostdated is how far ahead of the true time a committed cut may be.
	mostPostdated = 5 * time.Second
	// formsChecked is how many honest messages of each kind are held against the adversary's idea of them.
	formsChecked = 100
)

// A judge sees all that honest validators commit and sign, and ends the run at the first broken promise.
type judge struct {
	*world
	chain      []committed // by height, from genesis
	extending  sync.Mutex  // the ledger checks a block on several goroutines, so others run meanwhile
	signatures map[signingStep]cmtproto.BlockID
	cancelled  map[unit.ID]heldCancel // by quote
	receipts   map[unit.ID][]receipt  // by quote
	longGaps   []longGap
	checked    map[*forge.Kind]int
	locks      map[*machine]lock

	lastCut     time.Time
	lastCutBy   int       // the validator that made it
	lastOpen    time.Time // when the last block came in which an order could fill
	lastBeyondF time.Time // when more than f were last faulty
	lastUnwell  time.Time // when an honest validator was last down, stalled or starting
	mayReset    bool      // so many saved books may have been lost that a block may declare the book empty
	lostBeyondF bool      // more than f validators may have lost their data
	mayHalt     bool      // a block on which validators are locked may have been lost, or the batches of one are held up

	usualStart *process // a restart from before the first lie
}

// committed is what the first honest validator to reach a height found there.
type committed struct {
	id    cmtproto.BlockID
	at    time.Time
	state *ledger.State
	open  bool // an order could fill in the block
	fills int
}

// A signingStep is something that a validator may sign only once.
type signingStep struct {
	signer *machine
	height int64
	round  int32
	step   cmtproto.SignedMsgType
}

func newJudge(w *world) *judge {
	return &judge{
		world: w, chain: []committed{{at: time.Now(), state: ledger.New(w.genesis)}},
		signatures: map[signingStep]cmtproto.BlockID{}, cancelled: map[unit.ID]heldCancel{},
		checked: map[*forge.Kind]int{}, locks: map[*machine]lock{}, receipts: map[unit.ID][]receipt{},
	}
}

func (j *judge) height() unit.Height { return unit.Height(len(j.chain) - 1) }

func (j *judge) top() committed { return j.chain[j.height()] }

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
	if height > j.height()+1 {
		j.fail("%v applied block %d, but no honest validator has applied block %d", p, height, height-1)
	}
	if height > j.height() {
		j.extend(d, id)
	}
	truth := j.chain[height]
	if !sameBlock(truth.id, id) {
		j.fail("FORK: %v committed %.4X at height %d, in place of %.4X", p, id.Hash, height, truth.id.Hash)
	}
	if root != truth.state.Root() {
		j.fail("%v's ledger at height %d is %v, not %v", p, height, root, truth.state.Root())
	}
}

func sameBlock(a, b cmtproto.BlockID) bool {
	return bytes.Equal(a.Hash, b.Hash) && bytes.Equal(a.PartSetHeader.Hash, b.PartSetHeader.Hash)
}

// extend checks a new block on a ledger of the judge's own.
func (j *judge) extend(d engine.Decided, id cmtproto.BlockID) {
	height := unit.Height(d.Height)
	next := committed{id: id, at: time.Now(), state: j.chain[height-1].state}
	b, err := block.Decode(d.Txs)
	if err != nil {
		j.fail("committed block %d: %v", height, err)
	}
	if b == nil {
		j.note("block %d, of round %d, is empty", height, d.Round)
		j.count("blocks, empty")
		j.chain = append(j.chain, next)
		return
	}
	result, err := next.state.Check(height, b)
	if err != nil {
		j.fail("committed block %d: %v", height, err)
	}
	if b.Header.Reset && !j.mayReset {
		j.fail("block %d resets the book, though f+1 honest validators were never without theirs", height)
	}
	if ahead := time.Until(b.Header.Time.Clock()); ahead > mostPostdated {
		j.fail("block %d is dated %v ahead, though a third of the clocks are right", height, ahead)
	}
	j.checkKind(b, next.state.Time(), result.Fills)
	for _, fill := range result.Fills {
		j.checkHaltsCancels(height, fill)
		j.filled(height, fill)
	}
	j.note("block %d, of round %d by v%d: %d fills", height, d.Round, d.Proposer, len(result.Fills))
	j.count("blocks")
	if b.Certificate.LeftToVoters(&b.Header) {
		j.count("blocks with no certificate")
	}
	j.counts["fills"] += len(result.Fills)
	next.state = result.State
	next.open = !b.Header.CancelOnly && !b.Header.Reset
	next.fills = len(result.Fills)
	j.chain = append(j.chain, next)
	j.lastCut = time.Now()
	j.lastCutBy = d.Proposer
	if next.open {
		j.lastOpen = j.lastCut
	}
}

// filled checks that a fill does not take a quote whose cancel the liars have hidden.
func (j *judge) filled(height unit.Height, fill block.Fill) {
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
	if !p.liar && strings.HasPrefix(line, "level=ERROR") {
		j.fail("%v logged an error: %.300s", p, strings.TrimSpace(line))
	}
}

// watchProgress requires blocks, cuts in them, and that orders can fill, whenever at most f validators are faulty.
func (j *judge) watchProgress() {
	for ; ; time.Sleep(50 * time.Millisecond) {
		now := time.Now()
		unwell := j.those(func(m *machine) bool {
			return !m.liar && (!m.isBack() || now.Before(m.process.host.StalledUntil) || m.ahead != 0)
		})
		if len(unwell) > 0 {
			j.lastUnwell = now
		}
		faulty := slices.DeleteFunc(unwell, (*machine).isOverdue)
		if powerOf(faulty)+powerOf(j.liars()) > j.f() || j.mayHalt {
			j.lastBeyondF = now
		}
		if now.Sub(latest(j.chain[j.height()].at, j.lastBeyondF)) > longestGap {
			j.fail("live: no block has followed block %d for %v", j.height(), longestGap)
		}
		if now.Sub(latest(j.lastCut, j.lastBeyondF)) > longestGap {
			j.fail("trading: no block has had a cut for %v", longestGap)
		}
		if now.Sub(latest(j.lastOpen, j.lastBeyondF)) > longestGap {
			j.fail("trading: no order could fill for %v", longestGap)
		}
	}
}

// isOverdue reports whether a validator has had its time to start, on its own disk and with nothing else wrong.
// It then no longer counts as faulty, or else a stall that kept it from starting would excuse itself.
func (m *machine) isOverdue() bool {
	p := m.process
	return p != nil && !m.amnesiac && m.ahead == 0 && time.Since(latest(p.startedAt, p.host.StalledUntil)) > restartWithin
}

// compareBooks requires the honest validators' books to be equal, byte for byte.
func (j *judge) compareBooks() {
	height := j.height() + 2
	books := map[string][]*machine{}
	var writing sync.WaitGroup
	for _, m := range j.honest() {
		writing.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), longestGap)
			defer cancel()
			hash := sha256.New()
			if err := m.running().Replica.WriteCheckpoint(ctx, height, hash); err != nil {
				j.fail("%v's book of height %d: %v", m, height, err)
			}
			sum := fmt.Sprintf("%.8x", hash.Sum(nil))
			books[sum] = append(books[sum], m)
		})
	}
	writing.Wait()
	if len(books) != 1 {
		j.fail("books differ at height %d: %v", height, books)
	}
}

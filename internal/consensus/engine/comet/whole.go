package comet

import (
	"context"
	"crypto/sha256"
	"reflect"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/consensus"
	cmtsync "github.com/cometbft/cometbft/libs/sync"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

// WholeBlocks gives CometBFT each block already decoded. Given the parts, it would prove, join, decode and hash them,
// even those of a block that it has just made, on the goroutine that votes.
//
// CometBFT logs each message just before it handles it. So WholeBlocks stands in for the log, and when a part's turn
// comes it does what CometBFT would have done with all of them: it logs them, completes the round's set, sets the
// block, and lets CometBFT take its next step. The part itself is then ignored. A replay of the log takes the usual way.
type WholeBlocks struct {
	consensus.WAL
	state *consensus.State
	own   whole // the last that this validator has proposed; belongs to the consensus goroutine

	mu     sync.Mutex
	queued []whole // one for each part in CometBFT's queue of peers' messages
}

type whole struct {
	block *types.Block
	parts *types.PartSet
}

// TakeWholeBlocks must be called before consensus starts, and so must UseLog.
//
// The app must answer PrepareProposal with no transactions, which CometBFT would hash and copy. prepared is then asked
// for them, and hashOf for their SHA-256. While the proposal is signed, its block is the round's ValidBlock.
func TakeWholeBlocks(state *consensus.State, prepared func() [][]byte, hashOf func(tx []byte) [sha256.Size]byte) *WholeBlocks {
	w := &WholeBlocks{state: state}
	decide := private[func(int64, int32)](state, "decideProposal")
	propose := *decide
	*decide = func(height int64, round int32) {
		if state.ValidBlock == nil {
			made, err := makeBlock(state, prepared, hashOf)
			if err != nil {
				state.Logger.Error("unable to create proposal block", "error", err)
				return
			}
			state.ValidBlock, state.ValidBlockParts = made.block, made.parts
			defer func() { state.ValidBlock, state.ValidBlockParts = nil, nil }()
		}
		w.own = whole{state.ValidBlock, state.ValidBlockParts}
		propose(height, round)
	}
	return w
}

func makeBlock(state *consensus.State, prepared func() [][]byte, hashOf func(tx []byte) [sha256.Size]byte) (whole, error) {
	block, err := createProposalBlock(state, context.Background())
	if err != nil {
		return whole{}, err
	}
	SetTxs(block, prepared(), hashOf)
	encoded, err := Encode(block)
	return whole{block, Split(encoded...)}, err
}

// UseLog gives a consensus that has not started a log that has. CometBFT then opens none of its own, and stops this one.
func (w *WholeBlocks) UseLog(log consensus.WAL) {
	w.WAL = log
	*logOf(w.state) = w
}

// Queue gives CometBFT a block, which it takes if it is collecting those parts when their turn comes. The parts must be
// complete, within the limit of size, and decode to the block.
func (w *WholeBlocks) Queue(block *types.Block, parts *types.PartSet) {
	w.mu.Lock()
	w.queued = append(w.queued, whole{block, parts})
	w.mu.Unlock()
	_ = w.state.AddProposalBlockPart(block.Height, 0, parts.GetPart(0), somePeer) // It only queues, and cannot fail.
}

// Write is called by CometBFT, without the lock of its state if the entry is a part.
func (w *WholeBlocks) Write(entry consensus.WALMessage) error {
	message, from := partIn(entry)
	if message == nil || from != somePeer && from != "" {
		return w.WAL.Write(entry)
	}
	message.Height = 0 // CometBFT must add no part that is not in the log.
	if from == somePeer {
		return w.give(w.dequeue(), entry)
	}
	err := w.give(w.own, entry)
	if w.own.parts != nil && message.Part == w.own.parts.GetPart(int(w.own.parts.Total())-1) {
		w.own = whole{} // It may be long until the next turn.
	}
	return err
}

func (w *WholeBlocks) dequeue() whole {
	w.mu.Lock()
	defer w.mu.Unlock()
	first := w.queued[0]
	w.queued = slices.Delete(w.queued, 0, 1)
	return first
}

// give logs a block's parts in entries like this one, and has CometBFT take the block, unless it has no use for it.
func (w *WholeBlocks) give(b whole, like consensus.WALMessage) error {
	state := w.state
	lock := private[cmtsync.RWMutex](state, "mtx")
	lock.Lock()
	defer lock.Unlock()
	collected := state.ProposalBlockParts
	isWanted := b.block != nil && b.block.Height == state.Height && collected.HasHeader(b.parts.Header()) && !collected.IsComplete()
	if !isWanted {
		return nil
	}
	for i := range int(b.parts.Total()) {
		part := &consensus.BlockPartMessage{Height: state.Height, Round: state.Round, Part: b.parts.GetPart(i)}
		if err := w.WAL.Write(withMessage(like, part)); err != nil {
			return err
		}
	}
	complete(collected, b.parts.GetPart)
	state.ProposalBlock = b.block
	handleCompleteProposal(state, state.Height)
	return nil
}

// LoggedPart returns the part in an entry of the log, or nil for any other kind of entry.
func LoggedPart(entry consensus.WALMessage) *types.Part {
	if message, _ := partIn(entry); message != nil {
		return message.Part
	}
	return nil
}

// partIn also returns the sender. The entry's type is private, though its fields are not.
func partIn(entry consensus.WALMessage) (message *consensus.BlockPartMessage, from p2p.ID) {
	fields := reflect.ValueOf(entry)
	if fields.Type().Name() != "msgInfo" {
		return nil, ""
	}
	message, _ = fields.FieldByName("Msg").Interface().(*consensus.BlockPartMessage)
	return message, p2p.ID(fields.FieldByName("PeerID").String())
}

func withMessage(entry consensus.WALMessage, message consensus.Message) consensus.WALMessage {
	copied := reflect.New(reflect.TypeOf(entry)).Elem()
	copied.Set(reflect.ValueOf(entry))
	copied.FieldByName("Msg").Set(reflect.ValueOf(message))
	return copied.Interface()
}

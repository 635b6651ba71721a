package seating

// This file lets a validator forget a proof whose blocks the operators have given up, as an old backup may hold.
//
// Retired keys can sign a chain that lacks a change too. So it takes the word of over a third of the validators that the
// proof itself seats last, one of whom is honest. journal/bugs/fixed/recovery/bug-1134-backup-with-given-up-seats.md has the argument.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ErrGivenUp says that the file beside the keys has been set aside. The Record is of no more use, and must be opened again.
var ErrGivenUp = errors.New("the saved changes of validators are of blocks that were given up")

// GivenUpSuffix is added to the name of that file.
const GivenUpSuffix = ".given-up"

// presentQuestion asks for a present. It claims all progress, so a release that has none to give answers nothing.
var presentQuestion = wire.AppendUint(nil, uint64(math.MaxUint64))

// PresentQuestion asks anyone for its newest block. The answer is for Weigh and HeaderIn.
func PresentQuestion() []byte { return presentQuestion }

// AnswerStranger answers only PresentQuestion, with what the public port gives too.
func (r *Record) AnswerStranger(question []byte) []byte {
	if !bytes.Equal(question, presentQuestion) {
		return nil
	}
	return r.Answer(question)
}

// HeaderIn returns the SignedHeader in an answer to PresentQuestion, which nothing has checked, or nil.
func HeaderIn(answer []byte) []byte {
	if shown, err := wire.Decode[proof](answer); err == nil {
		return shown.SignedHeader
	}
	return nil
}

// IsWitnessed reports whether the seats have changed, and over a third of the newest validators have signed a header.
// That is all the proof that a chain can give which has given the change up.
func (r *Record) IsWitnessed(header *cmt.Header, signed []byte) bool {
	return len(r.Charters().Seatings()) > 0 && isWitnessed(r.Charters(), header, signed)
}

func isWitnessed(charters charter.History, header *cmt.Header, signed []byte) bool {
	terms := charters.Newest()
	newest := handover.New(terms.ChainID, handover.Sitting(terms.Validators)).Newest()
	return newest.CheckWitnessed(terms.ChainID, signed, header.Hash()) == nil
}

// A present is a node's newest block, and the charters of the ledger before it.
type present struct {
	signedHeader  []byte
	proveCharters func() *block.CharterProof
}

// encode gives it the form of a proof with no handovers.
func (p *present) encode() []byte {
	if p == nil {
		return nil
	}
	charters := p.proveCharters()
	if charters == nil { // The first release's ledgers have none.
		return nil
	}
	return (&proof{SignedHeader: p.signedHeader, Charters: charters}).Append(nil)
}

// Doubt returns a question whose answer is for Weigh, or nil if the node's own ledger bears out all that r holds.
func (r *Record) Doubt() []byte {
	if r.archived == nil || bytes.Equal(r.Question(), r.archived.Question()) {
		return nil
	}
	return presentQuestion
}

// Weigh takes anyone's answer to Doubt. Any error but ErrGivenUp is the disk's.
func (r *Record) Weigh(answer []byte) error {
	shown, err := wire.Decode[proof](answer)
	if err != nil {
		return nil
	}
	return r.weigh(&present{shown.SignedHeader, func() *block.CharterProof { return shown.Charters }})
}

func (r *Record) weigh(shown *present) error {
	if r.Doubt() == nil || !shown.refutes(r.decided.Load(), r.Charters()) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isKept = false
	if err := durable.Rename(r.path, r.path+GivenUpSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.refutation.Store(shown)
	return fmt.Errorf("%w: they are now in %s", ErrGivenUp, r.path+GivenUpSuffix)
}

// IsGivenUp reports whether any call has returned ErrGivenUp.
func (r *Record) IsGivenUp() bool { return r.refutation.Load() != nil }

// Succeed keeps a new Record from learning again what an earlier one has given up. The last may be nil.
// Peers may have had it from that one, and a newcomer whose seat was given up offers it for as long as it runs.
func (r *Record) Succeed(last *Record) {
	if last != nil {
		r.inherited = cmp.Or(last.refutation.Load(), last.inherited)
		r.present.Store(r.inherited)
	}
}

// HasHandoverLackedBy reports whether the ledger after a block lacks a handover that r has by then. No engine can start on both.
func (r *Record) HasHandoverLackedBy(charters charter.History, height unit.Height) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isContradictedBy(charters, height) && r.Reached() > charters.SeatedFrom(height+1)
}

// isContradictedBy needs the lock.
func (r *Record) isContradictedBy(charters charter.History, height unit.Height) bool {
	decided, _ := r.LastDecided()
	return height >= decided && len(charters.Seatings()) < r.proof.seatings()
}

// refutes reports whether a proof's newest validators have signed p after that proof's last block, from which p does not descend.
func (p *present) refutes(last *decidedBlock, charters charter.History) bool {
	if p == nil {
		return false
	}
	chainID := charters.Newest().ChainID
	header, err := handover.ParseHeader(chainID, p.signedHeader)
	if err != nil || last == nil || !header.Time.After(last.time) {
		return false
	}
	if header.Height > int64(last.height) {
		shown := p.proveCharters()
		if shown == nil {
			return false
		}
		root := shown.Root()
		hasOwn := len(shown.Charters) >= len(last.charters) && agree(shown.Charters, last.charters)
		if hasOwn || !bytes.HasPrefix(header.AppHash, root[:]) {
			return false
		}
	}
	return isWitnessed(charters, &header, p.signedHeader)
}

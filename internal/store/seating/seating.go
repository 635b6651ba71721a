package seating

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// FileName is that of a saved Record, in any folder.
const FileName = "seats"

// MaxBytes bounds an answer. It has room for 2,000 handovers among 100 validators.
const MaxBytes = 32 << 20

// ErrFalse is wrapped by every complaint about an answer.
var ErrFalse = errors.New("the validators are not proved")

// A Record only grows. It is safe for concurrent use.
type Record struct {
	genesis    *genesis.Genesis
	path       string
	handovers  *handover.History
	charters   *watch.Value[charter.History]
	decided    atomic.Pointer[decidedBlock]
	archived   *Record // see Add
	present    atomic.Pointer[present]
	refutation atomic.Pointer[present] // see IsGivenUp
	inherited  *present                // see Succeed

	mu      sync.Mutex
	proof   proof
	isKept  bool   // see Keep
	written uint64 // the progress of the proof in the file

	tracing sync.Mutex // apart from mu, which is held while the file is written
	lineage *handover.Lineage
}

// Open reads the file at path, which need not exist. A damaged one counts as none, since peers can replace it.
func Open(path string, g *genesis.Genesis, logger *slog.Logger) (*Record, error) {
	r := newRecord(g)
	return r, r.load(path, logger)
}

func newRecord(g *genesis.Genesis) *Record {
	return &Record{genesis: g, handovers: handover.Founding(g), charters: watch.New(charter.Founding(g))}
}

// Check returns nil if the contents of a file prove themselves.
func Check(saved []byte, g *genesis.Genesis) error { return newRecord(g).Learn(saved) }

// Add reads a second file as Open does, and has the Record kept there. It must come before any other use of r.
// The first file then follows the ledger alone, so that it never gains the proof of blocks which may yet be given up.
func (r *Record) Add(path string, logger *slog.Logger) (err error) {
	if r.archived, err = Open(r.path, r.genesis, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	return r.load(path, logger)
}

// Cover gives the first file the whole proof, if it lacks a handover that the ledger after that block has passed.
// A proof cannot be cut back, so one that is ahead of the ledger must wait for it.
func (r *Record) Cover(charters charter.History, height unit.Height) error {
	if decided, _ := r.LastDecided(); decided > height {
		return nil
	}
	if r.archived == nil || r.archived.Reached() >= charters.SeatedFrom(height+1) {
		return nil
	}
	return r.archived.Learn(r.Answer(r.archived.Question()))
}

func (r *Record) load(path string, logger *slog.Logger) error {
	r.path = path
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := r.Learn(saved); err != nil {
		logger.Warn("the saved handovers are of no use: asking peers for them", "file", path, "err", err)
	}
	r.written = r.proof.progress()
	return nil
}

// Keep saves the Record now and whenever it grows. Until then nothing is written, so its folder need not exist.
func (r *Record) Keep() error {
	if r.archived != nil {
		if err := r.archived.Keep(); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isKept = true
	return r.save(&r.proof)
}

func (r *Record) save(p *proof) error {
	if !r.isKept || p.progress() == 0 {
		return nil
	}
	if r.archived == nil && p.progress() != r.written { // It is an archive's.
		keepEarlier(r.path, r.written)
	}
	r.written = p.progress()
	return durable.WriteFile(r.path, p.Append(nil), 0o644)
}

// Charters has every known change of seats. It may lack later charters that change none.
func (r *Record) Charters() charter.History { return r.charters.Load() }

// Changed is closed when a change of seats, or a handover, is next learnt.
func (r *Record) Changed() <-chan struct{} {
	_, changed := r.charters.Watch()
	return changed
}

// Handovers must only be read.
func (r *Record) Handovers() *handover.History { return r.handovers }

// Reached is the first height of the newest validators that are known to have taken over.
func (r *Record) Reached() unit.Height { return r.handovers.Newest().First }

// LastDecided returns the newest block that the proof shows to be decided, or 0 if it shows none.
func (r *Record) LastDecided() (height unit.Height, hash []byte) {
	if last := r.decided.Load(); last != nil {
		return last.height, last.hash
	}
	return 0, nil
}

type decidedBlock struct {
	height   unit.Height
	hash     []byte
	time     time.Time
	charters charter.History // that a ledger had by then
}

// hold makes p the proof, and announces that. It needs the lock.
func (r *Record) hold(p *proof) error {
	last, err := p.lastDecided(r.genesis.ChainID)
	if err != nil {
		return err
	}
	r.proof = *p
	r.decided.Store(last)
	r.charters.Store(r.Charters())
	return nil
}

// Sitting lists every known seat, with its power after the block at head, or after a later one if that is known to have been decided.
func (r *Record) Sitting(head unit.Height) genesis.Validators {
	return r.Charters().SeatsAt(max(head+1, r.Reached()))
}

// Knows reports whether r has each change of seats that a ledger's charters make up to a height.
func (r *Record) Knows(charters charter.History, height unit.Height) bool {
	return r.Charters().SeatedFrom(height) >= charters.SeatedFrom(height)
}

// Lacks reports whether some change of seats up to a height has no handover here.
func (r *Record) Lacks(height unit.Height) bool { return r.Reached() < r.Charters().SeatedFrom(height) }

// Question asks a peer for what r lacks.
func (r *Record) Question() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return wire.AppendUint(nil, r.proof.progress())
}

// Answer takes a peer's Question or Doubt. It is empty unless r has something to add.
func (r *Record) Answer(question []byte) []byte {
	if bytes.Equal(question, presentQuestion) {
		return r.present.Load().encode()
	}
	r.mu.Lock()
	p := r.proof
	r.mu.Unlock()
	if wire.Uint[uint64](wire.NewReader(question)) >= p.progress() {
		return nil
	}
	return p.Append(nil)
}

// Whole is the Answer to one who knows only the genesis.
func (r *Record) Whole() []byte { return r.Answer(wire.AppendUint(nil, uint64(0))) }

// Learn takes in an answer, from anyone. Any error but ErrFalse is the disk's.
func (r *Record) Learn(answer []byte) error {
	if len(answer) == 0 {
		return nil
	}
	offered, err := wire.Decode[proof](answer)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFalse, err)
	}
	return r.learn(offered)
}

func (r *Record) learn(offered *proof) error {
	charters, err := offered.verify(r.genesis) // without the lock, for which a block may wait
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFalse, err)
	}
	if last, err := offered.lastDecided(r.genesis.ChainID); err != nil || r.present.Load().refutes(last, charters) || r.inherited.refutes(last, charters) {
		return fmt.Errorf("%w: their blocks were given up", ErrFalse)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if offered.progress() <= r.proof.progress() {
		return nil
	}
	// Retired keys can sign another history, but not one that agrees with the charters which retired them.
	if !agree(charters, r.Charters()) {
		return fmt.Errorf("%w: they contradict the charters that this node has seen", ErrFalse)
	}
	// They can sign a second handover to the same heirs, though. So the node keeps those that it holds.
	copy(offered.Handovers, r.proof.Handovers)
	if err := r.save(offered); err != nil {
		return err
	}
	r.adopt(charters)
	if err := r.handovers.Add(offered.Handovers...); err != nil {
		return fmt.Errorf("%w: %w", ErrFalse, err)
	}
	return r.hold(offered)
}

// Supposing returns what Charters would be if r had learnt an answer. It changes nothing.
func (r *Record) Supposing(answer []byte) func() charter.History {
	other := newRecord(r.genesis)
	if other.Learn(answer) != nil || len(other.Charters().Seatings()) <= len(r.Charters().Seatings()) || !agree(other.Charters(), r.Charters()) {
		return r.Charters
	}
	return other.Charters
}

// agree reports whether one history begins with the other, as far as decrees go.
func agree(a, b charter.History) bool {
	first, end := charter.OfUpgrade+1, min(len(a), len(b))
	return a[first:end].Hash() == b[first:end].Hash()
}

// adopt needs the lock.
func (r *Record) adopt(charters charter.History) {
	if len(charters.Seatings()) > len(r.Charters().Seatings()) {
		r.charters.Store(charters)
	}
}

// A Ledger is a state that committed blocks have given.
type Ledger interface {
	Charters() charter.History
	ProveCharters() *block.CharterProof
}

// Applied follows each block, and gives its signed header and the ledgers before and after it.
func (r *Record) Applied(height unit.Height, signedHeader []byte, before, after Ledger) error {
	now := &present{signedHeader, before.ProveCharters}
	r.present.Store(now)
	if err := r.weigh(now); err != nil {
		return err
	}
	if r.archived != nil {
		if err := r.archived.apply(height, signedHeader, before, after); err != nil {
			return err
		}
	}
	if err := r.apply(height, signedHeader, before, after); err != nil {
		return err
	}
	return r.Cover(after.Charters(), height)
}

func (r *Record) apply(height unit.Height, signedHeader []byte, before, after Ledger) error {
	charters := after.Charters()
	r.mu.Lock()
	defer r.mu.Unlock()
	if decided, _ := r.LastDecided(); r.isContradictedBy(charters, height) {
		return fmt.Errorf("%s has a change of validators that this chain never decreed: if block %d was given up, remove that file", r.path, decided)
	}
	if charters.Last() == charter.OfUpgrade {
		return nil
	}
	r.adopt(charters)

	// A node that has jumped over a handover can add nothing, until a peer has given it that one.
	p, ended := r.proof, len(r.proof.Handovers)
	if r.Reached() != charters.SeatedFrom(height) {
		return nil
	}
	if p.seatings() == ended && len(before.Charters().Seatings()) > ended {
		p.SignedHeader, p.Charters = signedHeader, before.ProveCharters()
	}
	if charters.SeatedFrom(height+1) == height+1 {
		last := handover.Handover{SignedHeader: signedHeader, Next: handover.Sitting(charters.SeatsAt(height + 1))}
		if err := r.handovers.Add(last); err != nil {
			return err
		}
		p.Handovers = r.handovers.From(0)
	}
	if p.progress() == r.proof.progress() {
		return nil
	}
	if err := r.hold(&p); err != nil {
		return err
	}
	return r.save(&p)
}

package lane

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// limits are the bounds on one lane, which depend on how many there are.
type limits struct {
	quota Work // a lane's equal share of a block
	held  Work // the most that others take from it uncommitted
}

func limitsFor(validators int) limits {
	quota := MaxBlockWork / Work(validators)
	// The busiest lane carries many times its share, and needs room for a stall and then a slow block.
	held := min(max(44*quota, MaxBlockWork*3/4), 2*MaxBlockWork)
	return limits{quota: quota, held: held}
}

func (l limits) mostCredit() Work { return l.held * 3 / 4 }

// MostCredit is the most that one of so many lanes keeps uncommitted, whatever credit the ledger gives it.
func MostCredit(validators int) Work { return limitsFor(validators).mostCredit() }

// reportReserve is the credit that envelopes may not use, so that a lane which is full can still report that.
const reportReserve Work = 1024

// A clock that steps back a little must not reorder the lane, so stamps wait for it. After a step of over maxStampLead
// they follow it, at the cost of the order within one block. Otherwise the lane would go last in every block meanwhile.
const maxStampLead = 10 * unit.Second

// A Writer makes this validator's lane, and keeps what has not committed within the lane's credit.
type Writer struct {
	Sealer Sealer // optional

	charters         charter.History
	charter          charter.Number // of the next block, which is the first that could read a new batch
	custodiansChange bool           // in some charter

	genesis *genesis.Genesis
	self    unit.Validator
	key     ed25519.PrivateKey
	limits  limits
	credit  Work

	// Before runs are counted, leap is how far beyond the ledger's incarnation a new one is, if that is not this Writer's.
	// It differs from one start to the next, or two runs that found the same ledger would sign different batches for one place.
	leap uint64
	// atDecree is what tip was when protocol 4 was decreed; see runs.go.
	atDecree block.Tip

	tip   block.Tip
	stamp unit.Time
	read  unit.Time // the stamp of the newest batch that has committed

	report      *block.Report
	vote        *block.Snapshot
	waiting     []*envelope.Envelope
	waitingWork Work
	uncommitted []sealed
	sealedWork  Work
}

// A sealed batch is kept with the stamp that its Writer gave it, since a Sealer may sign another.
type sealed struct {
	*Batch
	at unit.Time
}

// NewWriter starts an incarnation, so that a validator needs no disk to go on with its lane when it restarts.
func NewWriter(g *genesis.Genesis, self unit.Validator, key ed25519.PrivateKey, now unit.Time) *Writer {
	started := uint64(now / unit.Millisecond)
	w := &Writer{
		charters: charter.Founding(g), genesis: g, self: self, key: key, limits: limitsFor(g.Validators.Sitting()),
		tip: block.Tip{Incarnation: started}, leap: 1 + started%maxLeap,
	}
	w.leaveClockedRun(block.Tip{})
	return w
}

// Follow gives the Writer the ledger's charters, and the number of the next block's.
func (w *Writer) Follow(charters charter.History, next charter.Number) {
	w.charters, w.charter = charters, max(w.charter, next)
	w.limits = limitsFor(charters.Terms(w.charter).Validators.Sitting())
	w.custodiansChange = charters.ChangesCustodians(charter.OfGenesis, math.MaxUint64)
}

// isSound reports whether the Writer's charter allows an envelope, which was verified under one that may be a little older or newer.
// If it sealed one that is not, peers would find the batch void while this validator took it for sound.
func (w *Writer) isSound(e *envelope.Envelope) bool {
	if needsLaterProtocol(e, w.charters, w.charter) {
		return false
	}
	terms := w.charters.Terms(w.charter)
	if e.Request != nil {
		return !slices.ContainsFunc(e.Request.Items, func(item eip712.Item) bool { return int(item.Asset) >= len(terms.Markets) })
	}
	if d := e.Decree(); d != nil && d.Amends != w.charter { // Its signers may have retired since.
		return d.CheckSignatures(terms, w.charters.Operators(w.charter)) == nil
	}
	return !w.custodiansChange || e.DepositsAttested(terms)
}

// Incarnation is that of the next batch.
func (w *Writer) Incarnation() uint64 { return w.tip.Incarnation }

// Room is the work of the envelopes that the lane can take before another block commits.
func (w *Writer) Room() Work { return w.credit - reportReserve - w.Backlog() }

// Add puts a verified envelope into the next batch. The caller has seen that there is Room for it.
func (w *Writer) Add(e *envelope.Envelope) {
	if d := e.Decree(); d != nil {
		w.charter = max(w.charter, min(d.Amends, w.charters.Last())) // The gate may have seen that charter begin before the Writer is told.
	}
	if e.NeedsProtocol2 {
		w.charter = max(w.charter, min(charter.OfUpgrade, w.charters.Last())) // Likewise.
	}
	w.waiting = append(w.waiting, e)
	w.waitingWork += envelopeWork(e)
}

// Pending is the stamp of the oldest batch that has not committed, or 0 if there is none.
func (w *Writer) Pending() unit.Time {
	if len(w.uncommitted) == 0 {
		return 0
	}
	return w.uncommitted[0].at
}

// Uncommitted reports whether a batch that this Writer has sealed may still commit.
func (w *Writer) Uncommitted(b *Batch) bool {
	return len(w.uncommitted) > 0 && !b.Tip().Before(w.uncommitted[0].Tip())
}

// Quota is the most uncommitted work of one lane on which witnesses insist.
func (w *Writer) Quota() Work { return w.limits.quota }

// WithinQuota reports whether the batches that have not committed are so few that witnesses insist on them all.
func (w *Writer) WithinQuota() bool { return w.sealedWork <= w.limits.quota }

// BeyondQuota is the first batch on which witnesses do not insist because too much is uncommitted ahead of it, or nil.
func (w *Writer) BeyondQuota() *Batch {
	room := min(w.limits.quota, w.credit)
	if w.sealedWork <= room {
		return nil
	}
	for _, b := range w.uncommitted {
		room -= b.Work()
		if room < 0 {
			return b.Batch
		}
	}
	return nil
}

// envelopeWork is at least what e adds to a batch.
func envelopeWork(e *envelope.Envelope) Work {
	return Work(e.Weight() + (len(e.Raw)+maxLengthBytes+BytesPerWork-1)/BytesPerWork)
}

// Report signs prices, one for each market, the validator's load and the seats whose votes it misses, for the next batch. It
// replaces a report that is still waiting, and is dropped if the lane has no credit left.
func (w *Writer) Report(prices []unit.Ticks, load block.Load, now unit.Time, silent ...unit.Validator) {
	if w.Backlog() >= w.credit {
		return
	}
	w.report = &block.Report{Validator: w.self, Time: now, Prices: make([]unit.Ticks, len(w.charters.Newest().Markets)), Load: load}
	copy(w.report.Prices, prices)
	if w.charters.Protocol(w.charter) >= genesis.Protocol4 {
		w.report.NameSilent(silent)
	}
	w.report.Signature = signature.Sign(w.key, w.report.Message(w.genesis.ChainID))
}

// Backlog is the work that has been taken and not yet committed.
func (w *Writer) Backlog() Work { return w.waitingWork + w.sealedWork }

// Waiting reports whether there is anything to seal, and whether it fills a batch.
func (w *Writer) Waiting() (some, full bool) {
	return w.report != nil || w.vote != nil || len(w.waiting) > 0, w.waitingWork >= MaxBatchWork
}

// Seal makes the next batch from as much as fits of what is waiting.
func (w *Writer) Seal(now unit.Time) Checked {
	contents := &Contents{Charter: w.charter, Report: w.report, Vote: w.vote}
	room, count := MaxBatchWork-workOf(contents.measure())-1, 0
	for ; count < len(w.waiting) && envelopeWork(w.waiting[count]) <= room; count++ {
		room -= envelopeWork(w.waiting[count])
		w.waitingWork -= envelopeWork(w.waiting[count])
	}
	contents.Envelopes = slices.DeleteFunc(slices.Clone(w.waiting[:count]), func(e *envelope.Envelope) bool { return !w.isSound(e) })
	clear(w.waiting[:count])
	w.report, w.vote, w.waiting = nil, nil, w.waiting[count:]

	if now > w.stamp || w.stamp-now > maxStampLead {
		w.stamp = now
	}
	b := w.seal(Header{
		Origin: w.self, Incarnation: w.tip.Incarnation, Number: w.tip.Number + 1, Previous: w.tip.Hash, Stamp: w.stamp,
	}, contents)
	w.tip = b.Tip()
	w.uncommitted = append(w.uncommitted, sealed{b.Batch, w.stamp})
	w.sealedWork += b.Work()
	return b
}

// A Sealer signs a Writer's batches in its stead, and gives the verdict that Verify would.
type Sealer func(Header, *Contents) Checked

func (w *Writer) seal(h Header, c *Contents) Checked {
	if w.Sealer != nil {
		return w.Sealer(h, c)
	}
	return Checked{Batch: Seal(w.genesis.ChainID, w.key, h, c), Verdict: Sound, Contents: c}
}

// Committed frees the backlog up to tip, the ledger's place in this lane, after which the lane has that credit.
//
// If the ledger has gone where this Writer never did, because it has entered the run
// of an earlier start or of a twin with the same key, nothing that it has sealed
// can commit. It then starts again in a later incarnation, and carries the cancels and payments again.
func (w *Writer) Committed(tip block.Tip, credit Work) {
	w.credit = min(credit, w.limits.mostCredit())
	if !w.leadsTo(tip) {
		w.startAfter(tip)
		return
	}
	for len(w.uncommitted) > 0 && !tip.Before(w.uncommitted[0].Tip()) {
		if passed := w.uncommitted[0]; passed.Incarnation < tip.Incarnation { // See leaveClockedRun.
			w.addAgain(passed.envelopes())
		}
		w.read = w.uncommitted[0].at
		w.release()
	}
	w.leaveClockedRun(tip)
}

// LastRead is the stamp of the newest of this Writer's batches that has committed, or 0.
func (w *Writer) LastRead() unit.Time { return w.read }

func (w *Writer) addAgain(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		w.Add(e)
	}
}

// leadsTo reports whether the Writer's batches can follow a tip of the ledger's, or include it.
func (w *Writer) leadsTo(tip block.Tip) bool {
	isRival := func(b sealed) bool {
		return b.Incarnation == tip.Incarnation && b.Number == tip.Number && b.Hash != tip.Hash
	}
	return !w.tip.Before(tip) && !slices.ContainsFunc(w.uncommitted, isRival)
}

// startAfter begins an incarnation after that of tip. The placements that are lost with the old one may be stale by
// now. Its cancels must not be lost, since this validator would refuse them as copies if they were sent again.
// Nor must its payments and other account actions.
func (w *Writer) startAfter(tip block.Tip) {
	for len(w.uncommitted) > 0 {
		w.addAgain(essentialsOf(w.uncommitted[0].envelopes()))
		w.release()
	}
	w.tip = w.runAfter(tip)
}

// EssentialsAfter lists the cancels and account actions that the Writer has taken, and that a ledger with that tip may not have read.
func (w *Writer) EssentialsAfter(tip block.Tip) (essentials []*envelope.Envelope) {
	isLost := !w.leadsTo(tip)
	for _, b := range w.uncommitted {
		if isLost || tip.Before(b.Tip()) {
			essentials = append(essentials, essentialsOf(b.envelopes())...)
		}
	}
	return append(essentials, essentialsOf(w.waiting)...)
}

func (b sealed) envelopes() []*envelope.Envelope {
	envelopes, _ := b.Unverified() // Only a test's Sealer makes a malformed batch.
	return envelopes
}

func essentialsOf(envelopes []*envelope.Envelope) (essentials []*envelope.Envelope) {
	for _, e := range envelopes {
		if part := e.Essentials(); part != nil {
			essentials = append(essentials, part)
		}
	}
	return essentials
}

// release forgets the oldest uncommitted batch.
func (w *Writer) release() {
	w.sealedWork -= w.uncommitted[0].Work()
	w.uncommitted[0] = sealed{}
	w.uncommitted = w.uncommitted[1:]
}

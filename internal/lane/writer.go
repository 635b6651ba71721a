package lane

import (
	"crypto/ed25519"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxBacklogAge is how long a lane with more than reserveSize uncommitted may
// wait for a block before it closes the window for orders. They would only be stale.
const maxBacklogAge = 5 * unit.Second

// limits are the bounds on one lane, which depend on how many there are.
type limits struct {
	quota   Work // a lane's equal share of a block
	orders  Work // the largest window for orders
	cancels Work // the backlog at which its origin refuses everything
	held    Work // the most that others take from it uncommitted
}

func limitsFor(validators int) limits {
	quota := MaxBlockWork / Work(validators)
	// The busiest lane carries many times its share. It needs room for a stall and then
	// a slow block, and twice that, since a window half full refuses its busiest account.
	orders := min(max(22*quota, MaxBlockWork*3/8), MaxBlockWork)
	return limits{quota: quota, orders: orders, cancels: orders * 3 / 2, held: orders * 2}
}

// A Writer makes this validator's lane, and bounds how far it runs ahead of the blocks.
type Writer struct {
	Sealer Sealer // optional

	genesis  *genesis.Genesis
	self     unit.Validator
	key      ed25519.PrivateKey
	limits   limits
	throttle *throttle
	echoes   echoes

	tip   block.Tip
	stamp unit.Time

	report      *block.Report
	waiting     []*envelope.Envelope
	waitingWork Work
	uncommitted []sealed
	sealedWork  Work
	charges     []charge // one for each envelope not committed, oldest first
}

// sealed is a batch of our own.
type sealed struct {
	*Batch
	envelopes int
}

// NewWriter starts an incarnation numbered by the clock, so that a validator
// needs no disk to avoid forking its lane when it restarts.
func NewWriter(g *genesis.Genesis, self unit.Validator, key ed25519.PrivateKey, now unit.Time) *Writer {
	limits := limitsFor(len(g.Validators))
	return &Writer{
		genesis: g, self: self, key: key, limits: limits, throttle: newThrottle(limits),
		tip: block.Tip{Incarnation: uint64(now / unit.Millisecond)},
	}
}

// ErrNoRoom refuses an account that has had its share of the lane.
var ErrNoRoom = refusal.Errorf(refusal.Overloaded,
	"this validator is busy, and has no more room for the account until a block commits: retry shortly, or send to another; cancels sent alone are shed last")

var errCopy = refusal.Errorf(refusal.Overloaded,
	"another validator has already passed on that very envelope, and this one has no more room for copies; its outcome should be in a block")

var errStalled = refusal.Errorf(refusal.Overloaded,
	"blocks are not taking what this validator has passed on, so it takes no more orders until one does; cancels sent alone are shed last")

// refusal says why there is no room for e.
func (w *Writer) refusal(e *envelope.Envelope) error {
	switch {
	case w.echoes.has(e):
		return errCopy
	case w.throttle.orders.admits(e.Account):
		return errStalled
	}
	return ErrNoRoom
}

// Admits returns the refusal with which Add would now refuse e, or nil.
func (w *Writer) Admits(e *envelope.Envelope, now unit.Time) error {
	if w.room(e, now) == nil {
		return w.refusal(e)
	}
	return nil
}

// Add queues a verified envelope for the next batch, or refuses with
// refusal.Overloaded: orders before cancels, and busy accounts before the others.
func (w *Writer) Add(e *envelope.Envelope, now unit.Time) error {
	c := charge{w.room(e, now), e.Account, envelopeWork(e)}
	if c.window == nil {
		return w.refusal(e)
	}
	c.take()
	w.throttle.peak = max(w.throttle.peak, w.throttle.orders.held)
	w.waiting, w.charges = append(w.waiting, e), append(w.charges, c)
	w.waitingWork += c.work
	return nil
}

func (w *Writer) room(e *envelope.Envelope, now unit.Time) *window {
	switch {
	case w.Backlog() >= w.limits.cancels:
	case !w.echoes.has(e):
		return w.throttle.room(e.Account, e.OnlyCancels(), w.Backlog() > reserveSize && w.delay(now) > maxBacklogAge)
	case w.throttle.copies.admits(e.Account):
		return w.throttle.copies
	}
	return nil
}

// Heard tells the Writer of the envelopes in another lane's sound batch.
func (w *Writer) Heard(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		w.echoes.add(e)
	}
}

// delay is the age of the oldest batch that is not committed.
func (w *Writer) delay(now unit.Time) unit.Time {
	if len(w.uncommitted) == 0 {
		return 0
	}
	return now - w.uncommitted[0].Stamp
}

// envelopeWork is at least what e adds to a batch.
func envelopeWork(e *envelope.Envelope) Work {
	return Work(e.Weight() + (len(e.Raw)+maxLengthBytes+bytesPerWork-1)/bytesPerWork)
}

// Report signs prices, one for each market, for the next batch. It replaces a
// report that is still waiting, and is dropped if the lane takes nothing more.
func (w *Writer) Report(prices []unit.Ticks, now unit.Time) {
	if w.Backlog() >= w.limits.cancels {
		return
	}
	w.report = &block.Report{Validator: w.self, Time: now, Prices: make([]unit.Ticks, len(w.genesis.Markets))}
	copy(w.report.Prices, prices)
	w.report.Signature = signature.Sign(w.key, w.report.Message(w.genesis.ChainID))
}

// Backlog is the work that has been taken and not yet committed.
func (w *Writer) Backlog() Work { return w.waitingWork + w.sealedWork }

// Waiting reports whether there is anything to seal, and whether it fills a batch.
func (w *Writer) Waiting() (some, full bool) {
	return w.report != nil || len(w.waiting) > 0, w.waitingWork >= MaxBatchWork
}

// Seal makes the next batch from as much as fits of what is waiting.
func (w *Writer) Seal(now unit.Time) Checked {
	contents := &Contents{Report: w.report}
	room, count := MaxBatchWork-workOf(contents.measure())-1, 0
	for ; count < len(w.waiting) && envelopeWork(w.waiting[count]) <= room; count++ {
		room -= envelopeWork(w.waiting[count])
		w.waitingWork -= envelopeWork(w.waiting[count])
	}
	contents.Envelopes = slices.Clone(w.waiting[:count])
	clear(w.waiting[:count])
	w.report, w.waiting = nil, w.waiting[count:]

	w.stamp = max(w.stamp, now) // a clock that steps back must not reorder the lane
	b := w.seal(Header{
		Origin: w.self, Incarnation: w.tip.Incarnation, Number: w.tip.Number + 1, Previous: w.tip.Hash, Stamp: w.stamp,
	}, contents)
	w.tip = b.Tip()
	w.uncommitted = append(w.uncommitted, sealed{b.Batch, count})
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

// Committed frees the backlog up to tip, the ledger's place in this lane.
//
// If the ledger has gone where this Writer never did, because the clock was set
// back over a restart or a twin has the same key, nothing that it has sealed
// can commit. It then starts again in a later incarnation.
func (w *Writer) Committed(tip block.Tip) {
	ours := !w.tip.Before(tip)
	for len(w.uncommitted) > 0 && !tip.Before(w.uncommitted[0].Tip()) {
		b := w.uncommitted[0]
		if b.Incarnation == tip.Incarnation && b.Number == tip.Number && b.Hash != tip.Hash {
			ours = false
		}
		w.release()
	}
	if !ours {
		for len(w.uncommitted) > 0 {
			w.release()
		}
		w.tip = block.Tip{Incarnation: tip.Incarnation + 1}
	}
}

// Pace follows Committed for each block that had a cut. It lets in less if the
// cuts are falling behind this lane, which it reports, and more if they are not.
func (w *Writer) Pace(cutTime unit.Time) (less bool) { return w.throttle.observe(w.delay(cutTime)) }

// Strained says that this validator cannot verify as fast as its peers send. It lets in
// less, which it reports, if the cuts too are slow to take its lane. While they are not, the strain is harmless.
func (w *Writer) Strained(now unit.Time) (less bool) {
	if less = w.throttle.delay > promptDelay || w.delay(now) > targetDelay; less {
		w.throttle.shrink()
	}
	return less
}

// release forgets the oldest uncommitted batch.
func (w *Writer) release() {
	count := w.uncommitted[0].envelopes
	for _, c := range w.charges[:count] {
		c.release()
	}
	w.charges = w.charges[count:]
	w.sealedWork -= w.uncommitted[0].Work()
	w.uncommitted[0], w.uncommitted = sealed{}, w.uncommitted[1:]
}

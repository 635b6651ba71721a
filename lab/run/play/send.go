package play

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// signerQueue bounds the flushes that wait for one signer. When it is full the
	// schedule slips, which the report shows as the lab's own lateness.
	signerQueue     = 1024
	maxSignedAtOnce = 256
	maxGathered     = 32
	maxSigners      = 16
	// retryDelay is the pause before trying the same validator again.
	retryDelay = 250 * time.Millisecond
)

// A request is a signed envelope on its way. It is immutable once sent, but for the last fields.
type request struct {
	number          uint64
	firstID         unit.ID
	account         *account
	source          workload.Source
	messages        int
	cancels         int // among the messages
	scheduled, sent time.Time
	raw             []byte
	endsOrders      bool
	cancel          cancel // the first, if any

	// Guarded by Player.mu.
	targets    []unit.ID // of its cancels, while it is in doubt
	resendAt   time.Time // of its next offer, if it is in doubt
	refused    bool
	isSettled  bool    // its cancels are sent no more
	receivedOn *line   // the last on which it was
	queuedOn   []*line // where it waits to be sent
}

// A signer signs for a fixed share of the accounts, and so keeps each one's order.
type signer struct {
	gathered []draft // the scheduling goroutine's, until the next flush
	queue    chan []draft
}

func (p *Player) startSigners() {
	p.signers = make([]signer, min(runtime.GOMAXPROCS(0), maxSigners))
	for i, a := range p.accounts {
		a.signer = i % len(p.signers)
	}
	for i := range p.signers {
		queue := make(chan []draft, signerQueue)
		p.signers[i].queue = queue
		p.workers.Go(func() {
			for {
				select {
				case drafts := <-queue:
					for len(queue) > 0 && len(drafts) < maxSignedAtOnce { // One that is behind waits for the lock less often.
						drafts = append(drafts, <-queue...)
					}
					p.signAndSend(drafts)
				case <-p.ctx.Done():
					return
				}
			}
		})
	}
}

// gather drafts a request for the next flush. Waking a signer for each request would
// cost more than the schedule can spare at 120,000 a second.
func (p *Player) gather(r workload.Request, scheduled time.Time, extraLife time.Duration) {
	owner := p.population[r.Account-1]
	sender, parts := owner, [][]workload.Message{r.Messages}
	switch {
	case owner.Wallet && r.Amount > 0: // a request cannot carry a deposit, so the idle counterparty brings it
		sender = p.population[p.Workload.Accounts.Count]
	case len(r.Messages) == 0:
	case owner.Wallet:
		parts = forWallet(r.Messages)
	case len(r.Messages) > envelope.MaxActions:
		parts = slices.Collect(slices.Chunk(r.Messages, envelope.MaxActions))
	}
	if !sender.played && len(r.Messages) > 0 {
		for _, messages := range parts {
			p.composer.skip(messages)
		}
		return
	}
	height, _ := p.prover.head()
	for _, r.Messages = range parts {
		p.enqueue(p.composer.compose(r, sender, owner, now(), height, extraLife), scheduled)
	}
}

func (p *Player) enqueue(d draft, scheduled time.Time) {
	if !d.account.played {
		return // composed all the same, to keep count of requests, orders and deposits
	}
	d.scheduled = scheduled
	s := &p.signers[d.account.signer]
	if s.gathered = append(s.gathered, d); len(s.gathered) == maxGathered {
		p.flush()
	}
}

func (p *Player) flush() {
	p.gatherResignings()
	for i := range p.signers {
		if s := &p.signers[i]; len(s.gathered) > 0 {
			s.queue <- s.gathered
			s.gathered = nil
		}
	}
}

func (p *Player) signAndSend(drafts []draft) {
	for i := range drafts {
		drafts[i].raw = p.sign(&drafts[i])
	}
	p.locked(func() {
		for i := range drafts {
			p.send(&drafts[i])
		}
	})
	// A client calls back into the player with its own lock held, so it must not be called with ours.
	for i := range drafts {
		if d := &drafts[i]; d.goesByBot() {
			d.account.bot.post(d)
		}
	}
}

func (p *Player) sign(d *draft) (raw []byte) {
	if d.style == workload.Replay {
		p.locked(func() { raw = p.replays.pick(p.random) })
		return raw
	}
	if d.message != nil {
		wallet := d.account.wallet
		if d.key != 0 {
			wallet = keyring.APIWallet(p.Workload.Seed, d.account.Number, d.key)
		}
		e := p.composer.wrap(d, wallet.Sign(d.message.Digest()))
		d.endsOrders = e.EndsOrders()
		return e.Raw
	}
	key := d.account.ownKey(p.Workload.Seed)
	if d.key != 0 {
		key = keyring.TradingKey(p.Workload.Seed, d.account.Number, d.key)
	}
	e := must(envelope.Sign(p.Genesis.ChainID, key, cmp.Or(d.vault, d.account.address), d.nonce, d.actions...))
	if d.style == workload.BadSignature {
		// The lowest bit of the scalar: the signature stays well formed, so refusing
		// it takes a full verification.
		e.Raw[bytes.Index(e.Raw, e.Signature[:])+len(e.Signature)/2] ^= 1
	}
	d.signed = e
	d.endsOrders = e.EndsOrders()
	return e.Raw
}

// ownKey derives the account's key when it is first needed, since most of a million never sign.
func (a *account) ownKey(seed int64) ed25519.PrivateKey {
	if a.key == nil {
		a.key = keyring.Account(seed, a.Number)
	}
	return a.key
}

func (p *Player) send(d *draft) {
	r, a := new(d.request), d.account
	r.sent, r.firstID, r.cancel = time.Now(), d.nonce, d.firstCancel()
	var away *record.Gap
	if p.isVisitor(a) {
		away = p.welcome(a, r)
	}
	if a.bot == nil {
		p.lure(a, r.sent)
	}
	p.Record.Add(&record.Sent{
		Request: r.number, Account: uint32(a.Number), Source: r.source,
		Scheduled: unit.TimeOf(r.scheduled), At: unit.TimeOf(r.sent), Validator: a.validator(),
		Bogus: d.style == workload.BadSignature || d.style == workload.Replay, Crossing: d.crossing,
		Address: cmp.Or(d.vault, a.address), Key: uint32(d.key), Nonce: d.nonce, Actions: d.actions,
		Wallet: a.Wallet, ExpiresAfter: d.expiresAfter(),
	})
	if away != nil { // The checker knows an account by its first request.
		p.Record.Add(away)
	}
	if !d.goesByBot() {
		a.submit(r, r.source == workload.FromResigning)
		p.noteSent(r, d.nonce, d.actions)
	}
	if r.source == workload.FromFlood || r.source == workload.FromResigning {
		return
	}
	if !d.goesByBot() {
		p.remember(r)
	}
	for _, i := range d.crossing {
		a.takers = append(a.takers, waitingTaker{d.nonce + unit.ID(i), r, r.sent})
	}
	p.replays.offer(p.random, r.raw)
	p.progress.Sent += r.messages
	p.lateness.Store(int64(r.sent.Sub(r.scheduled)))
	p.sentUpTo.Store(r.scheduled.UnixNano())
}

// validator is the first that the account uses now.
func (a *account) validator() unit.Validator {
	if a.bot != nil {
		return a.bot.validator()
	}
	return a.lines[0].validator
}

// submit flags r as a backup on all lines but the first, whatever it is told.
func (a *account) submit(r *request, isBackup bool) {
	for i, l := range a.lines {
		l.enqueue(r, i > 0 || isBackup)
	}
}

// resend flags a cancel as a backup, as the shipped clients do. It flags an order if a validator that is still there
// has received it, unless it is a taker that is still unanswered, for whose sake the account moves.
//
// The shipped clients do not send a received cancel again for a move, but only if it has no outcome later.
func (p *Player) resend(a *account, r *request) {
	isItsTaker := func(t waitingTaker) bool { return t.request == r }
	switch {
	case !r.endsOrders:
		a.submit(r, r.isOnItsWay() && !slices.ContainsFunc(a.takers, isItsTaker))
	case p.Workload.Clients.Restless:
		a.submit(r, false)
	case !r.isOnItsWay() || slices.ContainsFunc(a.takers, isItsTaker):
		a.submit(r, true)
	}
}

func (r *request) isOnItsWay() bool { return r.receivedOn != nil && !r.receivedOn.down() }

// refuse handles a validator's refusal of r. The run is open loop, so only the preload
// tries again; a taker refused for the validator's own reasons stays unanswered.
func (p *Player) refuse(r *request, code refusal.Code) {
	preload := r.source == workload.FromPreload
	if preload && code.Retryable() {
		time.AfterFunc(retryDelay, func() { p.locked(func() { r.account.lines[0].enqueue(r, false) }) })
		return
	}
	if !code.Retryable() {
		blamesItsCancels := r.cancels == r.messages && code != refusal.RateLimited
		r.isSettled = r.isSettled || blamesItsCancels
		r.account.takers = slices.DeleteFunc(r.account.takers, func(t waitingTaker) bool { return t.request == r })
	}
	if r.refused || r.source == workload.FromFlood {
		return
	}
	r.refused = true
	p.progress.Refused += r.messages
	if code == refusal.PlacementsShed {
		p.progress.Refused -= r.cancels // the validator took those
	}
	if preload {
		p.notePreloaded(r.account, r.messages)
	}
}

// A reservoir is a uniform sample of the envelopes sent so far, for replay floods.
type reservoir struct {
	kept    [][]byte
	offered int
}

const reservoirSize = 1 << 16

func (s *reservoir) offer(random *rand.Rand, raw []byte) {
	if s.offered++; len(s.kept) < reservoirSize {
		s.kept = append(s.kept, raw)
	} else if i := random.IntN(s.offered); i < reservoirSize {
		s.kept[i] = raw
	}
}

// pick returns nil if nothing was offered, which takes a player with none of the preload.
func (s *reservoir) pick(random *rand.Rand) []byte {
	if len(s.kept) == 0 {
		return nil
	}
	return s.kept[random.IntN(len(s.kept))]
}

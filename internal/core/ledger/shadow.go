package ledger

// A validator that matches a block must also check it as a voter with no book would, or a bug in the matcher
// could commit a block that those voters refuse. Done afterwards, that check would repeat every trade and all the
// hashing while the vote waits. So a second Draft, the shadow, takes the voter's steps on another goroutine as
// the first one records them. Only the shadow is sealed: the block's ledger is the voter's, and never the matcher's.

import (
	"bytes"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// tradesPerOffer is how many trades are worth waking the shadow for.
const tradesPerOffer = 384

// A shadow checks a block while another Draft makes it. It knows the parent and the body, and nothing else.
type shadow struct {
	// These belong to the other Draft's goroutine.
	offeredMatches int
	isWaiting      bool      // for its first trades, so that ExpectFill may use its Draft
	hints          []*Ticket // for each order that has been offered, its own Ticket, or nil

	mu      sync.Mutex
	pending func() error // the next stretch of steps, or nil; a later offer covers an earlier one
	busy    bool         // a goroutine is taking steps, and will look at pending before it ends
	idle    sync.WaitGroup

	// These belong to that goroutine, and to the other Draft's once idle is done.
	draft      *Draft
	orders     orderCopies      // of those that it has been offered
	signatures *earlySignatures // of the first of those
	opening    []byte           // the encoding of the body from which it took the steps before the trades
	err        error
}

// BeginShadow has the block checked while it is made, which spares CheckMatched most of its work.
// Call it after the last SetSwitch and before the first Trade. It changes nothing but speed.
// Unless known is nil, the orders' signatures are checked meanwhile too.
func (d *Draft) BeginShadow(known *signature.Memory) {
	s := &shadow{opening: appendOpening(nil, &d.body), draft: d.parent.Begin(d.height, d.time, d.cut), busy: true}
	s.signatures = &earlySignatures{known: known}
	d.shadow = s
	s.draft.groundwork = d.groundwork // awaitAgreement compares what it follows from.
	s.idle.Go(func() {
		var body *block.Body
		if body, s.err = wire.Decode[block.Body](s.opening); s.err == nil {
			s.err = s.draft.replayOpening(body)
		}
		s.work()
	})
}

// appendOpening encodes the part of a body that comes before its trades.
func appendOpening(b []byte, body *block.Body) []byte {
	opening := *body
	opening.Orders, opening.Matches, opening.Usage, opening.Digests = nil, nil, nil, block.BookDigests{}
	return opening.Append(b)
}

func hasOpening(body *block.Body, opening []byte) bool {
	const slack = 64 // for the encoder, which writes whole words
	return bytes.Equal(opening, appendOpening(make([]byte, 0, len(opening)+slack), body))
}

// AwaitShadow waits until the shadow, if there is one, has opened the block, so that ExpectFill can prepare it too.
// It changes nothing but speed.
func (d *Draft) AwaitShadow() {
	if s := d.shadow; s != nil && !d.settling() { // A settlement has a long opening, and no trade.
		s.idle.Wait()
		s.isWaiting = s.err == nil
	}
}

// An offer is the steps that a Draft has taken so far. It only appends to these lists.
type offer struct {
	orders  []*envelope.Excerpt
	matches []block.Match
	hints   []*Ticket
}

// nextOffer is for a Draft that has a shadow.
func (d *Draft) nextOffer() offer {
	d.shadow.offeredMatches = len(d.body.Matches)
	return offer{d.orders, d.body.Matches, d.hintsForShadow()}
}

// accept copies an offer's orders, so that the shadow checks the very ones that it seals.
func (s *shadow) accept(o offer) steps {
	s.draft.hints = o.hints
	s.orders.catchUp(o.orders)
	s.checkSignatures(signaturesPerBatch)
	return steps{s.orders.list, o.matches}
}

// checkSignatures begins that for the orders that have come since, if they are so many.
func (s *shadow) checkSignatures(fewest int) {
	s.signatures.offer(s.draft.parent.charters.TermsAt(s.draft.height), s.orders.list, fewest)
}

// Confirm says that no trade so far will be rolled back, so that the shadow, if there is one, may check them.
func (d *Draft) Confirm() {
	s := d.shadow
	if s == nil || len(d.body.Matches)-s.offeredMatches < tradesPerOffer {
		return
	}
	o := d.nextOffer()
	s.begin(func() error {
		known := s.accept(o)
		if len(s.draft.records) == 0 {
			_, without := s.draft.expectedForced()
			s.draft.reserveTrades(min(cap(o.matches)+without, block.MaxMatches), cap(o.orders))
		}
		err := s.draft.replayTrades(known.orders, known.matches)
		if !s.isBehind() {
			s.draft.transcribe()
		}
		return err
	})
}

// offerAllTrades gives the shadow the remaining trades. It lists the due pools by itself, while d does.
func (d *Draft) offerAllTrades() {
	if s := d.shadow; s != nil {
		o := d.nextOffer()
		s.begin(func() error {
			known := s.accept(o)
			if err := s.draft.replayTrades(known.orders, known.matches); err != nil {
				return err
			}
			s.draft.endTrading()
			return nil
		})
	}
}

// liquidationsPerOffer is how many are worth waking the shadow for.
const liquidationsPerOffer = 128

// offerLiquidations has the shadow, if there is one, follow the fills of Liquidate as they are made, and then deleverage by itself.
// Call confirm after some, and end after the last. Neither waits.
func (d *Draft) offerLiquidations() (confirm, end func()) {
	s := d.shadow
	if s == nil {
		return func() {}, func() {}
	}
	first, later := d.nextOffer(), make(chan offer, maxLiquidationFills/liquidationsPerOffer+1)
	s.begin(func() error {
		more := func() (further steps, hasMore bool) {
			if o, isOpen := <-later; isOpen {
				return s.accept(o), true
			}
			return further, false
		}
		err := s.draft.replayMatches(s.accept(first), more)
		s.checkSignatures(1)
		return err
	})
	offerAtLeast := func(fills int) {
		if len(d.body.Matches)-s.offeredMatches >= fills {
			later <- d.nextOffer()
		}
	}
	return func() { offerAtLeast(liquidationsPerOffer) }, func() {
		offerAtLeast(1)
		close(later)
	}
}

// hintsForShadow spares the shadow the search for the Tickets of the body's orders. It uses none without checking whose it is.
func (d *Draft) hintsForShadow() []*Ticket {
	s := d.shadow
	for _, r := range d.records[len(s.hints):] {
		s.hints = grow.Append(s.hints, r.twin)
	}
	return s.hints
}

// begin never waits. No goroutine outlives the steps that were offered, so a Draft can simply be dropped.
func (s *shadow) begin(steps func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending, s.isWaiting = steps, false
	if !s.busy {
		s.busy = true
		s.idle.Go(s.work)
	}
}

func (s *shadow) work() {
	for steps := s.takePending(); steps != nil; steps = s.takePending() {
		if s.err == nil {
			s.err = steps()
		}
	}
}

// isBehind reports whether more steps have been offered than the shadow has begun.
func (s *shadow) isBehind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending != nil
}

func (s *shadow) takePending() (steps func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	steps, s.pending = s.pending, nil
	s.busy = steps != nil
	return steps
}

// awaitAgreement returns the shadow's Draft, or nil unless that has taken all of d's steps with the same fills. It may have deleveraged since.
// Only a bug makes them differ. Then d goes on and is sealed itself, and its block meets the whole check.
func (d *Draft) awaitAgreement() *Draft {
	s := d.shadow
	if s == nil {
		return nil
	}
	s.idle.Wait()
	voter := s.draft
	hasSameOpening := hasOpening(&d.body, s.opening) && hasOpening(&voter.body, s.opening)
	hasSamePrices := slices.EqualFunc(voter.markets, d.markets, func(a, b market) bool { return a.mark == b.mark && a.stale == b.stale })
	if s.err != nil || !hasSameOpening || !hasSamePrices || voter.closing != d.closing || len(voter.orders) != len(d.orders) {
		return nil
	}
	shared := 0
	if d.closing != nil {
		shared = len(d.closing.after.fills)
	}
	if !beginsWith(voter.body.Matches, d.body.Matches) || !beginsWith(voter.fills[shared:], d.fills[shared:]) {
		return nil
	}
	return voter
}

func beginsWith[T comparable](s, prefix []T) bool {
	return len(s) >= len(prefix) && (len(prefix) == 0 || &s[0] == &prefix[0] || slices.Equal(s[:len(prefix)], prefix))
}

// followShadow takes from the shadow what deleveraging has done, and reports whether it could. The matcher has no say in that
// step, so to take it twice would check nothing. Afterwards d serves only to be read, and to have its shadow sealed.
func (d *Draft) followShadow() bool {
	voter := d.awaitAgreement()
	if voter == nil {
		return false
	}
	forced := len(voter.fills) - len(d.fills)
	d.leader, d.funds, d.body.Matches, d.fills, d.moves = voter, voter.funds, voter.body.Matches, voter.fills, voter.moves
	d.closed = append(d.closed, voter.closed[voter.closedBeforeDeleveraging:]...)
	for i := range d.markets {
		d.markets[i].openInterest = voter.markets[i].openInterest
	}
	crewFor(forced).Each(shard.Count, func(i int) {
		theirs := voter.rosters[i].forced
		for j, other := range theirs {
			prefetchStandings(theirs[j:])
			if t := d.knownTrader(&other.address); t != nil {
				t.follow(other)
			}
		}
	})
	return true
}

// follow takes the shadow's Trader of the same account, or nil. The account's shard may call it.
func (t *Trader) follow(other *Trader) {
	if other != nil && other.wasForced {
		other.account()
		t.owned = true // It is never sealed, so its Draft need not list it.
		t.become(other)
	}
}

// sealShadow returns the shadow's block, or nil unless that is the one which d has made.
func (d *Draft) sealShadow(digests func() block.BookDigests) *Result {
	s, voter := d.shadow, d.awaitAgreement()
	if voter == nil || len(voter.fills) != len(d.fills) || len(voter.body.Matches) != len(d.body.Matches) {
		return nil
	}
	voter.Charge(d.body.Usage)
	r := voter.SealWith(digests)
	r.replayed = &replayed{header: r.Header, opening: s.opening, steps: d.body, signatures: s.signatures}
	r.replayed.steps.Orders, r.replayed.steps.Digests = s.orders.list, r.Body.Digests
	return r
}

// replayed is the steps that a shadow took, and the header that they gave.
type replayed struct {
	header     block.Header
	opening    []byte
	steps      block.Body
	signatures *earlySignatures // of the first orders of those steps
}

// covers reports whether b, which was decoded, has exactly those steps and that header.
func (p *replayed) covers(b *block.Block) bool {
	header := p.header
	header.Statements, header.Book = b.Header.Statements, b.Header.Book
	return header == b.Header && hasOpening(&b.Body, p.opening) &&
		sameOrders(p.steps.Orders, b.Body.Orders) && slices.Equal(p.steps.Matches, b.Body.Matches) &&
		slices.Equal(p.steps.Usage, b.Body.Usage) && p.steps.Digests == b.Body.Digests
}

func sameOrders(a, b []envelope.Excerpt) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if !a[i].Equal(&b[i]) {
			return false
		}
	}
	return true
}

// CheckMatched gives the verdict of CheckContents on the bytes of a block that this validator has matched on top of s.
// If those bytes decode to the very steps that a shadow has taken, it does not take them again.
func (s *State) CheckMatched(matched *Result, known *signature.Memory) (*Result, error) {
	b, err := block.Decode(block.Txs(&matched.Header, matched.EncodedBody, nil))
	if err != nil {
		return nil, err
	}
	if matched.replayed == nil || !matched.replayed.covers(b) {
		return s.CheckContents(matched.Header.Height, b, known)
	}
	checked := *matched
	checked.Body, checked.replayed = b.Body, nil // so that it holds no memory of gossip's
	unchecked := *b
	unchecked.Body.Orders = b.Body.Orders[matched.replayed.signatures.await():]
	return s.check(matched.Header.Height, &unchecked, known, func(*block.Block) (*Result, error) { return &checked, nil })
}

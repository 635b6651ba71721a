package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rehearsal drives an outbox for four validators by a clock of its own.
type rehearsal struct {
	*outbox
	now time.Time
}

// An offered is one envelope as one validator got it.
type offered struct {
	*envelope.Envelope
	to int
	at time.Duration // since the start of the run
}

func newRehearsal() *rehearsal {
	config := &Config{
		Genesis: &genesis.Genesis{Rules: genesis.DefaultRules()}, Endpoints: make([]string, 4),
		Patience: DefaultPatience, StaleAfter: DefaultStaleAfter,
	}
	signer := NewSigner("test", traderKey, unit.Address{})
	config.Trace = config.Trace.withDefaults()
	return &rehearsal{&outbox{config: config, signer: signer, tickets: newTracker(config.Genesis.Rules)}, time.Now()}
}

func (r *rehearsal) send(actions ...envelope.Action) []*Ticket {
	return r.add(must(r.signer.SignAt(r.now, actions...)), r.now)
}

// run lets time pass with no block, while every validator gives the same answer.
func (r *rehearsal) run(span time.Duration, answer func(*envelope.Envelope) error) (offers []offered) {
	start := r.now
	for end := start.Add(span); r.now.Before(end); {
		due, next := r.take(r.now)
		for _, p := range due {
			offers = append(offers, offered{p.envelope, r.choose(p, 0), r.now.Sub(start)})
			r.answered(p, answer(p.envelope), r.now)
		}
		if len(due) == 0 {
			r.now = earliest(next, end)
		}
	}
	return offers
}

func (r *rehearsal) commit(outcomes ...block.Outcome) {
	b := &Outcomes{Block: Block{Height: 2, Header: block.Header{Time: unit.TimeOf(r.now)}}}
	for _, o := range outcomes {
		b.Outcomes = append(b.Outcomes, Outcome{Cursor{Height: 2}, trader, o})
	}
	r.tickets.apply(b)
}

func receiving(*envelope.Envelope) error  { return nil }
func overloaded(*envelope.Envelope) error { return refusal.Errorf(refusal.Overloaded, "busy") }

func shedding(e *envelope.Envelope) error {
	if e.OnlyCancels() {
		return nil
	}
	return refusal.Errorf(refusal.PlacementsShed, "busy")
}

var distantBid = envelope.Order{Price: 64_000, Size: 10, Expiry: 1000}

func TestACancelGoesRoundTheValidatorsThroughALongHalt(t *testing.T) {
	for _, action := range []envelope.Action{Cancel(7), CancelAll()} {
		r := newRehearsal()
		start := r.now
		cancel := r.send(action)[0]
		offers := r.run(100*time.Second, receiving)
		if len(offers) != 50 {
			t.Fatalf("%d offers in 100 s", len(offers))
		}
		for i, o := range offers {
			if age := start.Add(o.at).Sub(o.Nonce.Time().Clock()); o.to != i%4 || age > 16*time.Second {
				t.Fatalf("offer %d went to validator %d, signed %v before", i, o.to, age)
			}
		}
		r.commit() // it is too late for the first copy, but not for the last
		last := offers[len(offers)-1]
		r.commit(block.Outcome{ID: last.Nonce, Envelope: last.Fingerprint, Status: block.Refused, Reason: refusal.OrderClosed})
		expect(t, cancel.Wait, ending{height: 2, status: block.Refused, reason: refusal.OrderClosed})
		if later := r.run(time.Minute, receiving); len(later)+len(r.parcels)+len(r.tickets.open) > 0 {
			t.Errorf("%d offers after the outcome, and %d tickets", len(later), len(r.tickets.open))
		}
	}
}

func TestACancelIsSentAtABoundedRateUntilItsOrderEnds(t *testing.T) {
	r := newRehearsal()
	cancel := r.send(Cancel(7))[0]
	offers := r.run(time.Minute, overloaded)
	if len(offers) < 25 || len(offers) > 85 || offers[promptTries-1].at != 0 {
		t.Errorf("%d offers in a minute: %v", len(offers), offers)
	}
	r.commit(block.Outcome{ID: 7, Status: block.Filled})
	expect(t, cancel.Wait, ending{2, block.Refused, refusal.OrderClosed, true})
	if later := r.run(time.Minute, overloaded); len(later) > 0 {
		t.Errorf("%d offers after the order filled", len(later))
	}
}

func TestPlacementsBackOffAndGoStaleWhileACancelDoesNotWait(t *testing.T) {
	r := newRehearsal()
	first := r.send(Place(distantBid))[0]
	r.run(time.Millisecond, overloaded)
	r.send(Place(distantBid))
	r.send(Cancel(7))
	if offers := r.run(firstBackoff/4, receiving); len(offers) != 1 || !offers[0].OnlyCancels() {
		t.Errorf("during the back-off: %v", offers)
	}
	r.commit(block.Outcome{ID: 7, Status: block.Cancelled})
	offers := r.run(time.Minute, overloaded)
	if len(offers) < 2 || len(offers) > 12 || offers[len(offers)-1].at > DefaultStaleAfter {
		t.Errorf("two orders were offered at %v", offers)
	}
	if err := first.Received(deadline(t)); refusal.CodeOf(err) != refusal.Overloaded {
		t.Errorf("the receipt of a stale order: %v", err)
	}
}

func TestACancelThatIsSentAgainSparesLaterOrdersAndCarriesNoStaleOnes(t *testing.T) {
	r := newRehearsal()
	tickets := r.send(CancelMarket(0), Place(distantBid))
	offers := r.run(40*time.Second, shedding)
	for _, o := range offers {
		if o.Nonce != tickets[0].ID || !o.OnlyCancels() && o.at > DefaultStaleAfter {
			t.Fatalf("at %v it sent %d actions from ID %d", o.at, len(o.Actions), o.Nonce)
		}
	}
	if last := offers[len(offers)-1]; last.at < 37*time.Second {
		t.Errorf("the cancel was last sent at %v", last.at)
	}
	cancel, order := tickets[0].Received(deadline(t)), tickets[1].Received(deadline(t))
	if cancel != nil || refusal.CodeOf(order) != refusal.PlacementsShed {
		t.Errorf("the receipts are %v and %v", cancel, order)
	}
}

func TestAnOrderThatWasShedMayStillBePlaced(t *testing.T) {
	r := newRehearsal()
	tickets := r.send(Cancel(7), Place(distantBid))
	r.run(time.Millisecond, shedding)
	r.commit(block.Outcome{ID: 7, Status: block.Cancelled})
	expect(t, tickets[0].Wait, ending{height: 2, status: block.Cancelled})
	if offers := r.run(time.Second, receiving); len(offers) != 1 || offers[0].Fingerprint != tickets[1].fingerprint {
		t.Fatalf("after the back-off: %v", offers)
	}
	r.commit(tickets[1].opening(block.Outcome{Status: block.Resting}))
	expect(t, tickets[1].First, ending{height: 2, status: block.Resting})
}

func TestASplitReplacementWithNoAssuredReceiptEndsAsShed(t *testing.T) {
	replacement, r := distantBid, newRehearsal()
	replacement.Replaces = 7
	unsure := func(*envelope.Envelope) error { return refusal.Errorf(refusal.UnknownOutcome, "it cannot tell") }
	ticket := r.send(Place(replacement))[0]
	r.run(time.Second, unsure)
	r.commit(block.Outcome{ID: 7, Status: block.Cancelled, Reason: refusal.Replaced})
	r.run(time.Minute, unsure)
	r.commit()
	expect(t, ticket.Wait, ending{2, block.Dropped, refusal.PlacementsShed, true})
}

func TestAReplacementAlwaysRemovesTheOldOrder(t *testing.T) {
	replacement := distantBid
	replacement.Replaces = 7

	shed := newRehearsal()
	ticket := shed.send(Place(replacement))[0]
	shed.run(time.Second, shedding)
	shed.commit(block.Outcome{ID: 7, Status: block.Cancelled, Reason: refusal.Replaced})
	shed.run(time.Minute, shedding)
	shed.commit()
	expect(t, ticket.Wait, ending{2, block.Dropped, refusal.PlacementsShed, true})

	swallowed := newRehearsal()
	quote := swallowed.send(Place(distantBid))[0]
	swallowed.commit(quote.opening(block.Outcome{Status: block.Resting}))
	replacement.Replaces = quote.ID
	swallowed.send(Place(replacement))
	offers := swallowed.run(time.Minute, receiving)
	if last := offers[len(offers)-1]; !slices.Equal(last.Actions, []envelope.Action{Cancel(quote.ID)}) || last.at < 57*time.Second {
		t.Errorf("the last offer, at %v, was %+v", last.at, last.Actions)
	}
}

// The replacement of an entry takes its place in the bracket, though it is signed with no link.
func TestAReplacementThatGoesStaleDoesNotCancelAnEntryThatWasMoved(t *testing.T) {
	entry, stop := distantBid, distantBid
	entry.Link = envelope.Entry
	stop.Link, stop.Side, stop.ReduceOnly = envelope.EntryExit, unit.Sell, true
	stop.Trigger, stop.TriggerPrice = envelope.Stop, distantBid.Price
	r := newRehearsal()
	replacement := distantBid
	replacement.Replaces = r.send(Place(entry), Place(stop))[0].ID
	replacement.Replaces = r.send(Place(replacement))[0].ID
	r.send(Place(replacement))
	for _, offer := range r.run(time.Minute, receiving) {
		if slices.Contains(offer.Actions, Cancel(replacement.Replaces)) {
			t.Fatalf("the entry is cancelled after %v", offer.at)
		}
	}
}

// The old order is a stop, which this client or another has placed.
func TestAReplacementThatGoesStaleDoesNotCancelAStop(t *testing.T) {
	stop := distantBid
	stop.Trigger, stop.TriggerPrice = envelope.Stop, distantBid.Price
	for _, isOwn := range []bool{true, false} {
		r := newRehearsal()
		replacement := distantBid
		if isOwn {
			replacement.Replaces = r.send(Place(stop))[0].ID
		} else {
			replacement.Replaces, replacement.ReduceOnly = 7, true
		}
		r.send(Place(replacement))
		for _, offer := range r.run(time.Minute, receiving) {
			if slices.Contains(offer.Actions, Cancel(replacement.Replaces)) {
				t.Errorf("the stop is the client's own: %v. It is cancelled after %v", isOwn, offer.at)
				break
			}
		}
	}
}

// Promise P58. The old order is from before this client started, and may be a stop. A block carries the cancel alone, and spares it.
func TestAShedReplacementDoesNotCancelAnOrderThatTheClientDoesNotKnow(t *testing.T) {
	for _, isOwnQuote := range []bool{true, false} {
		r := newRehearsal()
		replacement := distantBid
		replacement.Replaces = 7
		if isOwnQuote {
			replacement.Replaces = r.send(Place(distantBid))[0].ID
		}
		r.send(Place(replacement))
		cancels := func(o offered) bool { return slices.Contains(o.Actions, Cancel(replacement.Replaces)) }
		if isCancelled := slices.ContainsFunc(r.run(time.Minute, shedding), cancels); isCancelled != isOwnQuote {
			t.Errorf("the old order is the client's own quote: %v. The client cancels it: %v", isOwnQuote, isCancelled)
		}
	}
}

// Another program, or an earlier run of this one, has placed order 7. It may be a stop, or the entry of a bracket.
// If it is an entry, the order that replaces it is one too.
func TestAStaleReplacementDoesNotCancelWhatMayBeAnotherProgramsGuard(t *testing.T) {
	for name, answer := range map[string]func(*envelope.Envelope) error{"received": receiving, "overloaded": overloaded} {
		for moves := 1; moves <= 3; moves++ {
			r := newRehearsal()
			replacement := distantBid
			replacement.Replaces = 7
			for range moves {
				replacement.Replaces = r.send(Place(replacement))[0].ID
			}
			for _, offer := range r.run(time.Minute, answer) {
				if offer.OnlyCancels() {
					t.Errorf("%d moves were answered %q, and after %v the client cancels order %d", moves, name, offer.at, offer.Actions[0].Target)
					break
				}
			}
		}
	}
}

func TestWhatPiledUpInABackoffGoesOutALittleAtATime(t *testing.T) {
	r := newRehearsal()
	for range 15 {
		r.send(Place(distantBid))
	}
	r.run(time.Millisecond, overloaded)
	r.now = r.now.Add(time.Second)
	for _, want := range []int{1, 2, 4, 8} {
		due, _ := r.take(r.now)
		if len(due) != want {
			t.Fatalf("%d envelopes went out together, not %d", len(due), want)
		}
		for _, p := range due {
			r.answered(p, nil, r.now)
		}
	}
}

// Any validator can carry a replacement's cancel alone, and the whole envelope later.
func TestAReplacementIsNotCalledDroppedWhileItCanStillBePlaced(t *testing.T) {
	replacement := distantBid
	replacement.Replaces = 7
	r := newRehearsal()
	ticket := r.send(Place(replacement))[0]
	r.run(time.Second, shedding)
	r.commit(block.Outcome{ID: 7, Status: block.Cancelled, Reason: refusal.Replaced})
	r.commit(ticket.opening(block.Outcome{Status: block.Filled, Filled: 10}))
	expect(t, ticket.Wait, ending{height: 2, status: block.Filled})
}

func TestASwallowedOrderGoesToAnotherValidatorThoughBlocksComeLate(t *testing.T) {
	r := newRehearsal()
	r.send(Place(envelope.Order{Price: 1, Size: 5, Expiry: 1000}))
	sent := r.now
	r.run(3*time.Second, receiving)
	r.noteBlock(unit.TimeOf(sent.Add(time.Second)), r.now)
	if offers := r.run(10*time.Second, receiving); len(offers) != 1 || offers[0].to != 1 {
		t.Errorf("the further offers were %+v", offers)
	}
}

// A haltedNode cannot confirm that its block is the newest.
type haltedNode struct {
	*validator
	voting bool
	slow   bool // it goes on trying for longer than a client waits
	paused bool // it answers nothing
}

func (n haltedNode) GetBlock(ctx context.Context, r *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	if r.Msg.Height != 0 {
		return n.validator.GetBlock(ctx, r)
	}
	if n.slow {
		<-ctx.Done()
	}
	err := connect.NewError(connect.CodeUnavailable, nil)
	err.AddDetail(must(connect.NewErrorDetail(&pb.Refusal{Code: "catching_up"})))
	return nil, err
}

func (n haltedNode) GetStatus(ctx context.Context, _ *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(&pb.GetStatusResponse{Height: n.height(ctx), CatchingUp: true, Voting: n.voting}), nil
}

func (n haltedNode) serve(t *testing.T) string {
	_, handler := halyardv1connect.NewExchangeHandler(n)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case n.paused:
			<-r.Context().Done()
		case r.URL.Path == "/session":
			n.session(w, r)
		default:
			handler.ServeHTTP(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

func TestANewClientCanCancelInAHalt(t *testing.T) {
	const patience = 4 * time.Second
	for name, c := range map[string]struct {
		first  haltedNode
		paused int // validators after it
	}{
		"through a validator that votes":              {first: haltedNode{voting: true}},
		"through an observer":                         {},
		"through a validator that is slow to give up": {first: haltedNode{voting: true, slow: true}},
		"while twenty validators are paused":          {first: haltedNode{voting: true}, paused: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chain := ordinaryChain()
			chain.commit(contents{ahead: -time.Minute})
			c.first.validator = &validator{chain: chain, received: make(chan *envelope.Envelope, 1024)}
			config := Config{Genesis: chain.genesis, Key: traderKey, Patience: patience, Endpoints: []string{c.first.serve(t)}}
			for range c.paused {
				config.Endpoints = append(config.Endpoints, haltedNode{paused: true}.serve(t))
			}
			client := must(New(config))
			defer client.Close()

			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // as long as the command waits
			defer cancel()
			_, _ = client.Send(ctx, CancelAll()) // what counts is whether it arrives
			if len(c.first.received) == 0 {
				t.Error("the node takes cancels, and has not been sent this one")
			}
		})
	}
}

// An order's expiry is counted from the client's newest block, so it needs a better one than a cancel does.
func TestANewClientSendsNoOrderThroughANodeThatMayBeFarBehind(t *testing.T) {
	chain := ordinaryChain()
	endpoint := haltedNode{validator: &validator{chain: chain}}.serve(t)
	client := must(New(Config{Genesis: chain.genesis, Key: traderKey, Patience: patient, Endpoints: []string{endpoint}}))
	defer client.Close()
	tickets, err := client.Send(deadline(t), Place(envelope.Order{Price: 1, Size: 1}))
	if len(tickets) > 0 || refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("got %d tickets, and %v", len(tickets), err)
	}
}

// One slow block would otherwise have every client of the network reconnect at once, and again after each Patience.
func TestAClientStaysWithItsValidatorWhileTheWholeChainIsSlow(t *testing.T) {
	const patience = time.Second
	chain := ordinaryChain()
	chain.commit(contents{empty: true})
	validators := []*validator{{chain: chain}, {chain: chain}, {chain: chain}}
	c := connectTo(t, patience, validators...)
	ctx := deadline(t)
	if _, err := c.Send(ctx, envelope.Action{Kind: envelope.CancelAll}); err != nil {
		t.Fatal(err)
	}
	for i, v := range validators { // The cancel still goes to another validator after each Patience.
		select {
		case <-v.received:
		case <-ctx.Done():
			t.Fatalf("validator %d never got the cancel", i)
		}
	}
	if others := validators[1].sessions.Load() + validators[2].sessions.Load(); others != 0 || c.preferred.Load() != 0 {
		t.Errorf("the client opened %d sessions elsewhere, and prefers validator %d", others, c.preferred.Load())
	}
}

package client

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

func TestOfTwoEqualPaymentsUnderOneIDOnlyOneIsCalledDone(t *testing.T) {
	chain := ordinaryChain()
	chain.genesis.Rules.NonceAhead = chain.genesis.Rules.NonceBehind
	tick := time.Now().Add(20 * time.Second)
	var tickets [2]*Ticket
	for i := range tickets {
		c := connectTo(t, patient, &validator{chain: chain})
		c.Signer().Reserve(tick, 1) // so that both take the ID after it
		tickets[i] = send(t, c, Transfer(low, 10))
	}
	if tickets[0].ID != tickets[1].ID {
		t.Fatal("the IDs differ")
	}
	chain.commit(contents{statements: among(tickets[0].opening(block.Outcome{Status: block.Done}))})
	expect(t, tickets[0].Wait, ending{height: 2, status: block.Done})
	expect(t, tickets[1].Wait, ending{2, block.Refused, refusal.Replayed, true})

	if message := []byte("pay"); !signature.Verify(signature.KeyOf(traderKey), message, signature.SignUnique(traderKey, message)) {
		t.Error("such a signature is not valid")
	}
}

func TestAReplacementThatEndsOnItsWayStillRemovesTheOldOrder(t *testing.T) {
	for _, old := range []string{"its own quote", "an unknown order", "one that has ended"} {
		for _, end := range []string{"overtaken", "expired"} {
			r := newRehearsal()
			order := distantBid
			order.Replaces = 7
			if old != "an unknown order" {
				quote := r.send(Place(distantBid))[0]
				r.commit(quote.opening(block.Outcome{Status: block.Resting}))
				order.Replaces = quote.ID
			}
			if end == "expired" {
				order.Expiry = 1
			}
			lost := r.send(Place(order))[0]
			r.run(time.Millisecond, receiving)
			var outcomes []block.Outcome
			if end == "overtaken" {
				outcomes = append(outcomes, block.Outcome{ID: lost.ID, Status: block.Cancelled})
			}
			if old == "one that has ended" {
				outcomes = append(outcomes, block.Outcome{ID: order.Replaces, Status: block.Filled})
			}
			r.commit(outcomes...)

			var sent []envelope.Action
			for _, offer := range r.run(DefaultPatience, receiving) {
				sent = append(sent, offer.Actions...)
			}
			want := map[string][]envelope.Action{"its own quote": {Cancel(order.Replaces)}, "an unknown order": {Place(order)}}[old]
			if !lost.final.given() || !slices.Equal(sent, want) {
				t.Errorf("the replacement of %s was %s, and the client then sent %+v", old, end, sent)
			}
		}
	}
}

// The block is over the nonce window after the cancel's ID, and within it of the client's clock.
func TestACancelOutlivesABlockThatIsAheadOfASlowClock(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, &validator{chain: chain})
	cancel := must(c.Post(deadline(t), must(c.Signer().SignAt(time.Now().Add(-11*time.Second), Cancel(7)))))[0]
	chain.commit(contents{ahead: 20 * time.Second})
	chain.commit(contents{ahead: 20 * time.Second, statements: among(block.Outcome{ID: 7, Status: block.Cancelled})})
	expect(t, cancel.Wait, ending{height: 3, status: block.Cancelled})
}

func TestACancelOfAllFromAFastClockIsSignedAgainBelowLaterOrders(t *testing.T) {
	r := newRehearsal()
	r.add(must(r.signer.SignAt(r.now.Add(20*time.Second), CancelAll())), r.now)
	r.renumberPostdated(r.now) // as Send does
	order := r.send(Place(distantBid))[0]
	cancels := slices.DeleteFunc(r.run(time.Minute, receiving), func(o offered) bool { return !o.OnlyCancels() })
	if len(cancels) == 0 || slices.ContainsFunc(cancels, func(o offered) bool { return o.Nonce > order.ID }) {
		t.Errorf("beside order %d it sent the cancels %v", order.ID, cancels)
	}
}

func TestACancelOfAllFromAFastClockIsNotSentOverAnOrderThatWasPosted(t *testing.T) {
	r := newRehearsal()
	cancel := r.add(must(r.signer.SignAt(r.now.Add(20*time.Second), CancelAll())), r.now)[0]
	r.send(Place(distantBid))
	if slices.ContainsFunc(r.run(time.Minute, receiving), offered.OnlyCancels) || !cancel.final.given() {
		t.Error("the cancel was sent, or its ticket is still open")
	}
}

func TestAClientLeavesLiarsThatBlameItsOrders(t *testing.T) {
	for code, liars := range map[refusal.Code]int{refusal.RateLimited: 1, refusal.InsufficientMargin: 2} {
		chain := ordinaryChain()
		validators := []*validator{{chain: chain}, {chain: chain}, {chain: chain}}
		for _, liar := range validators[:liars] {
			liar.judge = func(*envelope.Envelope) refusal.Code { return code }
		}
		c := connectTo(t, patient, validators...)
		var err error
		for range 2 { // The first order may be lost to them.
			tickets, _ := c.Send(deadline(t), Place(bid))
			err = tickets[0].Received(deadline(t))
		}
		if preferred := int(c.preferred.Load()); err != nil || preferred != liars {
			t.Errorf("%d validators say %v. The client prefers validator %d, and its second order got: %v", liars, code, preferred, err)
		}
	}
}

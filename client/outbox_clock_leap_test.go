package client

import (
	"context"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// The machine's clock was an hour ahead for one signature, and has been put right. The bot must be able to cancel.
func TestAClientCanCancelOnceItsClockHasBeenPutRight(t *testing.T) {
	for name, leap := range map[string]time.Duration{"control": 0, "an hour ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			chain := ordinaryChain()
			honest := &validator{chain: chain, judge: func(e *envelope.Envelope) refusal.Code {
				if time.Until(e.Nonce.Time().Clock()) > chain.genesis.Rules.NonceAhead.Duration() {
					return refusal.NonceTooNew
				}
				return refusal.None
			}}
			c := connectTo(t, patient, honest)
			if _, err := c.Signer().SignAt(time.Now().Add(leap), Place(bid)); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var err error
			for try := 0; try < 10 && len(honest.received) == 0; try++ {
				_, err = c.Send(ctx, CancelAll())
				time.Sleep(200 * time.Millisecond)
			}
			if len(honest.received) == 0 {
				t.Errorf("the clock is right, and ten cancels in a row were refused: %v", err)
			}
		})
	}
}

func TestACancelThatWasSignedUnderAWrongClockIsSignedAgain(t *testing.T) {
	r := newRehearsal()
	r.add(must(r.signer.SignAt(r.now.Add(time.Hour), Cancel(7))), r.now)
	offers := r.run(time.Second, receiving)
	if len(offers) == 0 || offers[len(offers)-1].Nonce.Time().Clock().After(r.now) {
		t.Errorf("a second later it has offered %v", offers)
	}
}

func TestIDsThatGoBackWithTheClockSkipThoseThatWereUsed(t *testing.T) {
	s, now := NewSigner("test", traderKey, trader), time.Now()
	before := s.Reserve(now, 10)
	ahead := s.Reserve(now.Add(time.Hour), 10)
	if after := s.Reserve(now, 10); after != before+10 {
		t.Errorf("after IDs from %d, and a leap, come those from %d", before, after)
	}
	if later := s.Reserve(now.Add(time.Hour), 10); later != ahead+10 {
		t.Errorf("an hour later come those from %d, and the leap had those from %d", later, ahead)
	}
}

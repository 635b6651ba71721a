package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// connected returns a client whose session starts with the chain's next block, and the first failure that it sees.
func connected(t *testing.T, patience time.Duration, validators ...*validator) (*Client, *atomic.Pointer[error]) {
	t.Helper()
	c := connectTo(t, patience, validators...)
	failure := new(atomic.Pointer[error])
	c.config.Trace.Failed = func(_ int, reason error) { failure.CompareAndSwap(nil, &reason) }
	if err := c.Connect(deadline(t)); err != nil {
		t.Fatal(err)
	}
	for c.session.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	return c, failure
}

func TestABotNeedsOnlyItsSession(t *testing.T) {
	chain := ordinaryChain()
	serving, spare := &validator{chain: chain, run: 4}, &validator{chain: chain}
	c, _ := connected(t, patient, serving, spare)
	order := send(t, c, Place(bid))
	fill := trade(low, trader, 10)
	chain.commit(contents{statements: among()})
	chain.commit(contents{empty: true})
	filled := order.opening(block.Outcome{Status: block.Filled})
	chain.commit(contents{fills: []block.Fill{fill}, statements: among(filled)})
	chain.commit(contents{statements: among()})

	expect(t, order.Wait, ending{height: 4, status: block.Filled})
	got, err := collect(t, 2, c.Fills(deadline(t), mine))
	if err != nil || !slices.Equal(got, []Fill{{Cursor{4, 0}, fill}}) {
		t.Errorf("fills: %v, %v", got, err)
	}
	for b, err := range c.Outcomes(deadline(t), Subscription{From: Cursor{Height: 4}, Accounts: mine.Accounts}) {
		if err != nil || len(b.Outcomes) != 1 {
			t.Errorf("outcomes: %+v, %v", b, err)
		}
		break
	}
	// The one call asked where the chain is.
	if serving.sessions.Load() != 1 || serving.calls.Load() != 1 || spare.sessions.Load()+spare.calls.Load() != 0 {
		t.Errorf("%d sessions and %d calls, and %d calls to the spare",
			serving.sessions.Load(), serving.calls.Load(), spare.calls.Load())
	}
}

// The order fills in block 3. The liar sends blocks 2 to 5 in one update, with the commit of the last.
func TestNoLieInASessionGetsThrough(t *testing.T) {
	unsigned := func(b *committed) *pb.BlockProof {
		b.proof.SignedHeader = encode(&cmt.SignedHeader{Header: b.signed.Header})
		return b.proof
	}
	for name, lie := range map[string]func(*chain, *pb.SessionUpdate){
		"a quiet block in place of the true one": func(c *chain, u *pb.SessionUpdate) {
			u.Blocks[1] = &pb.SessionBlock{Proof: unsigned(c.build(3, contents{empty: true}))}
			u.Statements[1].Leaves = nil
		},
		"the same, and an invented child that names it": func(c *chain, u *pb.SessionUpdate) {
			invented := &chain{genesis: c.genesis, keys: c.keys, set: c.set, blocks: slices.Clone(c.blocks[:2])}
			for i := 1; i < len(u.Blocks); i++ {
				b := invented.build(unit.Height(i+2), contents{empty: true})
				invented.blocks = append(invented.blocks, b)
				trueCommit := c.blocks[i+1].signed.Commit
				b.proof.SignedHeader = encode(&cmt.SignedHeader{Header: b.signed.Header, Commit: trueCommit})
				u.Blocks[i] = &pb.SessionBlock{Proof: b.proof}
				u.Statements[i].Leaves = nil
			}
		},
		"the block left out": func(_ *chain, u *pb.SessionUpdate) {
			u.Blocks = slices.Delete(u.Blocks, 1, 2)
			u.Statements = slices.Delete(u.Statements, 1, 2)
		},
		"a late start": func(_ *chain, u *pb.SessionUpdate) {
			u.Blocks = u.Blocks[2:]
			u.Statements = u.Statements[2:]
		},
		"no commit": func(_ *chain, u *pb.SessionUpdate) {
			u.Blocks = u.Blocks[:3]
			u.Statements = u.Statements[:3]
		},
		"no header":              func(_ *chain, u *pb.SessionUpdate) { u.Blocks[1].Proof.SignedHeader = nil },
		"the block called empty": func(_ *chain, u *pb.SessionUpdate) { u.Blocks[1].Proof.Header = nil },
		"the statement hidden": func(_ *chain, u *pb.SessionUpdate) {
			u.Statements[1].Leaves = slices.Delete(u.Statements[1].Leaves, 2, 3)
		},
		"no statements":              func(_ *chain, u *pb.SessionUpdate) { u.Statements[1].Leaves = nil },
		"another block's statements": func(_ *chain, u *pb.SessionUpdate) { u.Statements[1] = u.Statements[0] },
		"statements with no block":   func(_ *chain, u *pb.SessionUpdate) { u.Blocks = nil },
		"a fill twice": func(_ *chain, u *pb.SessionUpdate) {
			u.Blocks[1].Fills = append(u.Blocks[1].Fills, u.Blocks[1].Fills...)
		},
		"a fill in another block": func(_ *chain, u *pb.SessionUpdate) { u.Blocks[0].Fills = u.Blocks[1].Fills },
		"a receipt for nothing":   func(_ *chain, u *pb.SessionUpdate) { u.Receipts = []*pb.SubmitResponse{{}} },
	} {
		t.Run(name, func(t *testing.T) {
			chain := ordinaryChain()
			liar := &validator{chain: chain, run: 4, tamperUpdate: func(u *pb.SessionUpdate) { lie(chain, u) }}
			c, failure := connected(t, patient, liar, &validator{chain: chain})
			brief := bid
			brief.Expiry = 3
			order := send(t, c, Place(brief))
			fill := trade(low, trader, 10)
			chain.commit(contents{statements: among()})
			filled := order.opening(block.Outcome{Status: block.Filled})
			chain.commit(contents{fills: []block.Fill{fill}, statements: among(filled)})
			chain.commit(contents{statements: among()})
			chain.commit(contents{statements: among()})

			expect(t, order.Wait, ending{height: 3, status: block.Filled})
			got, err := collect(t, 2, c.Fills(deadline(t), mine))
			if err != nil || !slices.Equal(got, []Fill{{Cursor{3, 0}, fill}}) {
				t.Errorf("fills: %v, %v", got, err)
			}
			if reason := failure.Load(); reason == nil || !errors.Is(*reason, ErrBadProof) {
				t.Error("the liar was not caught")
			}
		})
	}
}

// tick commits quiet blocks until the test ends.
func tick(t *testing.T, c *chain) {
	go func() {
		for t.Context().Err() == nil {
			c.commit(contents{statements: among()})
			time.Sleep(hasty / 10)
		}
	}()
}

func TestASessionLeavesAValidatorThatOnlyLooksQuiet(t *testing.T) {
	for name, v := range map[string]*validator{
		"it says nothing": {tamper: func(ctx context.Context, _ *showing) error {
			<-ctx.Done()
			return ctx.Err()
		}},
		"it gives blocks and no statements": {tamperUpdate: func(u *pb.SessionUpdate) { u.Statements = nil }},
		"it falls ever further behind":      {tamperUpdate: func(*pb.SessionUpdate) { time.Sleep(hasty / 3) }},
	} {
		t.Run(name, func(t *testing.T) {
			v.chain = ordinaryChain()
			honest := &validator{chain: v.chain}
			connected(t, hasty, v, honest)
			tick(t, v.chain)
			for ctx := deadline(t); honest.sessions.Load() == 0; time.Sleep(time.Millisecond) {
				if ctx.Err() != nil {
					t.Fatal("the client stayed")
				}
			}
		})
	}
}

func TestTheSessionFollowsThePreferredValidator(t *testing.T) {
	chain := ordinaryChain()
	busy := &validator{chain: chain, judge: func(*envelope.Envelope) refusal.Code { return refusal.Overloaded }}
	idle := &validator{chain: chain}
	c, _ := connected(t, 5*hasty, busy, idle)
	tick(t, chain)
	send(t, c, CancelAll())
	for ctx := deadline(t); idle.sessions.Load() == 0; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("the session stayed with the busy validator")
		}
	}
}

func TestARequestThatIsNotAnsweredEndsTheSession(t *testing.T) {
	chain := ordinaryChain()
	frozen := &validator{chain: chain, judge: func(*envelope.Envelope) refusal.Code {
		<-t.Context().Done()
		return refusal.None
	}}
	c, _ := connected(t, patient, frozen, &validator{chain: chain})
	first := c.session.Load()
	e, _ := c.signer.Sign(CancelAll())
	brief, cancel := context.WithTimeout(t.Context(), hasty)
	defer cancel()
	p := &parcel{envelope: e, tried: []int{0}}
	if c.begin(offer{parcels: []*parcel{p}})(brief); p.failure == nil {
		t.Error("there was a receipt")
	}
	select {
	case <-first.ended:
	case <-deadline(t).Done():
		t.Error("the session went on")
	}
}

func TestAReaderThatFallsBehindTheSessionMissesNothing(t *testing.T) {
	const last = 3 * recentBlocks
	chain := ordinaryChain()
	c, _ := connected(t, patient, &validator{chain: chain})
	order := send(t, c, Place(bid))
	for height := 2; height < last; height++ {
		chain.commit(contents{fills: []block.Fill{trade(low, trader, unit.Lots(height))}})
	}
	resting := order.opening(block.Outcome{})
	chain.commit(contents{fills: []block.Fill{trade(low, trader, last)}, statements: among(resting)})
	expect(t, order.First, ending{height: last, status: block.Resting})

	want := unit.Lots(2)
	for b, err := range c.Fills(deadline(t), mine) {
		if err != nil || len(b.Fills) != 1 || b.Fills[0].Size != want {
			t.Fatalf("in place of block %d: %+v, %v", want, b, err)
		}
		if b.Height == last {
			break
		}
		want++
	}
}

package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A replayClaimer answers every request for a block with the refusal replayed.
type replayClaimer struct {
	halyardv1connect.UnimplementedExchangeHandler
}

func (replayClaimer) GetBlock(context.Context, *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	err := connect.NewError(connect.CodeFailedPrecondition, nil)
	detail, _ := connect.NewErrorDetail(&pb.Refusal{Code: "replayed"}) // a Refusal always marshals
	err.AddDetail(detail)
	return nil, err
}

// A client reads a block before it first sends. To a custodian, a deposit that fails with replayed has been credited.
func TestALiarsRefusalOfABlockIsNotGivenAsThatOfAnAction(t *testing.T) {
	_, handler := halyardv1connect.NewExchangeHandler(replayClaimer{})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	c, err := New(Config{Genesis: testkit.Genesis(1, 1), Endpoints: []string{server.URL}, Key: testkit.Key("ana")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)

	_, err = c.Send(deadline(t), Deposit(7, unit.Address{1}, unit.USD))
	if refusal.CodeOf(err) != refusal.None || !errors.Is(err, ErrUnreachable) {
		t.Errorf("nothing was sent, but the deposit fails with %v", err)
	}
}

// pruned is a validator that has nothing of the blocks from 2 up to keptFrom.
func pruned(chain *chain, keptFrom uint64) *validator {
	return &validator{chain: chain, keptFrom: keptFrom, tamper: forgetting(2, keptFrom)}
}

func TestASessionGoesOnPastPrunedBlocks(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, pruned(chain, 4), pruned(chain, 4))
	missed, heard := send(t, c, Transfer(low, 1)), send(t, c, Transfer(low, 2))
	chain.commit(contents{statements: among(missed.opening(block.Outcome{Status: block.Done}))})
	chain.commit(contents{})
	chain.commit(contents{})
	chain.commit(contents{ahead: time.Minute, statements: among(heard.opening(block.Outcome{Status: block.Done}))})

	expect(t, heard.Wait, ending{height: 5, status: block.Done})
	if r, err := missed.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("a transfer that was done in a pruned block: %+v, %v", r, err)
	}
}

func TestAStreamSaysWhenItsNextBlockIsPruned(t *testing.T) {
	chain, _ := tradingChain()
	_, err := collect(t, 2, connectTo(t, patient, pruned(chain, 5), pruned(chain, 4)).Fills(deadline(t), mine))
	if gone, ok := errors.AsType[*NotKeptError](err); !ok || gone.KeptFrom != 4 {
		t.Errorf("got %v", err)
	}
}

// The three honest validators are down for a while. That may cost time, but not an outcome.
func TestOneLiarOfFourCannotHaveOutcomesMarkedLostWhileTheOthersAreDown(t *testing.T) {
	chain := ordinaryChain()
	var areBack atomic.Bool
	down := func(context.Context, *showing) error {
		if areBack.Load() {
			return nil
		}
		return errors.New("down")
	}
	liar := &validator{chain: chain, tamper: forgetting(2, 1000)}
	c := connectTo(t, patient, liar, &validator{chain: chain, tamper: down}, &validator{chain: chain, tamper: down}, &validator{chain: chain, tamper: down})
	payment := send(t, c, Transfer(low, 1))
	chain.commit(contents{statements: among(payment.opening(block.Outcome{Status: block.Done}))})
	chain.commit(contents{ahead: time.Minute})
	for ctx := deadline(t); liar.sessions.Load() <= 2*roundsBeforeLost && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	areBack.Store(true)
	expect(t, payment.Wait, ending{height: 2, status: block.Done})
}

// Bug 4121.
func TestTwoLiarsAtTheHeadOfTheListDoNotLockAClientOut(t *testing.T) {
	_, handler := halyardv1connect.NewExchangeHandler(replayClaimer{})
	honest := (&validator{chain: ordinaryChain()}).start(t)
	liar := httptest.NewUnstartedServer(handler)
	liar.Config.Protocols = honest.server.Config.Protocols
	liar.Start()
	defer liar.Config.Close()
	c := must(New(Config{Genesis: honest.chain.genesis, Endpoints: []string{liar.URL, liar.URL, honest.server.URL}, Key: traderKey, Patience: patient}))
	defer c.Close()
	if _, err := c.Send(deadline(t), Place(bid)); err != nil {
		t.Fatal(err)
	}
}

// Bug 4131. The only node that is up has pruned the outcomes that the session waits for, or their blocks too, after the usual hour.
func TestNewTicketsEndThoughOnlyOneEndpointOfThreeIsUpAndLacksOldBlocks(t *testing.T) {
	for name, prune := range map[string]func(*chain) *validator{
		"blocks":   func(chain *chain) *validator { return pruned(chain, 4) },
		"outcomes": func(chain *chain) *validator { return &validator{chain: chain, tamper: forgetting(2, 5)} },
	} {
		t.Run(name, func(t *testing.T) {
			chain := ordinaryChain()
			down := func(context.Context, *showing) error { return errors.New("down") }
			others := []*validator{{chain: chain, tamper: down}, {chain: chain, tamper: down}}
			c := connectTo(t, patient, prune(chain), others[0], others[1])
			if err := c.Connect(deadline(t)); err != nil {
				t.Fatal(err)
			}
			for _, other := range others {
				other.server.Close()
			}
			for range 3 {
				chain.commit(contents{ahead: -time.Hour})
			}
			payment := send(t, c, Transfer(low, 1))
			chain.commit(contents{ahead: time.Minute, statements: among(payment.opening(block.Outcome{Status: block.Done}))})
			expect(t, payment.Wait, ending{height: 5, status: block.Done})
		})
	}
}

// The only node that is up has pruned the block that the session waits for, though that is not old.
func TestNewTicketsEndThoughOnlyOneEndpointOfThreeIsUpAndLacksRecentBlocks(t *testing.T) {
	if knownbug.Open(t, 4374, "has no outcome") {
		return
	}
	chain := ordinaryChain()
	down := func(context.Context, *showing) error { return errors.New("down") }
	healthy := pruned(chain, 4)
	c := connectTo(t, patient, healthy, &validator{chain: chain, tamper: down}, &validator{chain: chain, tamper: down})
	if err := c.Connect(deadline(t)); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		chain.commit(contents{})
	}
	payment := send(t, c, Transfer(low, 1))
	chain.commit(contents{statements: among(payment.opening(block.Outcome{Status: block.Done}))})
	for ctx := deadline(t); healthy.sessions.Load() <= 2*roundsBeforeLost && !payment.final.given() && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	if !payment.final.given() {
		t.Error("a payment that was sent after the pruned blocks has no outcome")
	}
}

// Bug 4265. To ask the silent ones in turn would take 40 s.
func TestANewClientsOrderPassesManySilentEndpoints(t *testing.T) {
	t.Parallel()
	chain := ordinaryChain()
	chain.commit(contents{ahead: time.Minute}) // so that it is recent however slow the machine is
	healthy := haltedNode{validator: &validator{chain: chain, received: make(chan *envelope.Envelope, 1024)}, voting: true}
	config := Config{Genesis: chain.genesis, Key: traderKey, Patience: 2 * time.Second, StaleAfter: 30 * time.Second}
	for range 20 {
		config.Endpoints = append(config.Endpoints, haltedNode{paused: true}.serve(t))
	}
	config.Endpoints = append(config.Endpoints, healthy.serve(t))
	c := must(New(config))
	defer c.Close()

	ctx, cancel := context.WithTimeout(t.Context(), config.StaleAfter)
	defer cancel()
	tickets, err := c.SendAsync(ctx, Place(bid))
	if err != nil {
		t.Fatal(err)
	}
	if err := tickets[0].Received(ctx); err != nil {
		t.Fatal(err)
	}
}

package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var bid = envelope.Order{Price: 64_000, Size: 10}

func send(t *testing.T, c *Client, action envelope.Action) *Ticket {
	t.Helper()
	tickets, err := c.Send(deadline(t), action)
	if err != nil {
		t.Fatal(err)
	}
	return tickets[0]
}

type ending struct {
	height   unit.Height
	status   block.Status
	reason   refusal.Code
	inferred bool
}

func expect(t *testing.T, wait func(context.Context) (Result, error), want ending) {
	t.Helper()
	r, err := wait(deadline(t))
	if got := (ending{r.Height, r.Status, r.Reason, r.Inferred}); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

// opening makes o the first outcome of t's action.
func (t *Ticket) opening(o block.Outcome) block.Outcome {
	o.ID = t.ID
	o.Envelope = t.fingerprint
	return o
}

func TestAnotherKeysOutcomeUnderTheSameIDIsNotOurs(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, &validator{chain: chain})
	revocation, cancel, order := send(t, c, RevokeKey(low)), send(t, c, CancelAll()), send(t, c, Place(bid))
	thief := unit.Fingerprint{1}
	chain.commit(contents{statements: among(
		block.Outcome{ID: revocation.ID, Envelope: thief, Status: block.Done},
		block.Outcome{ID: cancel.ID, Envelope: thief, Status: block.Done},
		block.Outcome{ID: order.ID, Envelope: thief, Status: block.Resting},
	)})
	expect(t, order.First, ending{2, block.Dropped, refusal.Replayed, true})
	if r, err := cancel.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("a cancel whose ID was taken: %+v, %v", r, err)
	}
	chain.commit(contents{statements: among(revocation.opening(block.Outcome{Status: block.Done}))})
	expect(t, revocation.Wait, ending{height: 3, status: block.Done})
}

func TestAWalletsRevocationIsDoneThoughTheKeyTookItsID(t *testing.T) {
	chain := ordinaryChain()
	wallet := &signature.WalletKey{1}
	endpoint := (&validator{chain: chain}).start(t).server.URL
	c, err := New(Config{Genesis: chain.genesis, Endpoints: []string{endpoint}, Key: traderKey, Account: wallet.Address(), Patience: patient})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	removal := accountAction(envelope.GrantKey, envelope.AccountAction{Name: "bot"})
	withWallets := *chain.genesis
	withWallets.EIP712 = genesis.OwnDomains(withWallets.ChainID)
	_, e, err := hyperliquid.Sign(&withWallets, wallet, c.Account(), unit.ID(unit.TimeOf(time.Now())), removal)
	if err != nil {
		t.Fatal(err)
	}
	tickets, err := c.Post(deadline(t), e)
	if err != nil {
		t.Fatal(err)
	}
	revocation, thief := tickets[0], unit.Fingerprint{1}
	commit := func(o block.Outcome) {
		chain.commit(contents{statements: []block.Statement{{Account: c.Account(), Outcomes: []block.Outcome{o}}}})
	}
	commit(block.Outcome{ID: revocation.ID, Envelope: thief, Status: block.Done})
	commit(revocation.opening(block.Outcome{Status: block.Done}))
	expect(t, revocation.Wait, ending{height: 3, status: block.Done})
}

func TestTicketsFollowAnOrderAndItsCancels(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, &validator{chain: chain})
	order := send(t, c, Place(bid))
	chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Resting}))})
	expect(t, order.First, ending{height: 2, status: block.Resting})

	cancel := send(t, c, Cancel(order.ID))
	chain.commit(contents{statements: among(block.Outcome{ID: order.ID, Status: block.Cancelled, Filled: 4})})
	expect(t, order.Wait, ending{height: 3, status: block.Cancelled})
	expect(t, cancel.Wait, ending{height: 3, status: block.Cancelled})

	late := send(t, c, Cancel(order.ID))
	chain.commit(contents{statements: among(late.opening(block.Outcome{Status: block.Refused, Reason: refusal.OrderClosed}))})
	expect(t, late.Wait, ending{height: 4, status: block.Refused, reason: refusal.OrderClosed})

	c.Close()
	if k := c.tickets; len(k.open)+len(k.cancels) > 0 {
		t.Errorf("ended tickets are still held: %+v", k)
	}
}

func TestALiarCannotFakeOrHideAnOutcome(t *testing.T) {
	for name, lie := range map[string]func(s *showing, id unit.ID){
		"hides it": func(s *showing, _ unit.ID) { s.leaves = slices.Delete(s.leaves, 2, 3) },
		"fakes a cancel": func(s *showing, id unit.ID) {
			s.leaves[2].Item = (&block.Statement{Account: trader, First: 2, Outcomes: []block.Outcome{{ID: id, Status: block.Cancelled}}}).Append(nil)
		},
		"says that the block is empty": func(s *showing, _ unit.ID) { s.proof.Header, s.leaves = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			chain := ordinaryChain()
			liar := &validator{chain: chain}
			liar.tamper = at(2, func(s *showing) { lie(s, (<-liar.received).Nonce) })
			o := bid
			o.Expiry = 2
			order := send(t, connectTo(t, patient, liar, &validator{chain: chain}), Place(o))
			chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled, Filled: 10}))})
			chain.commit(contents{})
			expect(t, order.Wait, ending{height: 2, status: block.Filled})
		})
	}
}

func TestAStrangersOutcomeUnderTheSameIDIsNotOurs(t *testing.T) {
	chain := ordinaryChain()
	order := send(t, connectTo(t, patient, &validator{chain: chain}), Place(bid))
	chain.commit(contents{statements: []block.Statement{{Account: low, Outcomes: []block.Outcome{{ID: order.ID, Status: block.Cancelled}}}}})
	chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled}))})
	expect(t, order.Wait, ending{height: 3, status: block.Filled})
}

func TestTicketsEndByWhatHeadersProve(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, &validator{chain: chain})
	brief := bid
	brief.Expiry = 3
	cancel := send(t, c, CancelAll()) // It cannot be signed again, since orders follow it.
	untaken, briefResting, resting := send(t, c, Place(brief)), send(t, c, Place(brief)), send(t, c, Place(bid))
	ignored, transfer, lastCancel := send(t, c, Place(bid)), send(t, c, Transfer(low, 1)), send(t, c, CancelAll())

	chain.commit(contents{statements: among(briefResting.opening(block.Outcome{}), resting.opening(block.Outcome{}))})
	chain.commit(contents{empty: true, ahead: time.Hour}) // only a cut's time ages a nonce
	chain.commit(contents{empty: true})
	expect(t, untaken.Wait, ending{4, block.Expired, refusal.None, true})

	chain.commit(contents{ahead: time.Minute, statements: among(block.Outcome{ID: briefResting.ID, Status: block.Expired})})
	expect(t, briefResting.Wait, ending{5, block.Expired, refusal.None, false})
	expect(t, ignored.Wait, ending{5, block.Dropped, refusal.NonceTooOld, true})
	expect(t, transfer.Wait, ending{5, block.Refused, refusal.NonceTooOld, true})
	if r, err := cancel.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("a cancel can act however old it is, yet: %+v, %v", r, err)
	}
	moment, stop := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer stop()
	if r, err := lastCancel.Wait(moment); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a cancel that no order follows is signed again while one is open, yet: %+v, %v", r, err)
	}

	chain.commit(contents{reset: true, ahead: time.Minute})
	expect(t, resting.Wait, ending{6, block.Dropped, refusal.BookReset, true})
}

func TestAResetSparesWhatWasSignedAboveItsFloor(t *testing.T) {
	chain := ordinaryChain()
	order := send(t, connectTo(t, patient, &validator{chain: chain}), Place(bid))
	chain.commit(contents{reset: true, ahead: -time.Hour})
	chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled}))})
	expect(t, order.Wait, ending{height: 3, status: block.Filled})
}

func TestNothingIsInferredAcrossLostOutcomes(t *testing.T) {
	chain := ordinaryChain()
	brief := bid
	brief.Expiry = 3
	order := send(t, connectTo(t, patient, &validator{chain: chain, tamper: forgetting(2, 3)}), Place(brief))
	chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled}))})
	chain.commit(contents{ahead: time.Minute})
	if r, err := order.First(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("once its nonce is too old: %+v, %v", r, err)
	}
	chain.commit(contents{ahead: time.Minute})
	if r, err := order.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("an order that filled unseen: %+v, %v", r, err)
	}
}

func TestAnEnvelopeThatIsSwallowedGoesToAnotherValidator(t *testing.T) {
	chain := ordinaryChain()
	swallower, honest := &validator{chain: chain}, &validator{chain: chain}
	c := connectTo(t, 5*time.Second, swallower, honest)
	order := send(t, c, Place(bid))
	for ctx := deadline(t); ; {
		chain.commit(contents{ahead: 6 * time.Second})
		select {
		case e := <-honest.received:
			if first := <-swallower.received; !slices.Equal(e.Raw, first.Raw) || e.Nonce != order.ID {
				t.Error("the envelope was signed anew, and so could be taken twice")
			}
			return
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			t.Fatal("it was not sent again")
		}
	}
}

func TestSendTakesASecondOpinion(t *testing.T) {
	for name, test := range map[string]struct {
		verdicts []refusal.Code
		want     refusal.Code
	}{
		"one refuses":          {[]refusal.Code{refusal.UnknownAccount, refusal.None}, refusal.None},
		"two are busy":         {[]refusal.Code{refusal.Overloaded, refusal.CatchingUp, refusal.None}, refusal.None},
		"two refuse":           {[]refusal.Code{refusal.BadSize, refusal.BadSize, refusal.None}, refusal.BadSize},
		"the only one refuses": {[]refusal.Code{refusal.BadSize}, refusal.BadSize},
		"it was done before":   {[]refusal.Code{refusal.Replayed, refusal.Replayed}, refusal.Replayed},
	} {
		chain := ordinaryChain()
		var validators []*validator
		for _, code := range test.verdicts {
			validators = append(validators, &validator{chain: chain, judge: func(*envelope.Envelope) refusal.Code { return code }})
		}
		tickets, err := connectTo(t, patient, validators...).Send(deadline(t), Place(bid))
		if (err != nil) != errors.Is(err, ErrUnknownOutcome) || refusal.CodeOf(err) != refusal.None {
			t.Errorf("%s: Send passes a validator's word off as a verdict: %v", name, err)
		}
		if (err != nil) != (test.want != refusal.None) {
			t.Errorf("%s: Send returns %v", name, err)
		}
		err = tickets[0].Received(deadline(t))
		received := len(validators[len(validators)-1].received) == 1
		if refusal.CodeOf(err) != test.want || (err == nil) != received || len(tickets) != 1 {
			t.Errorf("%s: %v, received %v", name, err, received)
		}
	}
}

func TestARefusalIsNotReportedIfAnEarlierOfferMayHaveArrived(t *testing.T) {
	for _, test := range []struct {
		arrives    bool
		then, want refusal.Code
		fails      bool
	}{
		{true, refusal.InsufficientMargin, refusal.None, true},
		{true, refusal.Replayed, refusal.None, false},
		{false, refusal.InsufficientMargin, refusal.InsufficientMargin, true},
	} {
		chain := ordinaryChain()
		dying, other := &validator{chain: chain}, &validator{chain: chain, judge: func(*envelope.Envelope) refusal.Code { return test.then }}
		dying.judge = func(*envelope.Envelope) refusal.Code { dying.stop(); return refusal.None }
		c := connectTo(t, patient, dying, other)
		if !test.arrives {
			dying.stop()
		}
		tickets, err := c.Send(deadline(t), Place(bid))
		if refusal.CodeOf(tickets[0].Received(deadline(t))) != test.want || (err != nil) != test.fails {
			t.Errorf("%+v: got %v", test, err)
		}
		if refusal.CodeOf(err) != refusal.None {
			t.Errorf("%+v: Send passes a validator's word off as a verdict: %v", test, err)
		}
	}
}

func TestSendBatchesAndChoosesExpiries(t *testing.T) {
	v := &validator{chain: ordinaryChain()}
	c := connectTo(t, patient, v)
	actions := append(slices.Repeat([]envelope.Action{Place(bid)}, 299), Place(MarketOrder(0, unit.Buy, 1, 100, 0)))
	tickets, err := c.Send(deadline(t), actions...)
	if err != nil || len(tickets) != 300 || len(v.received) != 3 {
		t.Fatalf("%d tickets in %d envelopes: %v", len(tickets), len(v.received), err)
	}
	if resting, immediate := tickets[0].Action.Order.Expiry, tickets[299].Action.Order.Expiry; resting != 1+14400 || immediate != 1+40 || actions[0].Order != bid {
		t.Errorf("expiries %d and %d; the caller's order is now %+v", resting, immediate, actions[0].Order)
	}
	if expiry, err := c.Expiry(deadline(t), 1100*time.Millisecond); expiry != 1+5 || err != nil {
		t.Errorf("1.1 s from height 1 is height %d, %v", expiry, err)
	}
	if _, err := c.Expiry(deadline(t), 10_000*time.Hour); refusal.CodeOf(err) != refusal.ExpiryTooFar {
		t.Errorf("over a year: %v", err)
	}
}

func TestHeadIsNotFooledByAnOldBlock(t *testing.T) {
	stuck, live := newChain("test", "validator", 1, 1, 1, 1), newChain("test", "validator", 1, 1, 1, 1)
	stuck.commit(contents{ahead: -3 * patient})
	live.blocks = append(live.blocks, stuck.blocks...)
	live.commit(contents{})
	if head, err := connectTo(t, patient, &validator{chain: stuck}, &validator{chain: live}).Head(deadline(t)); err != nil || head.Height != 2 {
		t.Errorf("got height %d, %v", head.Height, err)
	}
}

func TestSendWithNoValidatorSendsNothing(t *testing.T) {
	v := &validator{chain: ordinaryChain()}
	c := connectTo(t, patient, v)
	v.stop()
	if tickets, err := c.Send(deadline(t), CancelAll()); !errors.Is(err, ErrUnreachable) || tickets != nil {
		t.Errorf("got %v, %v", tickets, err)
	}
}

func TestCloseEndsTickets(t *testing.T) {
	c := connectTo(t, patient, &validator{chain: ordinaryChain()})
	order := send(t, c, Place(bid))
	c.Close()
	_, waited := order.Wait(deadline(t))
	if _, sent := c.Send(deadline(t), CancelAll()); !errors.Is(waited, ErrClosed) || !errors.Is(sent, ErrClosed) {
		t.Errorf("got %v and %v", waited, sent)
	}
}

func TestSubmitStreamAnswersInOrder(t *testing.T) {
	c := connectTo(t, patient, &validator{chain: ordinaryChain(), judge: func(e *envelope.Envelope) refusal.Code { return refusal.Code(e.Actions[0].Target) }})
	stream, codes := c.conns[0].SubmitStream(deadline(t)), []refusal.Code{refusal.None, refusal.Overloaded, refusal.None}
	for _, code := range codes {
		e, _ := c.signer.Sign(Cancel(unit.ID(code)))
		if err := stream.Send(e); err != nil {
			t.Fatal(err)
		}
	}
	if err := stream.CloseSend(); err != nil {
		t.Fatal(err)
	}
	for _, code := range codes {
		if r, err := stream.Receive(); err != nil || refusal.CodeOf(r.Refusals[0]) != code {
			t.Fatalf("got %v, %v; want %v", r, err, code)
		}
	}
	if _, err := stream.Receive(); err != io.EOF {
		t.Errorf("after the last: %v", err)
	}
}

func TestIDsNeverRepeatWhateverTheClockDoes(t *testing.T) {
	s, now := NewSigner("test", traderKey, unit.Address{}), time.Now()
	var signers sync.WaitGroup
	nonces := make([]unit.ID, 20)
	for i := range nonces {
		signers.Go(func() {
			e, _ := s.SignAt(now.Add(-time.Duration(i%2)*time.Second), CancelAll(), CancelAll(), CancelAll())
			nonces[i] = e.Nonce
		})
	}
	signers.Wait()
	slices.Sort(nonces)
	for i := 1; i < len(nonces); i++ {
		if nonces[i] < nonces[i-1]+3 {
			t.Fatalf("envelopes of three actions at %d and %d", nonces[i-1], nonces[i])
		}
	}
}

func TestAMarketOrderNeverExceedsItsSlippage(t *testing.T) {
	const onePercent = unit.Million / 100
	buy, sell := MarketOrder(0, unit.Buy, 1, 1099, onePercent), MarketOrder(0, unit.Sell, 1, 1099, onePercent)
	if floor := MarketOrder(0, unit.Sell, 1, 1099, 2*unit.Million); buy.Price != 1109 || sell.Price != 1089 || floor.Price != 1 || buy.TimeInForce != envelope.IOC {
		t.Errorf("got %+v, %+v, %+v", buy, sell, floor)
	}
}

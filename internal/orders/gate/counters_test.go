package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A walletRig is a gate with the default nonce window, at which replays have spent what all latecomers share.
type walletRig struct {
	*validator
	t    *testing.T
	gate *Gate
}

func withWalletRig(t *testing.T, test func(*walletRig)) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(testkit.Start)) // The bubble begins in 2000, when no nonce was valid.
		g := traders()
		g.Upgrade.Founding = genesis.Protocol4 // in which an account's own key has the long window, as later only a wallet that asks does
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Wallet("bot").Address(), Collateral: 1000 * unit.USD})
		r := &walletRig{validator: &validator{state: ledger.New(g)}, t: t}
		r.gate = New(r)
		r.gate.limiter.latecomers.cancels, r.gate.limiter.latecomers.others = *rate.NewLimiter(0, 0), *rate.NewLimiter(0, 0)
		test(r)
	})
}

func (r *walletRig) send(nonce unit.Time, action envelope.Action) refusal.Code {
	key := testkit.Wallet("bot")
	e := testkit.Request(r.state.Genesis(), key, key.Address(), unit.ID(nonce), nil, action)
	return refusal.CodeOf(r.gate.AdmitRecovered(trusted(r.t), func() (*envelope.Envelope, error) { return e, nil }).Await())
}

var walletsBuy = testkit.Place(envelope.Order{Side: unit.Buy, Size: 1, Price: 100_000})

func TestACountersRequestsPassAndAreTakenToBeNew(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		nonce := unit.TimeOf(time.Now())
		for i := range 290 {
			action := []envelope.Action{walletsBuy, {Kind: envelope.Cancel, Target: 1}}[i%2]
			require.Equal(r.t, refusal.None, r.send(nonce, action), "after %d s", i)
			require.InDelta(r.t, int64(unit.TimeOf(time.Now())), int64(r.lane[i].SignedAt()), float64(unit.Millisecond))
			nonce += unit.Millisecond
			time.Sleep(time.Second)
		}
	})
}

func TestACounterThatTheGateHasNotSeenBeginIsSoonTakenToBeNew(t *testing.T) {
	for _, lag := range []unit.Time{20 * unit.Second, 200 * unit.Second} {
		withWalletRig(t, func(r *walletRig) {
			nonce := unit.TimeOf(time.Now()) - lag
			r.send(nonce, walletsBuy)
			time.Sleep(20 * time.Second)
			r.send(nonce+unit.Millisecond, walletsBuy)
			require.Equal(r.t, unit.TimeOf(time.Now()), r.lane[1].SignedAt())
		})
	}
}

func TestAnOrderThatWasHeldUpIsNotTakenToBeNew(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		began := unit.TimeOf(time.Now())
		r.send(began, walletsBuy)
		time.Sleep(40 * time.Second)
		r.send(began+50*unit.Millisecond, walletsBuy)
		r.send(began+51*unit.Millisecond, walletsBuy)
		time.Sleep(20 * time.Second) // Another connection has backed off for longer.
		r.send(began+6*unit.Second, walletsBuy)
		require.Len(r.t, r.lane, 4)
		for _, e := range r.lane {
			require.Equal(r.t, e.Nonce.Time(), e.SignedAt())
		}
	})
}

func TestAWalletsFirstOrderThatWasHeldUpIsNotTakenToBeNew(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		signed := unit.TimeOf(time.Now()) - 20*unit.Second
		r.gate = New(afterHalt{r.validator, signed + 10*unit.Second})
		require.Equal(r.t, refusal.Overloaded, r.send(signed, walletsBuy))
	})
}

// The halt comes before the counter has fallen behind, so nothing tells it from a clock.
func TestACounterThatSeemsHeldUpSoonTradesAgainWhateverItsStep(t *testing.T) {
	for _, step := range []unit.Time{3, 50, 900} {
		withWalletRig(t, func(r *walletRig) {
			nonce, key := unit.TimeOf(time.Now()), testkit.Wallet("bot")
			require.Equal(r.t, refusal.None, r.send(nonce, walletsBuy))
			time.Sleep(100 * time.Second)
			r.gate.publisher = afterHalt{r.validator, unit.TimeOf(time.Now())}
			for waited := unit.Time(0); waited < 2*longestDoubt; waited += unit.Second {
				nonce += step * unit.Millisecond
				next := testkit.Request(r.state.Genesis(), key, key.Address(), unit.ID(nonce), nil, walletsBuy)
				err := r.gate.AdmitForwarded(trusted(r.t), []Arrival{{Raw: next.Raw}})[0]
				require.Equal(r.t, waited >= longestDoubt, err == nil, "after %v: %v", waited.Duration(), err)
				time.Sleep(time.Second)
			}
		})
	}
}

// Bug 3052. One counter serves several wallets.
func TestACountersRequestIsTakenToBeNewWhateverItsStep(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		nonce := unit.TimeOf(time.Now())
		for i := range 10 {
			require.Equal(r.t, refusal.None, r.send(nonce, walletsBuy))
			require.InDelta(r.t, int64(unit.TimeOf(time.Now())), int64(r.lane[i].SignedAt()), float64(unit.Millisecond))
			nonce += 3 * unit.Millisecond
			time.Sleep(time.Second)
		}
	})
}

func TestReplaysOfOldOrdersSpendNoAllowanceOfTheirWallet(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		old := unit.TimeOf(time.Now()) - 200*unit.Second
		counter := old + 10*unit.Second
		require.Equal(r.t, refusal.None, r.send(counter, walletsBuy))
		for i := range unit.Time(500) {
			require.NotEqual(r.t, refusal.None, r.send(old+i*unit.Millisecond, walletsBuy))
		}
		require.Equal(r.t, refusal.None, r.send(counter+unit.Millisecond, walletsBuy))
		require.Equal(r.t, refusal.None, r.send(unit.TimeOf(time.Now()), walletsBuy))
	})
}

// afterHalt refuses what was signed before it ended, as a lane's queue does.
type afterHalt struct {
	*validator
	ended unit.Time
}

func (v afterHalt) Admits(e *envelope.Envelope) error {
	if e.SignedAt() < v.ended {
		return &refusal.Error{Code: refusal.Overloaded}
	}
	return nil
}

func TestACountersForwardedOrderAfterAHaltIsNotTakenToBeHeldUp(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		began := unit.TimeOf(time.Now())
		r.gate = New(afterHalt{r.validator, began})
		require.Equal(r.t, refusal.None, r.send(began, walletsBuy))
		time.Sleep(40 * time.Second)
		r.gate.node = afterHalt{r.validator, began + 35*unit.Second}
		key := testkit.Wallet("bot")
		next := testkit.Request(r.state.Genesis(), key, key.Address(), unit.ID(began+unit.Millisecond), nil, walletsBuy)
		require.NoError(r.t, r.gate.AdmitForwarded(trusted(r.t), []Arrival{{Raw: next.Raw}})[0])
	})
}

// Bug 4125.
func TestACopyOfARequestIsAsOldAsTheFirst(t *testing.T) {
	withWalletRig(t, func(r *walletRig) {
		began, key := unit.TimeOf(time.Now()), testkit.Wallet("bot")
		order := testkit.Request(r.state.Genesis(), key, key.Address(), unit.ID(began), nil, walletsBuy)
		r.gate = New(afterHalt{r.validator, began + 15*unit.Second})
		for range 4 {
			time.Sleep(10 * time.Second)
			require.Error(r.t, r.gate.AdmitForwarded(trusted(r.t), []Arrival{{Raw: order.Raw}})[0])
		}
	})
}

func (v afterHalt) Publish(e *envelope.Envelope) error {
	if err := v.Admits(e); err != nil {
		return err
	}
	return v.validator.Publish(e)
}

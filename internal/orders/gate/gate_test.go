package gate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The tests here are those that reach inside the gate. Package api's send it
// every kind of bad envelope through a socket.

// validator makes a block when the test says so.
type validator struct {
	state  *ledger.State
	height unit.Height
	lane   []*envelope.Envelope
	nonce  unit.ID
}

// traders gives ana $1,000,000, and poor $100.
func traders() *genesis.Genesis {
	g := testkit.Genesis(1, 1, "ana")
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("poor"), Collateral: 100 * unit.USD})
	return g
}

func newValidator(g *genesis.Genesis) *validator {
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	return &validator{state: ledger.New(g), nonce: unit.ID(time.Now().UnixMicro())}
}

func (v *validator) Ledger() (*ledger.State, unit.Height) { return v.state, v.height }
func (v *validator) CatchingUp() bool                     { return false }
func (v *validator) Admits(*envelope.Envelope) error      { return nil }

func (v *validator) Publish(e *envelope.Envelope) error {
	v.lane = append(v.lane, e)
	return nil
}

// commit makes a block of the lane, which must hold no orders.
func (v *validator) commit() {
	g, now := v.state.Genesis(), unit.TimeOf(time.Now())
	v.height++
	input := match.Input{Height: v.height, Time: now, Cut: v.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: v.lane}
	v.state, v.lane = match.New(g).Run(v.state, input).State, nil
}

func (v *validator) sign(name string, action envelope.Action) *envelope.Envelope {
	v.nonce++
	return testkit.Sign(testkit.Key(name), v.nonce, action)
}

var (
	buy       = testkit.Place(envelope.Order{Side: unit.Buy, Size: 1, Price: 100_000, Expiry: 1000})
	cancelAll = envelope.Action{Kind: envelope.CancelAll}
)

func connection(t testing.TB) context.Context { return WithCaller(t.Context(), nil) }

func trusted(t testing.TB) context.Context {
	ctx := connection(t)
	callerOf(ctx).earned.Store(maxCredit)
	return ctx
}

// admit gives each envelope's refusal code, or "received".
func admit(from context.Context, g *Gate, raws ...[]byte) string {
	return codesOf(g.Admit(from, arrivals(raws...))().Errors)
}

func arrivals(raws ...[]byte) (all []Arrival) {
	for _, raw := range raws {
		all = append(all, Arrival{Raw: raw})
	}
	return all
}

func codesOf(verdicts []error) string {
	codes := make([]string, len(verdicts))
	for i, err := range verdicts {
		if codes[i] = refusal.CodeOf(err).String(); err == nil {
			codes[i] = "received"
		}
	}
	return strings.Join(codes, " ")
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestForgeriesShutOutOnlyTheirOwnConnection(t *testing.T) {
	bubble.Test(t, testForgeriesShutOutOnlyTheirOwnConnection)
}

func testForgeriesShutOutOnlyTheirOwnConnection(t *testing.T) {
	const inSignature = 60
	v := newValidator(traders())
	g := New(v)
	g.doubt = rate.NewLimiter(0, 2)
	send := func(from context.Context, count int, forge bool) string {
		raws := make([][]byte, count)
		for i := range raws {
			if raws[i] = v.sign("ana", cancelAll).Raw; forge {
				raws[i][inSignature] ^= 1
			}
		}
		return admit(from, g, raws...)
	}
	forger, honest := connection(t), connection(t)
	equal(t, "forgeries", send(forger, 4, true), "bad_signature bad_signature bad_signature overloaded")
	equal(t, "more", send(forger, 1, true), "overloaded")
	equal(t, "a newcomer", send(honest, 2, false), "received received")
	equal(t, "which has earned three checks", send(honest, 4, true), "bad_signature bad_signature bad_signature overloaded")
}

func TestCancelsAreShedLastWhenSignaturesQueue(t *testing.T) {
	v := newValidator(traders())
	g := New(v)
	g.verifier.limit = 2
	var raws [][]byte
	for _, action := range []envelope.Action{buy, buy, buy, cancelAll, cancelAll, cancelAll} {
		raws = append(raws, v.sign("ana", action).Raw)
	}
	equal(t, "at once", admit(trusted(t), g, raws...), "received received overloaded received received overloaded")
	equal(t, "again", admit(trusted(t), g, raws...), "replayed replayed received replayed replayed received")
}

func TestRecentIsBounded(t *testing.T) {
	r := newRecent(4)
	name := func(i int) fingerprint { return fingerprintOf(fmt.Append(nil, i)) }
	for i := range 1000 {
		r.add(name(i))
		r.add(name(i))
		for age := range 12 {
			if has := r.has(name(i - age)); age < min(4, i+1) && !has || (age >= 8 || age > i) && has {
				t.Fatalf("after %d, it has the one %d before: %v", i, age, has)
			}
		}
	}
}

func TestAllowanceFollowsTimeAndEquity(t *testing.T) {
	v := newValidator(traders())
	l, now, poor := newLimiter(), time.Now(), testkit.Address("poor")
	drain := func(account unit.Address, cancels int) (passed int) {
		c := candidate{Envelope: &envelope.Envelope{Actions: make([]envelope.Action, 1)}, cancels: cancels}
		for a := l.allowance(v.state, account, now); a.check(c, now) == nil; a.spend(c, now) {
			passed++
		}
		return passed
	}
	orders, rate, _ := v.state.Limits(poor)
	equal(t, "the burst", drain(poor, 0), burstSeconds*rate)
	equal(t, "cancels after that", drain(poor, 1), cancelFactor*burstSeconds*rate+orders)
	v.commit()
	equal(t, "in the next block", drain(poor, 0), 0)
	now = now.Add(time.Second)
	equal(t, "a second later", drain(poor, 0), rate)

	_ = v.Publish(v.sign("poor", testkit.Deposit(1, poor, 100_000*unit.USD)))
	v.commit()
	_, richer, _ := v.state.Limits(poor)
	drain(poor, 0)
	now = now.Add(time.Second)
	if got := drain(poor, 0); got != richer || richer <= rate {
		t.Errorf("%d a second after a deposit; want %d, up from %d", got, richer, rate)
	}
	equal(t, "a stranger", drain(unit.Address{1}, 0), burstSeconds*strangersRate)
	equal(t, "the next stranger", drain(unit.Address{2}, 0), 0)
}

func TestAStolenKeyCannotSpendTheAllowanceForRevokingIt(t *testing.T) {
	v, now := newValidator(traders()), time.Now()
	a := newLimiter().allowance(v.state, testkit.Address("poor"), now)
	drain := func(kind envelope.Kind) (passed int) {
		for c := (candidate{Envelope: &envelope.Envelope{Actions: []envelope.Action{{Kind: kind}}}}); a.check(c, now) == nil; a.spend(c, now) {
			passed++
		}
		return passed
	}
	drain(envelope.Place)
	equal(t, "revocations after a flood", drain(envelope.RevokeKey), keysBurst)
}

// BenchmarkLinger offers envelopes of one order each at a hot validator's rate,
// open loop. Run it with -benchtime 45000x.
func BenchmarkLinger(b *testing.B) {
	const perSecond = 15_000
	names := make([]string, 3000)
	for i := range names {
		names[i] = fmt.Sprint("trader ", i)
	}
	for _, linger := range []time.Duration{0, poolLinger, 5 * time.Millisecond, 10 * time.Millisecond} {
		b.Run(linger.String(), func(b *testing.B) {
			v := newValidator(testkit.Genesis(1, 1, names...))
			g, from, raws := New(v), trusted(b), make([][]byte, b.N)
			g.verifier.linger = linger
			for i := range raws {
				raws[i] = v.sign(names[i%len(names)], buy).Raw
			}
			var senders sync.WaitGroup
			b.ResetTimer()
			began, before := time.Now(), cputime.Used()
			for i, raw := range raws {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
				senders.Go(func() { equal(b, "the verdict", admit(from, g, raw), "received") })
			}
			senders.Wait()
			b.ReportMetric(float64((cputime.Used()-before).Microseconds())/float64(b.N), "cpu-µs/envelope")
		})
	}
}

// turns is a validator that notes the most envelopes that it was asked about and not yet given.
type turns struct {
	*validator
	asked, most int
}

func (v *turns) Admits(*envelope.Envelope) error {
	v.asked++
	v.most = max(v.most, v.asked-len(v.lane))
	return nil
}

func TestALongCallWaitsForItsSignaturesInTurns(t *testing.T) {
	v := &turns{validator: newValidator(traders())}
	g := New(v)
	g.verifier.batches = make(chan *signature.Batch, 1)
	g.verifier.batches <- new(signature.Batch)
	raws := make([][]byte, 5*poolSize)
	for i := range raws {
		raws[i] = v.sign("ana", cancelAll).Raw
	}
	equal(t, "received", strings.Count(admit(trusted(t), g, raws...), "received"), len(raws))
	equal(t, "the most that another caller would wait behind", v.most, 2*poolSize)
	equal(t, "in the order sent", slices.IsSortedFunc(v.lane, func(a, b *envelope.Envelope) int { return cmp.Compare(a.Nonce, b.Nonce) }), true)
}

// keeper keeps whatever it is offered.
type keeper struct {
	*validator
	kept int
}

func (k *keeper) Keep(*envelope.Envelope, bool) (bool, error) {
	k.kept++
	return true, nil
}

func TestOnlyAConnectionThatHasNeverForgedHasEnvelopesKeptUnchecked(t *testing.T) {
	const inSignature = 60
	v := &keeper{validator: newValidator(traders())}
	g := New(v)
	from := connection(t)
	for range trustedAfter {
		admit(from, g, v.sign("ana", cancelAll).Raw)
	}
	equal(t, "kept from a new connection", v.kept, 0)

	// The chance that 200 forgeries all escape the spot check is below one in 10^11.
	caught := false
	for sent := 0; sent < 200 && !caught; sent++ {
		forged := slices.Clone(v.sign("ana", cancelAll).Raw)
		forged[inSignature] ^= 1
		caught = admit(from, g, forged) == "bad_signature"
	}
	equal(t, "a forgery was caught", caught, true)
	equal(t, "envelopes in the lane", len(v.lane), trustedAfter)

	keptBefore := v.kept
	honest := connection(t)
	for range 50 {
		admit(from, g, v.sign("ana", cancelAll).Raw)
	}
	equal(t, "kept from the forger since", v.kept-keptBefore, 0)
	for range 50 {
		admit(honest, g, v.sign("ana", cancelAll).Raw)
	}
	equal(t, "some are kept from an honest connection", v.kept > keptBefore, true)
}

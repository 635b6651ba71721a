package gate

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func connectionFrom(t *testing.T, ip string) context.Context {
	return FromAddress(connection(t), netip.MustParseAddr(ip))
}

// recoverOne admits a wallet's request, or with nil one whose price is off its tick.
func recoverOne(from context.Context, g *Gate, e *envelope.Envelope) refusal.Code {
	return refusal.CodeOf(g.AdmitRecovered(from, func() (*envelope.Envelope, error) {
		if e == nil {
			return nil, refusal.Errorf(refusal.OffTick, "off its tick")
		}
		return e, nil
	}).Await())
}

func TestForgeriesFromAnotherAddressStopNoCancel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const inSignature, share = 60, doubtedBurst / reserveShares
		v := newValidator(traders())
		g := New(v)
		g.doubt = rate.NewLimiter(0, 0)
		forged := v.sign("poor", cancelAll).Raw
		forged[inSignature] ^= 1
		verdicts := admit(connectionFrom(t, "192.0.2.1"), g, slices.Repeat([][]byte{forged}, 2*share)...)
		equal(t, "forgeries that are checked", strings.Count(verdicts, "bad_signature"), 1+share)

		maker := ForCancels(connectionFrom(t, "192.0.2.2"))
		equal(t, "a maker's mistake", recoverOne(maker, g, nil), refusal.OffTick)
		equal(t, "its next cancel", recoverOne(maker, g, v.sign("ana", cancelAll)), refusal.None)

		got := admit(connectionFrom(t, "192.0.2.3"), g, v.sign("ana", cancelAll).Raw, v.sign("ana", cancelAll).Raw, v.sign("ana", buy).Raw)
		equal(t, "two cancels and an order on a new connection", got, "received received received")
	})
}

func TestAConnectionWithNoCreditGetsOneCheckASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(traders())
		g, from := New(v), connection(t)
		g.doubt = rate.NewLimiter(0, 0)
		for range 2 {
			equal(t, "a mistake", recoverOne(from, g, nil), refusal.OffTick)
			equal(t, "at once", recoverOne(from, g, v.sign("ana", buy)), refusal.Overloaded)
			time.Sleep(pardonAfter)
		}
		for range 3 {
			equal(t, "a second later", recoverOne(from, g, v.sign("ana", buy)), refusal.None)
		}
	})
}

func TestACancelIsRecoveredWhilePlacementsHaveEveryCore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(traders())
		g, from := New(v), connection(t)
		for range cap(g.recoveries.shared) {
			g.recoveries.shared <- struct{}{}
		}
		equal(t, "an order", recoverOne(from, g, v.sign("ana", buy)), refusal.Overloaded)
		equal(t, "a cancel", recoverOne(ForCancels(from), g, v.sign("ana", cancelAll)), refusal.None)
	})
}

// Bug 3026. Other new connections have all of the doubt staked.
func TestANewConnectionEarnsItsChecksWithinOneRequest(t *testing.T) {
	v := newValidator(traders())
	g := New(v)
	g.doubt = rate.NewLimiter(0, 0)
	var cancels [][]byte
	for range 400 {
		cancels = append(cancels, v.sign("ana", cancelAll).Raw)
	}
	admit(connection(t), g, cancels...)
	equal(t, "cancels in the lane", len(v.lane), 400)
}

func TestGoodSignaturesUseUpNoDoubt(t *testing.T) {
	v := newValidator(traders())
	g := New(v)
	g.doubt = rate.NewLimiter(1e-9, recoveryDoubt)
	for range 10 {
		from := connection(t)
		callerOf(from).earned.Store(-1) // Another call has staked its one credit.
		equal(t, "a cancel", admit(from, g, v.sign("ana", cancelAll).Raw), "received")
		callerOf(from).earned.Store(-1)
		equal(t, "a wallet's", g.AdmitRecovered(from, func() (*envelope.Envelope, error) { return v.sign("ana", cancelAll), nil }).Await(), nil)
	}
}

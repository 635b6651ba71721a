package bridge

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAShortageOutlastsAMomentOfCoverAndNoiseNeverAddsUpToOne(t *testing.T) {
	const limit = 10 * time.Minute
	// Each letter is a minute's reading: short, covered, or none.
	for readings, want := range map[string]bool{
		"ssssssssss":                        false,
		"sssssssssss":                       true,
		"sssssssssssc":                      false,
		"sssssscssssss":                     true,
		"ss........s":                       true,
		"cs....................":            false,
		"cs....................c":           false,
		"ssccssccssccssccssccssccssccss":    false,
		"sssssssssssssssssssscccccccccccss": false,
	} {
		var s shortage
		var got bool
		for minute, reading := range readings {
			if reading != '.' {
				got = s.note(time.Unix(int64(60*minute), 0), reading == 's', limit)
			}
		}
		if got != want {
			t.Errorf("%s: %v, want %v", readings, got, want)
		}
	}
}

type totalNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	custody string
}

func (n totalNode) GetMarkets(context.Context, *connect.Request[halyardv1.GetMarketsRequest]) (*connect.Response[halyardv1.GetMarketsResponse], error) {
	return connect.NewResponse(&halyardv1.GetMarketsResponse{Height: 1, Custody: n.custody}), nil
}

func (totalNode) GetAccount(context.Context, *connect.Request[halyardv1.GetAccountRequest]) (*connect.Response[halyardv1.GetAccountResponse], error) {
	return connect.NewResponse(&halyardv1.GetAccountResponse{Height: 1, Equity: "0"}), nil
}

func TestNoOneValidatorDecidesTheLedgersTotal(t *testing.T) {
	for _, lie := range []string{"1", "9000"} {
		p := new(program)
		for _, custody := range []string{lie, "500", "500", "500"} {
			c, err := NewLedger(client.Config{Genesis: testkit.Genesis(4, 1), Endpoints: []string{serve(t, totalNode{custody: custody})}, Patience: time.Minute})
			require.NoError(t, err)
			t.Cleanup(c.Close)
			p.validators = append(p.validators, c)
		}
		total, err := p.ownedOnLedger(t.Context())
		require.NoError(t, err)
		require.Equal(t, 500*unit.USD, total)
	}
}

func TestSilenceAfterAShortReadingDoesNotClearIt(t *testing.T) {
	queuedAt := time.Unix(100, 0)
	for _, isShort := range []bool{false, true} {
		var s shortage
		s.noteBlock(queuedAt, isShort)
		s.note(queuedAt, isShort, time.Hour)
		for range shortReadings {
			s.noteFailure()
		}
		require.Equal(t, isShort, s.hasLastedSince(queuedAt))
	}
}

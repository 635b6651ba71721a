package follow

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

func TestEachEndNamesWhatTheOtherDoesNotShare(t *testing.T) {
	g, upgraded := testkit.Genesis(1, 1), testkit.Genesis(1, 1)
	upgraded.Upgrade.Height = 90
	headersOf := func(g *genesis.Genesis) http.Header {
		h := http.Header{}
		greetingOf(g).addTo(h)
		return h
	}
	for want, other := range map[string]http.Header{
		"<nil>":                headersOf(g),
		"another genesis":      headersOf(testkit.Genesis(2, 1)),
		"another upgrade.json": headersOf(upgraded),
		`"2" and "1"`:          {"Halyard-Genesis": {g.Hash().String()}},
	} {
		if got := fmt.Sprint(greetingOf(g).check(other)); !strings.Contains(got, want) {
			t.Errorf("the error is %s, which does not say %s", got, want)
		}
	}
}

func TestAnUpstreamOfTheSecondReleaseIsGivenNothingUntilItIsUpgraded(t *testing.T) {
	status := (&Status{Current: true, Height: 7}).Append(nil)
	answer, orders := status[:len(status)-1], 0 // That release's lacks the last field.
	mux := http.NewServeMux()
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) { w.Write(answer) })
	mux.HandleFunc("/orders", func(w http.ResponseWriter, r *http.Request) {
		orders++
		answerWith(nil)(w, r)
	})
	addresses := []Address{{HostPort: "upstream.invalid:1"}}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	u := ups.all[0]
	u.client = &http.Client{Transport: inMemory{mux}}
	send := func() error {
		ups.poll(t.Context(), u)
		_, err := askVerdicts(t.Context(), u, []*parcel{parcelOf(1, placement)})
		return err
	}

	require.ErrorContains(t, send(), "0.2.0")
	require.Equal(t, down, u.standing())
	require.Zero(t, orders)
	answer = status
	require.NoError(t, send())
	require.NotEqual(t, down, u.standing())
}

package follow

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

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

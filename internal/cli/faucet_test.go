package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// nowhere is a URL at which nothing listens.
const nowhere = "http://127.0.0.1:1"

func TestTheFaucetCommandExitsWithOneOnlyIfNothingWasDeposited(t *testing.T) {
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	answering := func(status int) string {
		return serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
	}
	for _, c := range []struct {
		name, faucet string
		want         int
	}{
		{"is not running", nowhere, 1},
		{"refuses", answering(http.StatusBadRequest), 1},
		{"does not know", answering(http.StatusServiceUnavailable), statusUnknown},
		{"hangs up", serve(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }), statusUnknown},
		{"pays, and no validator answers", answering(http.StatusOK), statusDoneInPart},
	} {
		var output strings.Builder
		args := []string{"faucet", "100", unit.Address{1}.String(), "--network", networkWithFaucet(t, c.faucet)}
		if status := Run(t.Context(), args, &output, &output); status != c.want {
			t.Errorf("the faucet %s: status %d, want %d: %s", c.name, status, c.want, &output)
		}
	}
}

// networkWithFaucet writes the files of a network whose validators are all down, and returns their folder.
func networkWithFaucet(t *testing.T, faucet string) string {
	t.Helper()
	text, err := os.ReadFile("../../docs/protocol-verdicts.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors struct {
		Networks map[string]struct{ Genesis string }
	}
	if err := json.Unmarshal(text, &vectors); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, config.GenesisFile), []byte(vectors.Networks["four"].Genesis), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := (config.Directory{Endpoints: []string{nowhere}, Faucet: faucet}).Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

// An error that is no refusal has any text that its node likes. This one would wipe its line, and write a false result there.
func TestANodesErrorCannotSteerTheTerminal(t *testing.T) {
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, `{"code": "invalid_argument", "message": "\u001b[2K\rDeposited 1000 USD"}`)
	}))
	node.Config.Protocols = new(http.Protocols)
	node.Config.Protocols.SetUnencryptedHTTP2(true)
	node.Start()
	defer node.Close()
	genesis, err := testkit.Genesis(1, 1).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	network := fmt.Appendf(nil, `{"genesis": "genesis.json", "endpoints": [%q]}`, node.URL)
	for name, text := range map[string][]byte{"genesis.json": genesis, "network.json": network} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}

	var printed strings.Builder
	Run(t.Context(), []string{"markets", "--network", dir}, &printed, &printed)
	if !strings.Contains(printed.String(), "Deposited 1000 USD") {
		t.Fatalf("the node's error was not shown: %q", &printed)
	}
	if strings.ContainsAny(printed.String(), "\x1b\r") {
		t.Errorf("it printed %q", &printed)
	}
}

package trader

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/payees"
)

func TestTheCommandReadsPayeesAsEveryClientDoes(t *testing.T) {
	t.Setenv("HALYARD_HOME", t.TempDir())
	for _, row := range payees.Table(t) {
		for _, text := range []string{row.Text, row.Text + "/1"} {
			_, err := new(session).payee(text)
			require.Equal(t, row.IsPayee, err == nil, "%q as a payee (%s): %v", text, row.Why, err)
		}
		require.Equal(t, row.IsDestination, checkDestination(row.Text) == nil, "%q as a destination (%s)", row.Text, row.Why)
	}
}

func TestTheCommandPaysNoKeyThatCannotSpend(t *testing.T) {
	t.Setenv("HALYARD_HOME", t.TempDir())
	inFile, inAgent := testkit.Key("bob"), testkit.Key("savings")
	public, err := ssh.NewPublicKey(inAgent.Public())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(keysDir(), 0o700))
	require.NoError(t, os.WriteFile(keyPath("savings"), ssh.MarshalAuthorizedKey(public), 0o600))
	require.NoError(t, os.WriteFile(keyPath("bob"), keyfile.Plain(inFile), 0o600))
	s := new(session)
	s.directory.Bridge.ChainID, s.directory.Bridge.Address = 1, testkit.Address("bridge")
	bridge := s.directory.Bridge.Address.String()

	for _, text := range []string{"bob", "bob/1", keyPath("bob"), addressOf(inFile).String()} {
		_, err := s.payee(text)
		require.NoError(t, err, text)
	}
	for _, text := range []string{"savings", "savings/1", keyPath("savings"), addressOf(inAgent).String(), bridge, bridge + "/1"} {
		_, err := s.payee(text)
		require.ErrorIs(t, err, usage.Err, text)
	}
}

func TestTheCommandDoesNotPayTheTokensContract(t *testing.T) {
	token := testkit.Address("token")
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		result := fmt.Sprintf(`{"number":"0x1","timestamp":"0x1","hash":"0x%064x"}`, 1)
		if call, _ := io.ReadAll(r.Body); strings.Contains(string(call), "eth_call") {
			result = fmt.Sprintf(`"0x%064x%s"`, token[:], strings.Repeat("0", 14*64)) // The contract's status begins with its token.
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,"result":%s}`, result)
	}))
	defer node.Close()
	t.Setenv("HALYARD_EVM", node.URL)
	s := &session{timeout: time.Hour}
	s.directory.Bridge.ChainID = 1

	require.ErrorIs(t, s.checkNotToken(t.Context(), token.String()), usage.Err)
	require.ErrorIs(t, s.checkNotToken(t.Context(), token.String()+"/1"), usage.Err)
	require.NoError(t, s.checkNotToken(t.Context(), testkit.Address("bob").String()))
}

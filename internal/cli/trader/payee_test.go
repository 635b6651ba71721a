package trader

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/payees"
	"github.com/halyard-exchange/halyard/protocol/unit"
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
	s.directory.Bridge.ChainID, s.directory.Bridge.Address = 1, unit.Address{0xb1}

	for _, text := range []string{"bob", "bob/1", keyPath("bob"), addressOf(inFile).String()} {
		_, err := s.payee(text)
		require.NoError(t, err, text)
	}
	for _, text := range []string{"savings", "savings/1", keyPath("savings"), addressOf(inAgent).String(), "0xb1" + strings.Repeat("0", 38)} {
		_, err := s.payee(text)
		require.ErrorIs(t, err, usage.Err, text)
	}
}

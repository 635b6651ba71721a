package remotesigner

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/stretchr/testify/require"
)

// CometBFT's own limit is 5 s. A read can only end late, so the shortest of a few tells the two apart on a busy machine.
func TestAReadFromAHungSignerEndsAfterTwoSeconds(t *testing.T) {
	for _, network := range []string{"tcp", "unix"} {
		t.Run(network, func(t *testing.T) {
			p := newPair(t)
			if network == "unix" {
				dir, err := os.MkdirTemp("", "") // A socket's path must be short.
				require.NoError(t, err)
				defer os.RemoveAll(dir)
				p.link.Address = "unix://" + filepath.Join(dir, "s")
			}
			listener, err := listen(p.link)
			require.NoError(t, err)
			defer listener.Close()
			signer, err := net.Dial(network, listener.Addr().String())
			require.NoError(t, err)
			defer signer.Close()
			if network == "tcp" {
				go func() { _, _ = conn.MakeSecretConnection(signer, cmted25519.PrivKey(consensusKey)) }() // Accept reports a failure.
			}
			c, err := listener.Accept()
			require.NoError(t, err)
			defer c.Close()
			for range 3 {
				began := time.Now()
				_, err := c.Read(make([]byte, 1))
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
				if time.Since(began) < 2*answerWait {
					return
				}
			}
			t.Fatal("every read outlasted answerWait by far")
		})
	}
}

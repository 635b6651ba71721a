package keyfile

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// agentPatience leaves time for someone to touch a token, or to approve on a screen.
const agentPatience = time.Minute

// An agentKey is a key in an SSH agent, which may in turn keep it in a token or another machine.
// An agent signs an ssh-ed25519 key's messages as they are, so its signatures are Halyard's too.
type agentKey struct{ public ssh.PublicKey }

func parseAgentKey(text []byte) (*agentKey, error) {
	public, _, _, _, err := ssh.ParseAuthorizedKey(text)
	if err != nil {
		return nil, errors.New("it is no SSH public key")
	}
	if public.Type() != ssh.KeyAlgoED25519 {
		return nil, fmt.Errorf("its key is of type %s, and only %s signs as Halyard needs", public.Type(), ssh.KeyAlgoED25519)
	}
	return &agentKey{public}, nil
}

func (k *agentKey) Public() crypto.PublicKey {
	return k.public.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)
}

// Sign connects each time, so that a daemon outlasts a restart of its agent.
func (k *agentKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	socket := os.Getenv("SSH_AUTH_SOCK")
	if socket == "" {
		return nil, errors.New("the key is in an SSH agent, and $SSH_AUTH_SOCK names none")
	}
	conn, err := net.DialTimeout("unix", socket, agentPatience)
	if err != nil {
		return nil, fmt.Errorf("reaching the SSH agent: %w", err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(agentPatience)) // The call reports a dead connection.
	sig, err := agent.NewClient(conn).Sign(k.public, message)
	if err != nil {
		return nil, fmt.Errorf("the SSH agent did not sign; see that ssh-add -l lists %s: %w", ssh.FingerprintSHA256(k.public), err)
	}
	return sig.Blob, nil
}

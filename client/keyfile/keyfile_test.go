package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/halyard-exchange/halyard/protocol/signature"
)

var key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, 32))

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "a.key")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func cheaplyLocked(t *testing.T, passphrase string) string {
	text, err := lock(key, passphrase, 16)
	require.NoError(t, err)
	return string(text)
}

func TestALockedKeyOpensOnlyWithItsPassphrase(t *testing.T) {
	t.Setenv(newPassphraseVariable, fileWith(t, "pâté de foie \n"))
	text, err := Locked(key)
	require.NoError(t, err)
	require.NotContains(t, string(text), hex.EncodeToString(key.Seed()))
	path := fileWith(t, string(text))

	t.Setenv(passphraseVariable, fileWith(t, "pâté de foie"))
	public, err := PublicKey(path)
	require.NoError(t, err)
	require.Equal(t, signature.KeyOf(key), public)
	_, err = Read(path)
	require.ErrorIs(t, err, ErrPassphrase)

	t.Setenv(passphraseVariable, fileWith(t, "\ufeffpâté de foie \r\n")) // as Notepad saves it
	got, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, key, got)
}

// The files were written by geth 1.17, by the npm package ox, and by release 0.3.0 with a low cost.
func TestOtherProgramsKeystoresOpen(t *testing.T) {
	t.Setenv(passphraseVariable, fileWith(t, "open sesame\n"))
	for _, name := range []string{"geth.json", "pbkdf2.json", "halyard-0.3.0.json"} {
		text, err := os.ReadFile(filepath.Join("testdata", name))
		require.NoError(t, err)
		got, err := Read(fileWith(t, string(text)))
		require.NoError(t, err, name)
		require.Equal(t, key, got, name)
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	t.Setenv(passphraseVariable, fileWith(t, "x"))
	good := cheaplyLocked(t, "x")
	_, iv, _ := strings.Cut(good, `"iv": "`)
	for cause, text := range map[string]string{
		"64 hex digits":          "abc",
		"no keystore":            good[:len(good)/2],
		"its version is 4":       strings.Replace(good, `"version": 3`, `"version": 4`, 1),
		"not aes-128-ctr":        strings.Replace(good, "-ctr", "-cbc", 1),
		"16 times the usual":     strings.Replace(good, `"n": 16`, `"n": 1099511627776`, 1),
		"must be scrypt":         strings.Replace(good, `"r": 8`, `"r": 0`, 1),
		"wrong size":             strings.Replace(good, iv[:32], iv[:30], 1),
		"not the one that it":    strings.Replace(good, iv[:32], strings.Repeat("0", 32), 1),
		"no SSH public key":      "ssh-ed25519 AAAA",
		"only decrees and depos": string(ssh.MarshalAuthorizedKey(sshKey(t))),
	} {
		_, err := Read(fileWith(t, text))
		require.ErrorContains(t, err, cause)
	}
	t.Setenv(newPassphraseVariable, fileWith(t, "\n"))
	_, err := Locked(key)
	require.ErrorContains(t, err, "is empty")
}

func sshKey(t *testing.T) ssh.PublicKey {
	public, err := ssh.NewPublicKey(key.Public())
	require.NoError(t, err)
	return public
}

func TestAKeyInAnAgentSignsAsIfItWereHere(t *testing.T) {
	folder, err := os.MkdirTemp("", "agent") // A socket's path must be short.
	require.NoError(t, err)
	defer os.RemoveAll(folder)
	listener, err := net.Listen("unix", filepath.Join(folder, "s"))
	require.NoError(t, err)
	defer listener.Close()
	ring := agent.NewKeyring()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = agent.ServeAgent(ring, conn)
			conn.Close()
		}
	}()
	t.Setenv("SSH_AUTH_SOCK", listener.Addr().String())
	path := fileWith(t, string(ssh.MarshalAuthorizedKey(sshKey(t))))
	require.NoError(t, os.Chmod(path, 0o644)) // It holds no secret.
	signer, err := Signer(path)
	require.NoError(t, err)
	require.Equal(t, signature.KeyOf(key), KeyOf(signer))

	_, err = Sign(signer, []byte("a decree"))
	require.ErrorContains(t, err, "ssh-add -l")
	require.NoError(t, ring.Add(agent.AddedKey{PrivateKey: key}))
	sig, err := Sign(signer, []byte("a decree"))
	require.NoError(t, err)
	require.Equal(t, signature.Sign(key, []byte("a decree")), sig)
}

// Package keyfile reads a key from its file, which takes one of three forms:
//
//   - The key's 32 bytes in hex.
//   - Those bytes under a passphrase, in Ethereum's keystore format. The passphrase comes from the file
//     that $HALYARD_PASSPHRASE_FILE names, or else from the terminal.
//   - An ssh-ed25519 public key, whose private half stays in the SSH agent at $SSH_AUTH_SOCK. Only [Signer] can use it.
//
// A file that holds a secret must be readable by its owner alone.
package keyfile

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A file has one of its three forms set.
type file struct {
	path   string
	plain  ed25519.PrivateKey
	locked *keystore
	agent  *agentKey
}

func open(path string) (*file, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f, text := &file{path: path}, bytes.TrimSpace(textfile.Text(raw))
	switch {
	case bytes.HasPrefix(text, []byte("ssh-")), bytes.HasPrefix(text, []byte("sk-")), bytes.HasPrefix(text, []byte("ecdsa-")):
		f.agent, err = parseAgentKey(text)
	case info.Mode().Perm()&0o077 != 0:
		return nil, fmt.Errorf("other users can use %s: run chmod 600 on it", path)
	case bytes.HasPrefix(text, []byte("{")):
		f.locked, err = parseKeystore(text)
	default:
		seed, err := hex.DecodeString(string(bytes.TrimPrefix(text, []byte("0x")))) // wallets export that
		if err != nil || len(seed) != ed25519.SeedSize {
			return nil, fmt.Errorf("%s must hold %d hex digits, a keystore or an SSH public key", path, 2*ed25519.SeedSize)
		}
		f.plain = ed25519.NewKeyFromSeed(seed)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// Read gives the key in a file, and asks for its passphrase if it has one. An Ethereum key is the result's Seed.
func Read(path string) (ed25519.PrivateKey, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return f.key()
}

func (f *file) key() (ed25519.PrivateKey, error) {
	switch {
	case f.agent != nil:
		return nil, fmt.Errorf("%s names a key in an SSH agent, which can sign only decrees and deposits", f.path)
	case f.locked == nil:
		return f.plain, nil
	}
	passphrase, err := askPassphrase("Passphrase of "+f.path, passphraseVariable)
	if err != nil {
		return nil, fmt.Errorf("%s is locked: %w", f.path, err)
	}
	key, err := f.locked.unlock(passphrase)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return key, nil
}

// PublicKey gives the public half of the key in a file. It needs a passphrase only for another program's keystore.
func PublicKey(path string) (unit.Key, error) {
	f, err := open(path)
	switch {
	case err != nil:
		return unit.Key{}, err
	case f.agent != nil:
		return KeyOf(f.agent), nil
	case f.locked != nil && f.locked.PublicKey != nil:
		return *f.locked.PublicKey, nil
	}
	key, err := f.key()
	if err != nil {
		return unit.Key{}, err
	}
	return signature.KeyOf(key), nil
}

// IsInAgent reports whether a file names a key that stays in an SSH agent. Such a key can sign no payment.
func IsInAgent(path string) bool {
	f, err := open(path)
	return err == nil && f.agent != nil
}

// Signer is Read for a caller that can do with a key that stays in an SSH agent.
func Signer(path string) (crypto.Signer, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	if f.agent != nil {
		return f.agent, nil
	}
	return f.key()
}

// KeyOf is the public half of what Signer has returned.
func KeyOf(s crypto.Signer) unit.Key { return unit.Key(s.Public().(ed25519.PublicKey)) }

// Sign signs a message with what Signer has returned.
func Sign(s crypto.Signer, message []byte) (signature.Signature, error) {
	sig, err := s.Sign(nil, message, crypto.Hash(0))
	if err != nil {
		return signature.Signature{}, err
	}
	if !ed25519.Verify(s.Public().(ed25519.PublicKey), message, sig) {
		return signature.Signature{}, errors.New("the signer gave a signature that is not its key's")
	}
	return signature.Signature(sig), nil
}

// Plain is the text of a file that holds a key in the clear.
func Plain(key ed25519.PrivateKey) []byte { return fmt.Appendf(nil, "%x\n", key.Seed()) }

// Locked is the text of a file that holds a key under a new passphrase. That comes from the file which
// $HALYARD_NEW_PASSPHRASE_FILE or else $HALYARD_PASSPHRASE_FILE names, or is asked for twice.
func Locked(key ed25519.PrivateKey) ([]byte, error) {
	passphrase, err := askNewPassphrase()
	if err != nil {
		return nil, err
	}
	return lock(key, passphrase, standardCost)
}

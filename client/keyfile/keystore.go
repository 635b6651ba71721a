package keyfile

// This file is version 3 of Web3 Secret Storage, which geth, Foundry and most wallets write.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/crypto/scrypt"
	"golang.org/x/crypto/sha3"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// standardCost is scrypt's N, as in geth: a guess takes 256 MiB and about half a second.
	standardCost = 1 << 18
	// A file may ask for four times that memory and sixteen times that work, so that a damaged one cannot hang its reader.
	maxMemory, maxWork = 4 * 8 * standardCost, 16 * 8 * standardCost
	derivedBytes       = 32
)

// ErrPassphrase says that a passphrase does not open its file.
var ErrPassphrase = errors.New("the passphrase is wrong, or the file is damaged")

type keystore struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	// PublicKey is Halyard's own. There is no "address", since money that went to the Ethereum address of a Halyard key would miss its account.
	PublicKey *unit.Key `json:"halyard_public_key,omitempty"`
	Crypto    struct {
		Cipher       string   `json:"cipher"`
		Ciphertext   hexBytes `json:"ciphertext"`
		CipherParams struct {
			IV hexBytes `json:"iv"`
		} `json:"cipherparams"`
		KDF       string    `json:"kdf"`
		KDFParams kdfParams `json:"kdfparams"`
		MAC       hexBytes  `json:"mac"`
	} `json:"crypto"`
}

type kdfParams struct {
	Length int      `json:"dklen"`
	Salt   hexBytes `json:"salt"`

	N int `json:"n,omitempty"` // These are scrypt's,
	R int `json:"r,omitempty"`
	P int `json:"p,omitempty"`

	Rounds int    `json:"c,omitempty"` // and these pbkdf2's.
	PRF    string `json:"prf,omitempty"`
}

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x")))
	return err
}

func parseKeystore(text []byte) (*keystore, error) {
	k := new(keystore)
	if err := json.Unmarshal(text, k); err != nil {
		return nil, fmt.Errorf("it is no keystore: %w", err)
	}
	switch c := &k.Crypto; {
	case k.Version != 3:
		return nil, fmt.Errorf("only keystores of version 3 can be read, and its version is %d", k.Version)
	case c.Cipher != "aes-128-ctr":
		return nil, fmt.Errorf("its cipher is %q, and not aes-128-ctr", c.Cipher)
	case len(c.Ciphertext) != ed25519.SeedSize || len(c.CipherParams.IV) != aes.BlockSize || c.KDFParams.Length < derivedBytes:
		return nil, errors.New("its ciphertext, iv or dklen has the wrong size")
	}
	return k, nil
}

func (k *keystore) derive(passphrase string) ([]byte, error) {
	within := func(n, most int) bool { return n > 0 && n <= most }
	switch kdf, p := k.Crypto.KDF, &k.Crypto.KDFParams; {
	case kdf == "scrypt" && within(p.N, maxMemory) && within(p.R, maxMemory/p.N) && within(p.P, maxWork/p.N/p.R):
		return scrypt.Key([]byte(passphrase), p.Salt, p.N, p.R, p.P, derivedBytes)
	case kdf == "pbkdf2" && p.PRF == "hmac-sha256" && within(p.Rounds, maxWork):
		return pbkdf2.Key(sha256.New, passphrase, p.Salt, p.Rounds, derivedBytes)
	}
	return nil, errors.New("its kdf must be scrypt, or pbkdf2 with hmac-sha256, at no more than 16 times the usual cost")
}

// crypt both encrypts and decrypts.
func (k *keystore) crypt(derived, text []byte) []byte {
	block, _ := aes.NewCipher(derived[:16]) // It fails only for another size.
	out := make([]byte, len(text))
	cipher.NewCTR(block, k.Crypto.CipherParams.IV).XORKeyStream(out, text)
	return out
}

func (k *keystore) mac(derived []byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(derived[16:])
	hash.Write(k.Crypto.Ciphertext)
	return hash.Sum(nil)
}

func (k *keystore) unlock(passphrase string) (ed25519.PrivateKey, error) {
	derived, err := k.derive(passphrase)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(k.mac(derived), k.Crypto.MAC) != 1 {
		return nil, ErrPassphrase
	}
	key := ed25519.NewKeyFromSeed(k.crypt(derived, k.Crypto.Ciphertext))
	if k.PublicKey != nil && *k.PublicKey != signature.KeyOf(key) { // The format's mac covers neither that nor the iv.
		return nil, errors.New("it is damaged: the key in it is not the one that it names")
	}
	return key, nil
}

func lock(key ed25519.PrivateKey, passphrase string, cost int) ([]byte, error) {
	random := func(n int) []byte {
		b := make([]byte, n)
		rand.Read(b)
		return b
	}
	id := random(16)
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // which makes it a random UUID
	k := &keystore{Version: 3, ID: fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), PublicKey: new(signature.KeyOf(key))}
	c := &k.Crypto
	c.Cipher, c.CipherParams.IV = "aes-128-ctr", random(aes.BlockSize)
	c.KDF, c.KDFParams = "scrypt", kdfParams{Length: derivedBytes, Salt: random(32), N: cost, R: 8, P: 1}
	derived, err := k.derive(passphrase)
	if err != nil {
		return nil, err
	}
	c.Ciphertext = k.crypt(derived, key.Seed())
	c.MAC = k.mac(derived)
	text, err := json.MarshalIndent(k, "", "  ")
	return append(text, '\n'), err
}

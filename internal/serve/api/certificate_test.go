package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestACertificateAndKeyLoadWithAByteOrderMark(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	leaf, leafErr := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, private.Public(), private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(leafErr, keyErr); err != nil {
		t.Fatal(err)
	}
	save := func(kind string, contents []byte) string {
		path := filepath.Join(t.TempDir(), "saved.pem")
		if err := os.WriteFile(path, append([]byte("\ufeff"), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: contents})...), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	if _, err := LoadCertificate(save("CERTIFICATE", leaf), save("PRIVATE KEY", key)); err != nil {
		t.Error(err)
	}
}

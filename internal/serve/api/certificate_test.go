package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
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

func TestACertificateOutsideItsDatesNeverReplacesAGoodOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		private, path := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), filepath.Join(t.TempDir(), "pair.pem")
		key, err := x509.MarshalPKCS8PrivateKey(private)
		require.NoError(t, err)
		issue := func(from, to time.Duration) (expires time.Time) {
			template := &x509.Certificate{NotBefore: time.Now().Add(from), NotAfter: time.Now().Add(to)}
			leaf, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
			require.NoError(t, err)
			pair := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
			require.NoError(t, os.WriteFile(path, pair, 0o600))
			return template.NotAfter.UTC()
		}
		good := issue(0, time.Hour)
		c, err := LoadCertificate(path, path)
		require.NoError(t, err)
		go func() { _ = c.Follow(t.Context(), slog.New(slog.DiscardHandler)) }()
		requireAfter := func(wait time.Duration, expires time.Time, trouble string) {
			time.Sleep(wait)
			synctest.Wait()
			require.Equal(t, expires, c.Expires())
			require.Contains(t, fmt.Sprint(c.Trouble()), trouble)
		}
		issue(-time.Hour, -time.Minute)
		requireAfter(rereadEvery, good, "expired")
		early := issue(time.Minute, 2*time.Minute)
		requireAfter(rereadEvery, good, "not valid until")
		requireAfter(time.Minute, early, "<nil>")
		requireAfter(time.Minute, early, "expired")
	})
}

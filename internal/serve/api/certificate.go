package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/acme"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/textfile"
)

const (
	// rereadEvery is how soon a renewed certificate is served.
	rereadEvery = 2 * time.Second
	// firstCertificateWait is how long a handshake waits if there is no certificate yet.
	firstCertificateWait = 5 * time.Second
)

// A Certificate is the API's TLS certificate, from files or from an ACME authority. It is renewed with no restart, and
// the last good one is served meanwhile.
type Certificate struct {
	pair    *watch.Value[*tls.Certificate] // nil until an authority has given the first
	trouble *watch.Value[error]

	follow    func(context.Context, *slog.Logger)
	challenge func(*tls.ClientHelloInfo) (*tls.Certificate, error) // answers an authority; nil for files
}

func newCertificate() *Certificate {
	return &Certificate{pair: watch.New[*tls.Certificate](nil), trouble: watch.New[error](nil)}
}

// LoadCertificate reads two PEM files.
func LoadCertificate(chainFile, keyFile string) (*Certificate, error) {
	first, err := readPair(chainFile, keyFile)
	if err != nil {
		return nil, err
	}
	c := newCertificate()
	c.pair.Store(first)
	c.trouble.Store(checkDates(first)) // It is served all the same, since a node must vote whatever its API can do.
	c.follow = func(ctx context.Context, logger *slog.Logger) {
		for watch.Sleep(ctx, rereadEvery) == nil {
			pair, err := readPair(chainFile, keyFile)
			if err == nil {
				err = checkDates(pair)
			}
			if last := c.Trouble(); err == nil {
				c.serve(pair, logger)
			} else if last == nil || last.Error() != err.Error() {
				logger.Warn("keeping the old TLS certificate", "err", err)
			}
			c.trouble.Store(err)
		}
	}
	return c, nil
}

func readPair(chainFile, keyFile string) (*tls.Certificate, error) {
	chain, err := os.ReadFile(chainFile)
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(textfile.Text(chain), textfile.Text(key))
	return &pair, err
}

// checkDates fails for a certificate that clients would refuse just now.
func checkDates(pair *tls.Certificate) error {
	switch now, leaf := time.Now(), pair.Leaf; {
	case now.After(leaf.NotAfter):
		return fmt.Errorf("the one in the file expired at %s", leaf.NotAfter.UTC().Format(time.RFC3339))
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("the one in the file is not valid until %s", leaf.NotBefore.UTC().Format(time.RFC3339))
	}
	return nil
}

// Follow takes up renewals until ctx ends. Open connections are not disturbed.
func (c *Certificate) Follow(ctx context.Context, logger *slog.Logger) error {
	c.follow(ctx, logger)
	return ctx.Err()
}

func (c *Certificate) serve(pair *tls.Certificate, logger *slog.Logger) {
	if last := c.pair.Load(); last == nil || !slices.EqualFunc(last.Certificate, pair.Certificate, bytes.Equal) {
		c.pair.Store(pair)
		logger.Info("serving a new TLS certificate", "expires", c.Expires())
	}
}

// Expires is the end of the certificate being served, or zero if there is none yet.
func (c *Certificate) Expires() time.Time {
	if pair := c.pair.Load(); pair != nil {
		return pair.Leaf.NotAfter
	}
	return time.Time{}
}

// Trouble says why there is no certificate, or no newer one.
func (c *Certificate) Trouble() error { return c.trouble.Load() }

// Listener speaks TLS on port, for a server from NewServer.
func (c *Certificate) Listener(port net.Listener) net.Listener {
	protocols := []string{"h2", "http/1.1"}
	if c.challenge != nil {
		protocols = append(protocols, acme.ALPNProto)
	}
	return tls.NewListener(port, &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: protocols, GetCertificate: c.forHandshake})
}

func (c *Certificate) forHandshake(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if c.challenge != nil && slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
		return c.challenge(hello)
	}
	ctx, cancel := context.WithTimeout(hello.Context(), firstCertificateWait)
	defer cancel()
	return c.pair.Await(ctx, func(pair *tls.Certificate) bool { return pair != nil })
}

package api

// This file gets the API's certificate from an ACME authority, such as Let's Encrypt.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// The wait after a failed order doubles between these. Let's Encrypt allows five failures an hour.
const firstOrderWait, longestOrderWait = 2 * time.Minute, time.Hour

// ACME says for which name to get a certificate, and from whom.
type ACME struct {
	Directory string // the authority's URL
	Host      string
	Folder    string // keeps the account's key and the certificate
	Client    *http.Client
}

// NewACMECertificate dials nothing until Follow, and the port must be served by then: the authority calls it back.
// Renewals go on for the life of the process, so make only one.
//
// Only Follow orders certificates. A handshake is given the one at hand, whatever it asks for, so no caller can spend the
// authority's limits, and none waits for an authority that is down.
func NewACMECertificate(a ACME) *Certificate {
	manager := &autocert.Manager{
		Prompt: autocert.AcceptTOS, Cache: autocert.DirCache(a.Folder), HostPolicy: autocert.HostWhitelist(a.Host),
		Client: &acme.Client{DirectoryURL: a.Directory, HTTPClient: a.Client, UserAgent: "halyard"},
	}
	c := newCertificate()
	c.challenge = manager.GetCertificate
	c.follow = func(ctx context.Context, logger *slog.Logger) {
		for wait := firstOrderWait; ctx.Err() == nil; {
			pair, err := obtain(ctx, manager, a.Host)
			if err == nil {
				c.serve(pair, logger)
				c.trouble.Store(whyOverdue(pair))
				_ = watch.Sleep(ctx, rereadEvery) // The manager renews by itself. This only takes up the result.
			} else if ctx.Err() == nil {
				c.trouble.Store(fmt.Errorf("none could be had for %s: %w. %s", a.Host, err, acmeAdvice))
				logger.Warn("the API has no TLS certificate", "err", c.Trouble(), "next_try_in", wait)
				_ = watch.Sleep(ctx, wait)
				wait = min(2*wait, longestOrderWait)
			}
		}
	}
	return c
}

const acmeAdvice = "The authority must reach listen.api at port 443 of that name"

// obtain gives the certificate that the manager has, or has it order one. The manager takes no context, and may take minutes.
func obtain(ctx context.Context, manager *autocert.Manager, host string) (*tls.Certificate, error) {
	type result struct {
		pair *tls.Certificate
		err  error
	}
	done := make(chan result, 1)
	go func() {
		takesECDSA := []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}
		pair, err := manager.GetCertificate(&tls.ClientHelloInfo{ServerName: host, CipherSuites: takesECDSA})
		done <- result{pair, err}
	}()
	select {
	case r := <-done:
		return r.pair, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// whyOverdue stands in for the errors of renewals, which the manager keeps to itself. It renews when a third of the
// certificate's life is left, or 30 days if that is less.
func whyOverdue(pair *tls.Certificate) error {
	const month = 30 * 24 * time.Hour
	renewAt := min(pair.Leaf.NotAfter.Sub(pair.Leaf.NotBefore)/3, month)
	if time.Until(pair.Leaf.NotAfter) > renewAt*3/4 {
		return nil
	}
	return errors.New("its renewal is overdue. " + acmeAdvice)
}

package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/acmetest"
)

// acmePatience bounds waits that end as soon as their condition holds.
const acmePatience, acmePoll = 2 * time.Minute, 20 * time.Millisecond

func loopbackPort(t *testing.T) net.Listener {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { port.Close() })
	return port
}

func serveByACME(t *testing.T, port net.Listener, ca *acmetest.Authority, folder string) *Certificate {
	c := NewACMECertificate(ACME{Directory: ca.URL + "/directory", Host: acmetest.Host, Folder: folder, Client: ca.Client()})
	server := NewServer(http.NotFoundHandler())
	server.ErrorLog = log.New(io.Discard, "", 0)
	go server.Serve(c.Listener(port))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- c.Follow(ctx, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { cancel(); <-done; server.Close() })
	return c
}

func certified(port net.Listener, ca *acmetest.Authority, edit func(*tls.Config)) (*x509.Certificate, error) {
	config := &tls.Config{ServerName: acmetest.Host, RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(ca.Root)
	edit(config)
	conn, err := tls.Dial("tcp", port.Addr().String(), config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

func TestACertificateIsOrderedOnceAndOutlivesARestartAndItsAuthority(t *testing.T) {
	t.Parallel()
	port, folder := loopbackPort(t), t.TempDir()
	ca := acmetest.Start(t, port.Addr().String(), 0)
	c := serveByACME(t, port, ca, folder)
	require.Eventually(t, func() bool { return !c.Expires().IsZero() }, acmePatience, acmePoll)
	first, err := certified(port, ca, func(*tls.Config) {})
	require.NoError(t, err)
	require.Equal(t, first.NotAfter, c.Expires())
	require.NoError(t, c.Trouble())

	_, err = certified(port, ca, func(c *tls.Config) { c.ServerName = "other.halyard.invalid" })
	require.ErrorContains(t, err, "not other.halyard.invalid")
	_, err = certified(port, ca, func(c *tls.Config) {
		c.MaxVersion, c.CipherSuites = tls.VersionTLS12, []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}
	})
	require.Error(t, err)
	require.Equal(t, 1, ca.Orders(), "no caller may cause an order")

	ca.Close()
	port = loopbackPort(t)
	c = serveByACME(t, port, ca, folder)
	require.Eventually(t, func() bool { return !c.Expires().IsZero() }, acmePatience, acmePoll)
	again, err := certified(port, ca, func(*tls.Config) {})
	require.NoError(t, err)
	require.Equal(t, first.Raw, again.Raw)
}

func TestAnOldCertificateIsRenewedWithNoRestart(t *testing.T) {
	t.Parallel()
	port := loopbackPort(t)
	ca := acmetest.Start(t, port.Addr().String(), acmetest.Life-24*time.Hour)
	c := serveByACME(t, port, ca, t.TempDir())
	require.Eventually(t, func() bool { return time.Until(c.Expires()) > acmetest.Life/2 && c.Trouble() == nil }, acmePatience, acmePoll)
	renewed, err := certified(port, ca, func(*tls.Config) {})
	require.NoError(t, err)
	require.Equal(t, renewed.NotAfter, c.Expires())
	require.Equal(t, 2, ca.Orders())
}

func TestAPortThatTheAuthorityCannotReachIsNamedAsTheTrouble(t *testing.T) {
	t.Parallel()
	elsewhere := loopbackPort(t)
	go http.Serve(elsewhere, http.NotFoundHandler())
	ca := acmetest.Start(t, elsewhere.Addr().String(), 0)
	c := serveByACME(t, loopbackPort(t), ca, t.TempDir())
	require.Eventually(t, func() bool { return c.Trouble() != nil }, acmePatience, acmePoll)
	require.ErrorContains(t, c.Trouble(), "port 443")
	require.Zero(t, c.Expires())
}

func TestARenewalIsOverdueOnlyWellAfterItWasDue(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		life, left time.Duration
		isOverdue  bool
	}{{90 * day, 29 * day, false}, {90 * day, 22 * day, true}, {365 * day, 40 * day, false}, {6 * day, 2 * day, false}, {6 * day, day, true}} {
		end := time.Now().Add(c.left)
		err := whyOverdue(&tls.Certificate{Leaf: &x509.Certificate{NotBefore: end.Add(-c.life), NotAfter: end}})
		require.Equal(t, c.isOverdue, err != nil, "%+v", c)
	}
}

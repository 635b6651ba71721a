package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/acmetest"
)

func TestANodeGetsItsCertificateByACME(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("NOT RUN: only on Linux does SSL_CERT_FILE make the node trust the test's authority")
	}
	u := newUser(t, portsEach)
	dir, trusted := filepath.Join(u.home, "net"), filepath.Join(u.home, "authority.pem")
	u.run("init --dir %s --hosts 127.0.0.1 --port %d --prices %s", dir, u.apiPort, steadyPrices(t))
	home := config.HomeOf(dir, 0)
	settings, err := config.ReadConfig(home)
	must(t, err)
	ca := acmetest.Start(t, settings.Listen.API, 0)
	must(t, os.WriteFile(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ca.Certificate().Raw}), 0o600))
	settings.API.ACME, settings.API.PublicURL = ca.URL+"/directory", "https://"+acmetest.Host
	must(t, config.WriteConfig(home, settings))
	u.run("check --home %s", home)
	require.Zero(t, ca.Orders())

	node := u.command("node --home " + home)
	node.Env = append(node.Env, "SSL_CERT_FILE="+trusted)
	u.spawn(node)
	report := u.awaitStatus(home, "a certificate", func(r *health.Report) bool { return !r.Machine.CertificateExpires.IsZero() })
	roots := x509.NewCertPool()
	roots.AddCert(ca.Root)
	conn, err := tls.Dial("tcp", settings.Listen.API, &tls.Config{ServerName: acmetest.Host, RootCAs: roots, NextProtos: []string{"h2"}})
	must(t, err)
	defer conn.Close()
	require.Equal(t, "h2", conn.ConnectionState().NegotiatedProtocol)
	require.True(t, report.Machine.CertificateExpires.Equal(conn.ConnectionState().PeerCertificates[0].NotAfter))
	require.FileExists(t, filepath.Join(home, config.ACMEFolder, acmetest.Host))
}

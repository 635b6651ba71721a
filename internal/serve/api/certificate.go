package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/textfile"
)

// rereadEvery is how soon a renewed certificate is served.
const rereadEvery = 2 * time.Second

// A Certificate is the API's TLS certificate, as its files last were when they
// made a valid pair. Renewing it needs no restart, which would lose the book.
type Certificate struct {
	chainFile, keyFile string
	chain, key         []byte // as last read
	pair               atomic.Pointer[tls.Certificate]
}

// LoadCertificate reads two PEM files.
func LoadCertificate(chainFile, keyFile string) (*Certificate, error) {
	c := &Certificate{chainFile: chainFile, keyFile: keyFile}
	_, err := c.reread()
	return c, err
}

// Follow takes up changes to the files until ctx ends. Open connections are not disturbed.
func (c *Certificate) Follow(ctx context.Context, logger *slog.Logger) error {
	for complaint := ""; watch.Sleep(ctx, rereadEvery) == nil; {
		if renewed, err := c.reread(); renewed {
			complaint = ""
			logger.Info("serving a new TLS certificate", "expires", c.Expires())
		} else if err != nil && err.Error() != complaint {
			complaint = err.Error()
			logger.Warn("keeping the old TLS certificate", "err", err)
		}
	}
	return ctx.Err()
}

func (c *Certificate) reread() (renewed bool, err error) {
	chain, err := os.ReadFile(c.chainFile)
	if err != nil {
		return false, err
	}
	key, err := os.ReadFile(c.keyFile)
	if err != nil || c.pair.Load() != nil && bytes.Equal(chain, c.chain) && bytes.Equal(key, c.key) {
		return false, err
	}
	pair, err := tls.X509KeyPair(textfile.Text(chain), textfile.Text(key))
	if err != nil {
		return false, err
	}
	c.chain, c.key = chain, key
	c.pair.Store(&pair)
	return true, nil
}

// Expires is the end of the certificate being served.
func (c *Certificate) Expires() time.Time { return c.pair.Load().Leaf.NotAfter }

// Listener speaks TLS on port, for a server from NewServer.
func (c *Certificate) Listener(port net.Listener) net.Listener {
	return tls.NewListener(port, &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair.Load(), nil },
	})
}

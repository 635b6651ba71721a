package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/api"
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/health"
	"github.com/halyard-exchange/halyard/internal/remotesigner"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// guardAPI puts the limits by address, and TLS if there is a certificate, on the public port.
func (n *node) guardAPI() (err error) {
	settings := n.Settings.API
	n.door = api.NewDoor(api.Limits{
		Connections: settings.ConnectionsPerAddress, Calls: settings.CallsPerAddress,
		RequestsPerSecond: settings.RequestsPerSecond, Exempt: settings.Exempt,
	})
	if n.apiPort = n.door.Listener(n.apiPort); settings.TLSCertificate == "" {
		return nil
	}
	if n.certificate, err = api.LoadCertificate(settings.TLSCertificate, settings.TLSKey); err != nil {
		return fmt.Errorf("%w: api.tls_certificate: %w", config.ErrInvalid, err)
	}
	n.apiPort = n.certificate.Listener(n.apiPort)
	return nil
}

// servePublic serves the traders' port.
func (n *node) servePublic(ctx context.Context, group *errgroup.Group, handler http.Handler) {
	if n.certificate != nil {
		group.Go(func() error { return n.certificate.Follow(ctx, n.Logger) })
	}
	group.Go(func() error { return n.serve(ctx, n.apiPort, n.door.Handler(health.Probes(n.readiness, handler))) })
}

// serveAdmin answers about the validator's health from before it has read its
// disk until it closes. Other calls wait for it to start.
func (n *node) serveAdmin() {
	rest := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if running, err := n.running.Await(r.Context(), func(s *served) bool { return s != nil }); err == nil {
			running.admin.ServeHTTP(w, r)
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- n.serve(ctx, n.adminPort, health.Handler(n.report, rest)) }()
	n.opened = append(n.opened, func() error {
		cancel()
		if err := <-done; err != ctx.Err() {
			return err
		}
		return nil
	})
}

func (n *node) serve(ctx context.Context, port net.Listener, handler http.Handler) error {
	server := api.NewServer(handler)
	server.ErrorLog = slog.NewLogLogger(serverLog{n.Logger.Handler()}, slog.LevelWarn)
	defer context.AfterFunc(ctx, func() { server.Close() })() // not Shutdown: streams never end
	if err := server.Serve(port); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

// serverLog drops what net/http says of its callers, and keeps its report of a panic.
type serverLog struct{ slog.Handler }

func (l serverLog) Handle(ctx context.Context, r slog.Record) error {
	if !strings.Contains(r.Message, "panic") {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

// listenForSigner returns nil if the consensus key is on this machine.
func (c Config) listenForSigner(self unit.Validator) (*remotesigner.Link, error) {
	settings, key := c.Settings.Signer, c.Genesis.Validators[self].Key
	if settings.Listen == "" {
		return nil, nil
	}
	identity, _ := settings.IdentityOr(key) // Validate has read it
	link, err := remotesigner.Listen(remotesigner.LinkConfig{
		Address: settings.Listen, ChainID: c.Genesis.ChainID, ConsensusKey: key, NodeKey: c.Key, Identity: identity, Logger: c.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("%w: signer.listen: %w", config.ErrInvalid, err)
	}
	return link, nil
}

package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/outside"
	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/detour"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// listen binds the ports before anything is written, so that one in use changes nothing.
func (n *node) listen() (err error) {
	at := n.Settings.Listen
	trial, err := n.bind("consensus", at.Consensus) // the engine binds it again, much later
	if err != nil {
		return err
	}
	defer trial.Close()
	if err := n.listenForClients(); err != nil {
		return err
	}
	control, err := n.newMesh("control", at.Control, func(p config.Peer) string { return p.Control })
	if err != nil {
		return err
	}
	control.HandleEnquiries(n.seats.Answer)
	control.HandleStrangers(n.seats.AnswerStranger)
	control.HandleNews(n.newsListener())
	n.teller = control
	n.control, n.annex = control, tapped[mesh.Network](n.Taps.Annex, control.Annex())
	orders, err := n.newMesh("orders", at.Orders, func(p config.Peer) string { return p.Orders })
	if err != nil {
		return err
	}
	n.control = tapped(n.Taps.Control, n.control)
	n.detours = detour.New(orders, n.control, control.Annex(), n.Logger)
	n.orders = tapped[mesh.Network](n.Taps.Orders, n.detours)
	return nil
}

// listenForClients binds the ports that an observer has too.
func (n *node) listenForClients() (err error) {
	at := n.Settings.Listen
	if n.apiPort, err = n.bind("api", at.API); err != nil {
		return err
	}
	n.guardAPI()
	if n.adminPort, err = n.bind("admin", at.Admin); err != nil {
		return err
	}
	return n.listenForObservers()
}

func (n *node) bind(name, address string) (net.Listener, error) {
	port, err := net.Listen("tcp", address)
	if err != nil {
		code := config.ErrInvalid.Error() // such as an address that is not this machine's
		if errors.Is(err, syscall.EADDRINUSE) {
			code = "port_in_use"
		}
		return nil, fmt.Errorf("%s: listen.%s: %w", code, name, err)
	}
	n.opened = append(n.opened, port.Close)
	return port, nil
}

func (n *node) newMesh(name, listen string, address func(config.Peer) string) (*mesh.Mesh, error) {
	port, err := n.bind(name, listen)
	if err != nil {
		return nil, err
	}
	cfg := n.meshIdentity(name)
	cfg.Self, cfg.Listener, cfg.Logger = int(n.self), port, n.Logger.With("mesh", name)
	for _, p := range n.peers(0) {
		cfg.Keys = append(cfg.Keys, p.nodeKey[:])
		cfg.Addresses = append(cfg.Addresses, address(p.Peer))
	}
	m, err := mesh.Listen(cfg)
	if err == nil {
		n.peerPorts = append(n.peerPorts, peerPort{m, address})
	}
	return m, err
}

func (c *Config) meshIdentity(name string) mesh.Config {
	return mesh.Config{Key: c.Key, ChainID: c.Genesis.ChainID + "/" + name, Upgrade: c.Genesis.Upgrade.Hash()}
}

// guardAPI puts the limits by address, and TLS if there is a certificate, on the public port.
func (n *node) guardAPI() {
	settings := n.Settings.API
	n.door = api.NewDoor(api.Limits{
		Connections: settings.ConnectionsPerAddress, Calls: settings.CallsPerAddress,
		RequestsPerSecond: settings.RequestsPerSecond, Exempt: settings.Exempt,
	})
	if n.apiPort = n.door.HTTPListener(n.apiPort); n.certificate != nil {
		n.apiPort = n.certificate.Listener(n.apiPort)
	}
}

// openCertificate dials nothing.
func (c *Config) openCertificate() (err error) {
	switch settings := c.Settings.API; {
	case settings.ACME != "":
		c.certificate = api.NewACMECertificate(api.ACME{Directory: settings.ACME, Host: settings.ACMEHost(), Folder: c.ACMEFolder, Client: outside.Client})
	case settings.TLSCertificate != "":
		if c.certificate, err = api.LoadCertificate(settings.TLSCertificate, settings.TLSKey); err != nil {
			return fmt.Errorf("%w: api.tls_certificate: %w", config.ErrInvalid, err)
		}
	}
	return nil
}

// servePublic serves the traders' port.
func (n *node) servePublic(ctx context.Context, group *errgroup.Group, handler http.Handler) {
	if n.certificate != nil {
		group.Go(func() error { return n.certificate.Follow(ctx, n.Logger) })
	}
	group.Go(func() error {
		return n.serve(ctx, n.apiPort, n.door.Handler(health.Probes(n.readiness, n.seats.Handler(handler))))
	})
}

// serveAdmin answers about the validator's health from before it has read its
// disk until it closes. Other calls wait for it to start.
func (n *node) serveAdmin() {
	rest := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch running, err := n.running.Await(r.Context(), func(s *served) bool { return s != nil }); {
		case err != nil:
		case r.URL.Path == backupPath:
			n.serveBackup(w, r, running)
		default:
			running.admin.ServeHTTP(w, r)
		}
	})
	n.serveAdminWith(n.report, rest)
}

// serveAdminWith also tells systemd that the node has started, since `halyard status` now works.
func (n *node) serveAdminWith(report func() health.Report, rest http.Handler) {
	defer n.Service.Started(health.Probe(report))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- n.serve(ctx, n.adminPort, health.Handler(report, rest)) }()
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
	defer context.AfterFunc(ctx, func() { api.Close(server) })()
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
func (c Config) listenForSigner() (*remotesigner.Link, error) {
	settings, key := c.Settings.Signer, c.RemoteKey
	if self, isFounder := c.Genesis.Validators.Find(signature.KeyOf(c.Key)); isFounder {
		key = c.Genesis.Validators[self].Key
	}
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

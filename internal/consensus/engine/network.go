package engine

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/p2p/pex"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	// redialInterval replaces CometBFT's own redialling, which waits five
	// seconds between attempts and in the end gives up.
	redialInterval = 250 * time.Millisecond
	// spareConnections is the room for inbound connections beyond one a peer. The
	// lobby keeps them to half of that.
	spareConnections = 2 * lobbySeats
)

// peerID is the name by which CometBFT knows a validator's connections.
func (c Config) peerID(validator int) p2p.ID {
	return c.Validators[validator].peerID()
}

func (v Validator) peerID() p2p.ID { return p2p.PubKeyToID(cmted25519.PubKey(v.nodeKey())) }

// voterIndexes maps the ID of each peer with which a validator exchanges votes to its index.
func (c Config) voterIndexes(self int) map[p2p.ID]int {
	indexes := make(map[p2p.ID]int, len(c.Peers))
	for _, p := range c.Peers {
		if c.Validators[self].Power > 0 && c.Validators[p.Index].Power > 0 {
			indexes[c.peerID(p.Index)] = p.Index
		}
	}
	return indexes
}

func (c Config) connection() conn.MConnConfig {
	cfg := conn.DefaultMConnConfig()
	cfg.SendRate, cfg.RecvRate = 1<<30, 1<<30
	cfg.MaxPacketMsgPayloadSize = 16 << 10
	// A machine that lost power closes nothing, and until its old connection is
	// found dead a new one is refused.
	cfg.PingInterval, cfg.PongTimeout = 10*time.Second, 8*time.Second
	cfg.FlushThrottle = 100 * time.Microsecond
	return cfg
}

// connect listens, starts the reactors, and keeps the links to the peers up.
// Only configured peers get past the handshake.
func (e *Engine) connect(state sm.State, reactors map[string]p2p.Reactor) error {
	strangers := new(lobby)
	transport, err := e.listen(state, reactors, strangers)
	if err != nil {
		return fmt.Errorf("listening on %s: %w", e.cfg.Listen, err)
	}
	e.onStop(strangers.close)
	e.onStop(transport.Close)

	cfg := cmtconfig.DefaultP2PConfig()
	cfg.AllowDuplicateIP, cfg.MaxNumInboundPeers = true, e.cfg.contacts.room
	sw := p2p.NewSwitch(cfg, transport, p2p.SwitchPeerFilters(func(_ p2p.IPeerSet, p p2p.Peer) error {
		if _, ok := e.cfg.contacts.seatOf(p.ID()); !ok {
			return errors.New("not a configured peer")
		}
		return strangers.leave(p)
	}))
	sw.SetLogger(quietLogger{e.logger()})
	sw.SetAddrBook(pex.NewAddrBook("", false)) // never saved, but the switch expects one
	for name, reactor := range reactors {
		sw.AddReactor(name, reactor)
	}
	if err := sw.Start(); err != nil {
		return err
	}
	e.onStop(sw.Stop)
	e.peers, e.dialled = sw, map[int]bool{}
	e.setPeers(e.cfg.Peers)
	return nil
}

// setPeers replaces Config.Peers, and reports whether the engine has room for all of them. Calls must not overlap.
func (e *Engine) setPeers(peers []Peer) (allFit bool) {
	allFit = e.cfg.contacts.set(e.commits.seating.at(e.from), peers)
	for _, p := range peers {
		if p.Index > e.self && !e.dialled[p.Index] {
			e.dialled[p.Index] = true
			go e.keepDialling(e.peers, p.Index)
		}
	}
	for _, peer := range e.peers.Peers().Copy() {
		if _, known := e.cfg.contacts.seatOf(peer.ID()); !known {
			e.peers.StopPeerGracefully(peer)
		}
	}
	return allFit
}

// messagesVersion is that of the engine's own messages. It rises only with a change that cannot be rolled out.
const messagesVersion = 2

// networkName is what CometBFT compares in its handshake, and quotes when it refuses a peer. Votes name only the chain's id.
func (c *Config) networkName() string {
	return fmt.Sprintf("%s/halyard-engine/%d/upgrade-%x", c.ChainID, messagesVersion, c.Upgrade)
}

func (e *Engine) listen(state sm.State, reactors map[string]p2p.Reactor, strangers *lobby) (*p2p.MultiplexTransport, error) {
	address, err := net.ResolveTCPAddr("tcp", e.cfg.Listen)
	if err != nil {
		return nil, err
	}
	if address.IP == nil {
		address.IP = net.IPv6unspecified
	}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, state.Version.Consensus.Block, state.Version.Consensus.App),
		DefaultNodeID:   e.cfg.peerID(e.self),
		ListenAddr:      address.String(),
		Network:         e.cfg.networkName(),
		Version:         version.TMCoreSemVer,
		Moniker:         e.moniker(e.self),
	}
	for _, reactor := range reactors {
		for _, channel := range reactor.GetChannels() {
			info.Channels = append(info.Channels, channel.ID)
		}
	}
	transport := p2p.NewMultiplexTransport(info, p2p.NodeKey{PrivKey: cmted25519.PrivKey(e.cfg.Key)}, e.cfg.connection())
	p2p.MultiplexTransportMaxIncomingConnections(e.cfg.contacts.room - 1 + spareConnections)(transport)
	strangers.port = address.Port
	p2p.MultiplexTransportConnFilters(strangers.enter)(transport)
	for deadline := time.Now().Add(portPatience); ; {
		err := transport.Listen(*p2p.NewNetAddress(info.DefaultNodeID, address))
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) || watch.Sleep(e.ctx, reunionDial) != nil {
			return transport, err
		}
	}
}

// portPatience is how long an engine waits for the last one's port. A child that this process
// has just forked holds a copy of every socket, even a closed one, until it runs its own program.
const portPatience = 3 * time.Second

// keepDialling resolves the address afresh each time, since a replaced machine
// may keep its name and not its IP address.
func (e *Engine) keepDialling(sw *p2p.Switch, seat int) {
	id := e.cfg.contacts.of(seat).id
	for e.ctx.Err() == nil {
		address := e.cfg.contacts.of(seat).address
		if address == "" {
			break // It has left for good.
		}
		if peer := sw.Peers().Get(id); peer != nil {
			select {
			case <-peer.Quit():
			case <-e.ctx.Done():
			}
		} else if err := dial(sw, id, address); err != nil {
			e.cfg.Logger.Debug("dialling a consensus peer", "validator", seat, "address", address, "err", err)
		}
		if time.Since(e.succeeded) < reunionTime {
			time.Sleep(reunionDial)
		} else {
			time.Sleep(redialInterval)
		}
	}
}

func dial(sw *p2p.Switch, id p2p.ID, hostPort string) error {
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(id, hostPort))
	if err != nil {
		return err
	}
	return sw.DialPeerWithAddress(address)
}

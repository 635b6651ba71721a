package devnet

import (
	"fmt"
	"net"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// sites are the addresses of one run. Only the API ports may be the user's choice;
// the rest are found afresh, so that several devnets can share a machine.
type sites struct {
	pool      ports.Pool
	listens   []config.Listen
	peers     []config.Peer
	observers []config.Listen
	admitted  []unit.Key        // the observers' keys
	bridge    contract.Contract // zero without one
	services  net.Listener      // for the price feed and the faucet
}

// findSites gives apiPort and those after it to the observers, or if there are none to the validators.
func findSites(validators, observers, apiPort int) (_ *sites, err error) {
	s := &sites{listens: make([]config.Listen, validators), observers: make([]config.Listen, observers)}
	public := s.public()
	if apiPort < 0 || apiPort+len(public) > 1<<16 {
		return nil, fmt.Errorf("%w: --api-port %d leaves no room for %d nodes", ErrOptions, apiPort, len(public))
	}
	defer func() {
		if err != nil {
			s.release()
		}
	}()
	for i := 0; apiPort != 0 && i < len(public); i++ {
		// Held until the others are found, lest the pool hand out the same port.
		api, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", apiPort+i))
		if err != nil {
			return nil, fmt.Errorf("port_in_use: node %d's API: %w: choose another --api-port", i, err)
		}
		defer api.Close()
		public[i].API = api.Addr().String()
	}
	for i := range s.listens {
		l := &s.listens[i]
		if err := s.fill(&l.API, &l.Admin, &l.Consensus, &l.Control, &l.Orders, &l.Follow); err != nil {
			return nil, err
		}
		s.peers = append(s.peers, config.Peer{Consensus: l.Consensus, Control: l.Control, Orders: l.Orders})
	}
	for i := range s.observers {
		l := &s.observers[i]
		if err := s.fill(&l.API, &l.Admin, &l.Follow); err != nil {
			return nil, err
		}
	}
	s.services, err = net.Listen("tcp", "127.0.0.1:0")
	return s, err
}

// fill gives a free port to each address that is empty.
func (s *sites) fill(addresses ...*string) error {
	for _, address := range addresses {
		if *address != "" {
			continue
		}
		free, err := s.pool.Take()
		if err != nil {
			return err
		}
		*address = free.String()
	}
	return nil
}

// public is the nodes that traders are told of.
func (s *sites) public() []config.Listen {
	if len(s.observers) > 0 {
		return s.observers
	}
	return s.listens
}

func (s *sites) release() {
	s.pool.Release()
	if s.services != nil {
		s.services.Close()
	}
}

// place returns c with the addresses of a validator.
func (s *sites) place(c config.Config, validator int) config.Config {
	c.Listen, c.Peers = s.listens[validator], s.peers
	c.Follow.Admit = s.admitted
	c.Follow.Strangers = 4 // so that an observer can be tried out with a single command
	c.API.PublicURL = ""
	if len(s.observers) == 0 {
		c.API.PublicURL = "http://" + c.Listen.API
	}
	c.API.Faucet = s.directory().Faucet + "/fund"
	c.API.Bridge = s.bridgeSetting()
	c.Prices.Settings = feed.Trusting("ws://" + s.services.Addr().String() + "/prices")
	return c
}

func (s *sites) directory() config.Directory {
	d := config.Directory{Faucet: "http://" + s.services.Addr().String(), Bridge: s.bridge}
	for _, l := range s.public() {
		d.Endpoints = append(d.Endpoints, "http://"+l.API)
	}
	for i, l := range s.public() {
		if i < len(s.admitted) {
			l.Follow = s.admitted[i].String() + "@" + l.Follow
		}
		d.Follow = append(d.Follow, l.Follow)
	}
	return d
}

package devnet

import (
	"fmt"
	"net"

	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/feed"
	"github.com/halyard-exchange/halyard/internal/ports"
)

// sites are the addresses of one run. Only the API ports may be the user's choice;
// the rest are found afresh, so that several devnets can share a machine.
type sites struct {
	pool     ports.Pool
	listens  []config.Listen
	peers    []config.Peer
	services net.Listener // for the price feed and the faucet
}

func findSites(validators, apiPort int) (_ *sites, err error) {
	if apiPort < 0 || apiPort+validators > 1<<16 {
		return nil, fmt.Errorf("%w: --api-port %d leaves no room for %d validators", ErrOptions, apiPort, validators)
	}
	s := &sites{listens: make([]config.Listen, validators)}
	defer func() {
		if err != nil {
			s.release()
		}
	}()
	for i := 0; apiPort != 0 && i < validators; i++ {
		// Held until the others are found, lest the pool hand out the same port.
		api, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", apiPort+i))
		if err != nil {
			return nil, fmt.Errorf("port_in_use: validator %d's API: %w: choose another --api-port", i, err)
		}
		defer api.Close()
		s.listens[i].API = api.Addr().String()
	}
	for i := range s.listens {
		l := &s.listens[i]
		for _, field := range []*string{&l.API, &l.Admin, &l.Consensus, &l.Control, &l.Orders} {
			if *field != "" {
				continue
			}
			address, err := s.pool.Take()
			if err != nil {
				return nil, err
			}
			*field = address.String()
		}
		s.peers = append(s.peers, config.Peer{Consensus: l.Consensus, Control: l.Control, Orders: l.Orders})
	}
	s.services, err = net.Listen("tcp", "127.0.0.1:0")
	return s, err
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
	c.API.PublicURL = "http://" + c.Listen.API
	c.API.Faucet = s.directory().Faucet + "/fund"
	c.Prices.Settings = feed.Trusting("ws://" + s.services.Addr().String() + "/prices")
	return c
}

func (s *sites) directory() config.Directory {
	d := config.Directory{Faucet: "http://" + s.services.Addr().String()}
	for _, l := range s.listens {
		d.Endpoints = append(d.Endpoints, "http://"+l.API)
	}
	return d
}

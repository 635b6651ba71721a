package devnet

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// upstreamsEach is how many validators an observer is given, if there are so many.
const upstreamsEach = 4

func observerHome(dir string, observer int) string {
	return filepath.Join(dir, fmt.Sprint("observer-", observer))
}

// placeObservers makes or moves the observers' home folders, and notes their keys for the validators to admit.
func (o Options) placeObservers(s *sites) error {
	for i := range s.observers {
		edit := func(c *config.Config) { *c = s.placeObserver(*c, i) }
		home, err := config.EnsureObserver(observerHome(o.Dir, i), filepath.Join(o.Dir, config.GenesisFile), edit)
		if err != nil {
			return err
		}
		s.admitted = append(s.admitted, signature.KeyOf(home.Key))
	}
	return nil
}

// placeObserver returns c with the addresses of an observer. Each takes its blocks from another validator first.
func (s *sites) placeObserver(c config.Config, observer int) config.Config {
	c.Listen = s.observers[observer]
	c.Follow.Strangers = 4 // so that one more can be tried out with a single command
	c.Follow.Upstreams = nil
	for i := range min(upstreamsEach, len(s.listens)) {
		c.Follow.Upstreams = append(c.Follow.Upstreams, s.listens[(observer+i)%len(s.listens)].Follow)
	}
	directory := s.directory()
	c.API.PublicURL = directory.Endpoints[observer]
	c.API.Fallbacks = slices.Delete(directory.Endpoints, observer, observer+1)
	c.API.Faucet = directory.Faucet + "/fund"
	c.API.Bridge = s.bridgeSetting()
	return c
}

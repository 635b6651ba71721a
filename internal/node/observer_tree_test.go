package node

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

func TestAnObserverFindsAPlaceBelowAnotherAndGoesOnWhenThatDies(t *testing.T) {
	t.Parallel()
	n := newObservedNetwork(t)
	start := func(edit func(*Config)) (port string, api halyardv1connect.ExchangeClient, stop func()) {
		cfg, _ := n.observerConfig(t)
		cfg.Settings.Listen.Follow, cfg.Settings.Follow.Strangers = n.port(t), 1
		edit(&cfg)
		api, stop = launch(t, cfg)
		n.goesOn(t, api)
		return cfg.Settings.Listen.Follow, api, stop
	}
	hub, _, _ := start(func(c *Config) { c.Settings.Follow.Upstreams = []string{n.honest} })
	seeded := func(c *Config) { c.Settings.Follow.Seeds = []string{hub} }
	_, _, stopMiddle := start(seeded) // It takes the hub's only place.
	_, leaf, _ := start(seeded)
	stopMiddle()
	n.goesOn(t, leaf)
}

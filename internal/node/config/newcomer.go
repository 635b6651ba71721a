package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// JoinAsNewcomer completes an enrolled home folder for a network that is running already. The folder network has its
// genesis and upgrade file. Of the config there, which is a sitting validator's, only the addresses are taken. If it has
// none, they are those on the founders' cards. It trusts nothing but a genesis with that hash.
func JoinAsNewcomer(dir, network, hash string) (*Home, error) {
	g, err := ReadGenesis(filepath.Join(network, GenesisFile))
	if err != nil {
		return nil, err
	}
	if err := checkJoinable(dir, network, g, hash); err != nil {
		return nil, err
	}
	upgraded, err := LoadUpgrade(network, g)
	if err != nil {
		return nil, err
	}
	h := &Home{Dir: dir, Genesis: g}
	if h.Config, err = ReadConfig(dir); err != nil {
		return nil, err
	}
	h.Config.Newcomer = true
	if err := h.takeAddresses(network); err != nil {
		return nil, err
	}
	return h.join(upgraded)
}

func (h *Home) takeAddresses(network string) error {
	sitting, err := ReadConfig(network)
	if !errors.Is(err, fs.ErrNotExist) {
		h.Config.Peers, h.Config.Addresses = sitting.Peers, sitting.Addresses
		return err
	}
	var cards []Card
	if err := readJSON(filepath.Join(network, cardsFile), &cards); err != nil {
		return fmt.Errorf("%w (or put a sitting validator's %s there)", err, ConfigFile)
	}
	h.Config.Peers = peersOf(cards)
	return nil
}

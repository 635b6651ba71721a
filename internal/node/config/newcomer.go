package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// JoinAsNewcomer completes an enrolled home folder for a network that is running already. The folder network has its
// genesis and upgrade file, and may have a proof of the seats.
// Of the config there, which is a sitting validator's, only the addresses are taken. If it has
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
	seats, err := readSeats(network, g)
	if err != nil {
		return nil, err
	}
	if _, err := h.join(upgraded); err != nil || len(seats) == 0 {
		return h, err
	}
	return h, durable.WriteFile(filepath.Join(dir, seating.FileName), seats, 0o644)
}

// FetchSeats brings a newcomer's proof of the seats up to date, from every node that the network's folder lists.
// It returns how many have answered.
func (h *Home) FetchSeats(ctx context.Context, network string) (answers int, err error) {
	var nodes Directory
	if readJSON(filepath.Join(network, DirectoryFile), &nodes) != nil {
		return 0, nil // The folder need not list any.
	}
	seats, err := seating.Open(filepath.Join(h.Dir, seating.FileName), h.Genesis, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	var asking sync.WaitGroup
	var answered atomic.Int64
	for _, api := range nodes.Endpoints {
		asking.Go(func() {
			if answer, err := seating.Fetch(ctx, api); err == nil && seats.Learn(answer) == nil {
				answered.Add(1)
			}
		})
	}
	asking.Wait()
	return int(answered.Load()), seats.Keep()
}

// readSeats returns the proof of the seats that a folder holds, if it has one.
func readSeats(network string, g *genesis.Genesis) ([]byte, error) {
	path := filepath.Join(network, seating.FileName)
	seats, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err = cmp.Or(err, seating.Check(seats, g)); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalid, path, err)
	}
	return seats, nil
}

func (h *Home) takeAddresses(network string) error {
	sitting, err := ReadConfig(network)
	if !errors.Is(err, fs.ErrNotExist) {
		h.Config.Peers, h.Config.Addresses = sitting.Peers, sitting.Addresses
		return err
	}
	var cards []Card
	if err := readJSON(filepath.Join(network, cardsFile), &cards); err != nil {
		return fmt.Errorf("%w (or put what halyard addresses prints at a sitting validator there, as %s)", err, ConfigFile)
	}
	h.Config.Peers = peersOf(cards)
	return nil
}

package engine

// This file keeps the rota, and the links to earlier blocks, in the chain.
//
// What CometBFT calls the app's hash may be of any length. Here it is the app's root. If the next height has a rota, and
// is not the first that does, its links (see package handover) and its whole rota follow. So each header carries the rota
// by which it was proposed, under a quorum's signatures. A validator that restarts, jumps or is restored needs no other
// record of either, and one that worked out others would refuse the next block at once. The list of timelines, if there is any, comes last.

import (
	"crypto/sha256"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A RotaConfig has proposers and timeouts follow from the committed blocks. It must be the same on every validator.
type RotaConfig struct {
	Network rota.Network // the founders'
	// From is the first height that has a rota, and at least 1.
	From int64
	// Ledger describes the app's state after the last block that it has applied or adopted.
	Ledger func() rota.Ledger
}

func (c *RotaConfig) covers(height int64) bool { return c != nil && height >= c.From }

// splitAppHash returns the app's root, and the links and rota that follow it, which may be empty.
func splitAppHash(appHash []byte) (root, rest []byte) {
	size := min(len(appHash), sha256.Size)
	return appHash[:size:size], appHash[size:]
}

// decodeRota returns the rota of a height that has one, given the app's hash before that height.
func (e *Engine) decodeRota(height int64, appHash []byte) (*rota.Rota, error) {
	c := e.cfg.Rota
	if height == c.From {
		return rota.First(c.Network, unit.Height(height)), nil
	}
	appHash, _ = timeline.Split(appHash)
	_, rest := splitAppHash(appHash)
	encoded := rest[min(len(rest), handover.LinksBytes):]
	network := c.Network
	if e.cfg.seating().from(height) > 1 {
		terms := e.cfg.Charters().TermsAt(unit.Height(height))
		network.Validators, network.Draw = terms.Validators, terms.Turns()
	}
	return rota.Decode(network, unit.Height(height), encoded)
}

// seatsAt are those of the rota of a height.
func (e *Engine) seatsAt(height int64) genesis.Validators {
	if e.cfg.Charters == nil {
		return e.cfg.Rota.Network.Validators
	}
	return e.cfg.Charters().TermsAt(unit.Height(height)).Validators
}

// appHashAfter returns the app's hash after a block with so many txs, and the rota in that hash, if any.
// The block must be the app's last, and root the app's root.
func (e *Engine) appHashAfter(header *types.Header, txs int, root [32]byte) ([]byte, *rota.Rota, error) {
	c := e.cfg.Rota
	if !c.covers(header.Height) {
		return root[:], nil, nil
	}
	before, err := e.decodeRota(header.Height, header.AppHash)
	if err != nil {
		return nil, nil, err
	}
	next := before.After(rota.Block{
		Height: unit.Height(header.Height), Maker: e.commits.at(header.Height).roster.index(header.ProposerAddress),
		Time: unit.TimeOf(header.Time), IsEmpty: txs == 0, Ledger: c.Ledger(),
	})
	timelines := timeline.Of(header)
	if e.opens(header) {
		timelines = timelines.After(header)
	}
	return timelines.Append(next.Append(handover.AppendLinksAfter(root[:], header))), next, nil
}

// storedAppHash returns the app's hash after a block that the app applied before this start. It is made of the app's
// own root, so that CometBFT still compares that with the chain's.
func storedAppHash(s *storage.Stores, height int64, root [32]byte) ([]byte, error) {
	state, err := s.State.Load()
	if err != nil {
		return nil, err
	}
	// If the state is a block behind the app, CometBFT ignores this hash, and uses the one that it saved with that block.
	stored := state.AppHash
	if height < state.LastBlockHeight {
		next := s.Blocks.LoadBlockMeta(height + 1)
		if next == nil {
			return nil, ErrDamaged
		}
		stored = next.Header.AppHash
	}
	_, rest := splitAppHash(stored)
	return append(root[:], rest...), nil
}

// openSchedule begins the schedule at the height after a state.
func (e *Engine) openSchedule(state sm.State) error {
	e.schedule = newSchedule(state, e.roster, e.cfg.Validators)
	if e.cfg.Rota == nil {
		return nil
	}
	height := max(state.LastBlockHeight+1, e.cfg.Rota.From)
	r, err := e.decodeRota(height, state.AppHash)
	e.schedule.follow(height, r)
	return err
}

// opener returns the address of the first proposer of the open height.
func (e *Engine) opener(height int64) types.Address {
	return e.addresses[e.schedule.proposer(position{height: height})]
}

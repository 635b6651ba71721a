package history

// This file keeps each vault's worst fall apart from its valuations, which are thinned as they age, and notes the time
// for which this node has no price of a share. A node cannot value the past, so that time can never be made good.

import (
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Drawdown is the deepest fall of a vault's share from an earlier high, among this node's samples.
type Drawdown struct {
	Worst unit.Decimal
	// Unseen is for how much of the vault's life this node has taken no samples. If there is any, the fall may have been deeper.
	Unseen unit.Time

	peak unit.Decimal
	time unit.Time // of the last sample
}

func drawdownKey(vault unit.Address) []byte { return append(metaKey("drawdown/"), vault[:]...) }

// fallOf is the share by which a price is below a peak.
func fallOf(price, peak unit.Decimal) unit.Decimal {
	return unit.Decimal(wide.Floor(wide.Of(peak-price), wide.Of[int64](unit.Million), wide.Of(peak)).Int64())
}

// Drawdown is that of a vault, up to the newest block that the index has read.
func (x *Index) Drawdown(vault unit.Address) (Drawdown, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	s := x.values
	s.mu.RLock()
	defer s.mu.RUnlock()
	if x.isUnavailable() || s.state == nil {
		return Drawdown{}, errUnavailable
	}
	return s.drawdownAt(s.state, s.height, vault)
}

// drawdownAt brings a vault's stored record up to a ledger that follows the last sample. It is zero if there is no such vault.
// The caller is the sampler's goroutine, or holds its lock.
func (s *sampler) drawdownAt(state *ledger.State, height unit.Height, address unit.Address) (Drawdown, error) {
	vault, exists := state.Vault(address)
	if !exists {
		return Drawdown{}, nil
	}
	d := Drawdown{peak: unit.Million, time: vault.Opened}
	stored, err := s.index.get(drawdownKey(address))
	if stored != nil {
		r := wire.NewReader(stored)
		if d.Read(r); r.Close() != nil {
			return d, fmt.Errorf("%w: a drawdown is %w", errUnfit, r.Err())
		}
	}
	// A halt also parts two samples, but hides nothing, since it has no blocks.
	usual := 2 * max(s.nextDue-truncate(s.time, shortestPause), shortestPause)
	hasSkippedBlocks := unit.Time(height-s.sampled)*s.index.genesis.Rules.BlockInterval > usual
	wasLeftOut := d.time < s.time // by a release that kept no such record
	if since := state.Time() - d.time; since > usual && (hasSkippedBlocks || wasLeftOut) {
		d.Unseen += since
	}
	d.peak, d.time = max(d.peak, vault.SharePrice), state.Time()
	d.Worst = max(d.Worst, fallOf(vault.SharePrice, d.peak))
	return d, err
}

// putDrawdown adds a vault's part of a sample to a batch.
func (s *sampler) putDrawdown(b *kv.Batch, state *ledger.State, height unit.Height, vault unit.Address) error {
	d, err := s.drawdownAt(state, height, vault)
	if err != nil {
		return err
	}
	return b.Set(drawdownKey(vault), d.Append(nil), nil)
}

// Append encodes d.
func (d *Drawdown) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(wire.AppendInt(b, d.Worst), d.peak), d.Unseen), d.time)
}

// Read decodes d.
func (d *Drawdown) Read(r *wire.Reader) {
	d.Worst, d.peak = wire.Int[unit.Decimal](r), wire.Int[unit.Decimal](r)
	d.Unseen, d.time = wire.Int[unit.Time](r), wire.Int[unit.Time](r)
}

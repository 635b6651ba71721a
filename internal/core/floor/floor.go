// Package floor decides when a cancel may be called received, and what a voter must then insist on.
//
// A validator claims each batch that it has verified, up to its lane's quota. Its floor in a lane is the newest batch
// that it claims, and that enough others claim too. It prevotes for no cut that falls short of the floors which it
// had one Grace before it heard of that cut. So once enough floors have reached a batch, no later taker can pass it.
//
// Only the run (incarnation) of a lane's committed tip has claims, so a lane has one floor.
//
// The package reads no clock and does no I/O. docs/internals/ordering.md gives the argument.
package floor

import (
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// since is the first protocol in which floors bind.
const since = genesis.Protocol4

// Binds reports whether the cuts of a protocol are held to floors.
func Binds(p genesis.Protocol) bool { return p >= since }

// An Instant is a reading of one validator's stopwatch, in microseconds. The stopwatch never goes back, and counts
// the time for which the machine was suspended. Its readings mean nothing to another validator, or after a restart.
type Instant int64

// Grace is the promise to traders: no taker that came this much later than a cancel's receipt can pass the cancel.
const Grace = Instant(unit.Second)

// Thresholds are the powers that floors need in one set of validators. The counts are for 60 equal ones.
type Thresholds struct {
	// Pull is 20, so one that claims a batch with so many is honest.
	Pull int64
	// Floor is 40. A batch that so many claim has the 21 honest holders that a block needs.
	Floor int64
	// Receipt is 40: the floors that must have reached a cancel's batch.
	Receipt int64
	// Waiver is 40: the prevotes for a block after which a voter may disregard its floors.
	// Any such set and any set of a Receipt have an honest validator in common.
	Waiver int64
}

// ThresholdsOf works them out. None is more than a quorum.
func ThresholdsOf(validators genesis.Validators) Thresholds {
	faulty := validators.OneHonest() - 1
	overlapping := validators.Power() + faulty + 1 // Two sets with this much between them share an honest validator.
	t := Thresholds{Pull: validators.OneHonest(), Floor: min(faulty+validators.TwoHonest(), validators.Quorum())}
	t.Receipt = max(t.Floor, overlapping-validators.Quorum())
	t.Waiver = overlapping - t.Receipt
	return t
}

// Quota is the most uncommitted work that a validator claims of a lane: an equal share of a block
// among so many sitting validators, or the lane's share by its rate if that is more.
func Quota(b budget.Budget, origin unit.Validator, sitting int) lane.Work {
	equal := lane.MaxBlockWork / lane.Work(sitting)
	return max(equal, lane.MaxBlockWork*b.LaneOf(origin).Rate/max(b.Total, 1))
}

// A View is what a voter or a proposer may ask of this validator's claims and floors. No call waits for a disk.
//
// Each cut that it gives has a place for every known seat. A tip is zero if the lane has none beyond the last committed block.
type View interface {
	// Now reads the stopwatch.
	Now() Instant
	// FloorsAt is the floors as they were at an instant. Those saved before the last start were there at any instant.
	FloorsAt(Instant) block.Cut
	// FloorsBefore is the floors that rose before this validator knew of a charter, or before its last start.
	FloorsBefore(charter.Number) block.Cut
	// Claimed is, in each lane, the newest batch that is held with all before it, and that so much power claims.
	Claimed(power int64) block.Cut
	// Name says that this validator has heard of a cut, which its proposer was entitled to announce. Its claims will say so.
	Name(cut unit.Hash)
	// Named is when the claims of a third of the power had named a cut, if they have.
	Named(cut unit.Hash) (Instant, bool)
}

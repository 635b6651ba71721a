package ledger

// From protocol 4 the ledger records which snapshots of the book are true, so that a node can take one from any one peer.
//
// A validator that has written a snapshot votes for it in its lane, and the block that reads the vote carries it here.
// Once validators with over a third of that block's power have voted alike, one of them is honest, and the snapshot is
// recorded. The record rests on the chain from then on, so it outlasts the retirement of every voter.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// maxRecorded is how many snapshots stay recorded. They span at least 2,048 blocks.
	maxRecorded = 8
	// OpenVotes is how many of one validator's votes are kept while too few agree. They are its highest.
	OpenVotes = 3
	// maxBlockVotes bounds those of one block. A validator repeats a vote that was left out.
	maxBlockVotes = 64

	// Released clients would refuse a new field, so a body's votes lie among its Closed bits. If this bit is set, their
	// list follows the first byte, and the spans' bits follow that. The witnesses vouch for them.
	hasVotesBit  = farTargetBit + 1
	maxVotesBits = 8 * (2 + maxBlockVotes*block.MaxSnapshotVoteBytes)
)

// snapshots is part of the head. Neither list is ever changed in place.
type snapshots struct {
	recorded []block.Snapshot     // in the order recorded
	open     []block.SnapshotVote // likewise, of those not yet recorded
}

// HasSnapshot reports whether the ledger records the book of that height as having those chunks.
func (h *head) HasSnapshot(height unit.Height, chunks block.List) bool {
	return slices.ContainsFunc(h.snapshots.recorded, func(s block.Snapshot) bool { return s.Height == height && s.Chunks == chunks })
}

// LacksVote reports whether a vote is still of use: it has not been counted, and no snapshot is as new.
func (h *head) LacksVote(v block.SnapshotVote) bool {
	isAsNew := func(s block.Snapshot) bool { return s.Height >= v.Height }
	return !slices.ContainsFunc(h.snapshots.recorded, isAsNew) && !slices.Contains(h.snapshots.open, v)
}

// CountVotes takes the lanes' votes, which come by validator, at most one each. Those of no use are left out of the body.
// Call it after Open, and before Fold and NoteFarTarget.
func (d *Draft) CountVotes(votes []block.SnapshotVote) {
	if d.protocol < genesis.Protocol4 {
		return
	}
	seats := d.genesis.Validators
	turn := func(v block.SnapshotVote) int {
		return (int(v.Validator) + int(d.height%unit.Height(len(seats)))) % len(seats)
	}
	votes = slices.SortedStableFunc(slices.Values(votes), func(a, b block.SnapshotVote) int { return cmp.Compare(turn(a), turn(b)) })
	var counted []block.SnapshotVote
	for _, v := range slices.CompactFunc(votes, func(a, b block.SnapshotVote) bool { return a.Validator == b.Validator }) {
		isWellFormed := int(v.Validator) < len(seats) && v.Height < d.height && v.Chunks.Count > 0
		if isWellFormed && seats[v.Validator].Power > 0 && d.LacksVote(v) && len(counted) < maxBlockVotes {
			d.snapshots.count(v, seats)
			counted = append(counted, v)
		}
	}
	if len(counted) > 0 {
		d.body.Closed = wire.AppendList([]byte{1 << hasVotesBit}, counted)
		d.votesBits = 8 * len(d.body.Closed)
	}
}

// replayVotes may take fewer than the bits have. The body that results is then another, and the block is refused.
func (d *Draft) replayVotes(closed block.Bits) {
	if d.protocol >= genesis.Protocol4 && closed.Has(hasVotesBit) {
		r := wire.NewReader(closed[1:])
		if votes := wire.List[block.SnapshotVote](r, maxBlockVotes); r.Err() == nil {
			d.CountVotes(votes)
		}
	}
}

func (s *snapshots) count(v block.SnapshotVote, seats genesis.Validators) {
	s.open = append(slices.Clone(s.open), v)
	var power int64
	var own []block.SnapshotVote
	for _, other := range s.open {
		if other.Snapshot == v.Snapshot {
			power += seats[other.Validator].Power
		}
		if other.Validator == v.Validator {
			own = append(own, other)
		}
	}
	if power >= seats.OneHonest() {
		s.record(v.Snapshot)
	} else if len(own) > OpenVotes {
		lowest := slices.MinFunc(own, func(a, b block.SnapshotVote) int { return cmp.Compare(a.Height, b.Height) })
		s.open = slices.DeleteFunc(s.open, func(other block.SnapshotVote) bool { return other == lowest })
	}
}

// record needs an open list of its own.
func (s *snapshots) record(newest block.Snapshot) {
	s.open = slices.DeleteFunc(s.open, func(v block.SnapshotVote) bool { return v.Height <= newest.Height })
	s.recorded = append(slices.Clone(s.recorded[max(len(s.recorded)+1-maxRecorded, 0):]), newest)
}

func (s *snapshots) append(b []byte) []byte {
	return wire.AppendList(wire.AppendList(b, s.recorded), s.open)
}

func (s *snapshots) read(r *wire.Reader, lanes int) {
	s.recorded, s.open = wire.List[block.Snapshot](r, maxRecorded), wire.List[block.SnapshotVote](r, OpenVotes*lanes)
}

package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// The kinds of lie whose evidence is in a published format, CometBFT's.
const (
	InvalidProposal = "invalid_proposal"
	DoubleVote      = "double_vote"
)

// ProveLie checks that the accused signed what docs/api.md#lies says the evidence holds.
// That a proposal was invalid is more than it can tell.
func (v *Verifier) ProveLie(kind string, accused int, proof [][]byte) error {
	switch {
	case accused < 0 || accused >= len(v.keys):
		return errors.New("there is no such validator")
	case kind == InvalidProposal && len(proof) == 2:
		return v.proveProposal(v.keys[accused], parseMessage(proof[0]), proof[1])
	case kind == DoubleVote && len(proof) == 1:
		votes := parseMessage(proof[0])
		return v.proveDoubleVote(v.keys[accused], parseMessage(votes.bytes(1)), parseMessage(votes.bytes(2)))
	}
	return errors.New("the evidence does not have the parts of its kind")
}

func (v *Verifier) proveProposal(key []byte, proposal message, block []byte) error {
	content := step(proposal.number(1), proposal.number(2), proposal.number(3))
	if lockedRound := proposal.number(4); lockedRound != 0 {
		content = putUint(append(content, 4<<3), lockedRound)
	}
	content = slices.Concat(content, field(5, proposal.bytes(5)), field(6, proposal.bytes(6)), field(7, []byte(v.chain)))
	if !v.signedBy(key, putBytes(nil, content), proposal.bytes(7)) {
		return errors.New("the accused did not sign the proposal")
	}
	// A proposal names its block by two hashes, and the lie may be that they disagree.
	header := parseMessage(parseMessage(block).bytes(1))
	if !bytes.Equal(blockHash(proposal, 5), headerHash(header)) && !namesParts(proposal, block) {
		return errors.New("the proposal names another block")
	}
	return nil
}

// namesParts reports whether a proposal's hash of its parts is that of these bytes.
func namesParts(proposal message, block []byte) bool {
	const partBytes = 64 << 10
	parts := slices.Collect(slices.Chunk(block, partBytes))
	partSetHeader := parseMessage(parseMessage(proposal.bytes(5)).bytes(2))
	return len(parts) > 0 && bytes.Equal(partSetHeader.bytes(2), merkleRoot(parts...))
}

func (v *Verifier) proveDoubleVote(key []byte, a, b message) error {
	stepOf := func(vote message) []byte { return step(vote.number(1), vote.number(2), vote.number(3)) }
	if !bytes.Equal(stepOf(a), stepOf(b)) || bytes.Equal(a.bytes(4), b.bytes(4)) {
		return errors.New("the votes do not conflict")
	}
	for _, vote := range []message{a, b} {
		content := stepOf(vote)
		if len(blockHash(vote, 4)) > 0 {
			content = append(content, field(4, vote.bytes(4))...)
		}
		content = slices.Concat(content, field(5, vote.bytes(5)), field(6, []byte(v.chain)))
		if !v.signedBy(key, putBytes(nil, content), vote.bytes(8)) {
			return errors.New("the accused did not sign both votes")
		}
	}
	return nil
}

// step begins what a vote or a proposal signs.
func step(kind, height, round int64) []byte {
	b := binary.LittleEndian.AppendUint64([]byte{1 << 3, byte(kind), 2<<3 | 1}, uint64(height))
	if round != 0 {
		b = binary.LittleEndian.AppendUint64(append(b, 3<<3|1), uint64(round))
	}
	return b
}

func field(number byte, value []byte) []byte { return putBytes([]byte{number<<3 | 2}, value) }

func blockHash(m message, idField int64) []byte { return parseMessage(m.bytes(idField)).bytes(1) }

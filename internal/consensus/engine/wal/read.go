package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// recentBlocks is how many of the log's blocks are kept while it is read. A
// precommit is for the last block that CometBFT was given, or for an earlier lock.
const recentBlocks = 2

// A reader goes through the entries that CometBFT is about to replay. It collects
// this validator's votes, and applies the intake's rules to every whole block.
type reader struct {
	log *Log

	marked    bool // The log has the mark at which the open height begins.
	entries   int
	fault     error // the first reason not to replay the log
	past      Past
	tornBytes int64 // how many follow the last readable entry

	firstVotes  map[ballot]string // the key of the block that each is for
	secondVotes []*types.Vote

	// CometBFT is given one block's parts after another's, so each of these is
	// filled by one block at a time.
	ownParts   [][]byte
	peersParts [][]byte
	recent     []*Block
}

// A ballot is the place of one validator's vote at the open height.
type ballot struct {
	validator, round int32
	kind             cmtproto.SignedMsgType
}

// A countingReader counts the bytes that are read through it.
type countingReader struct {
	io.Reader
	count int64
}

func (c *countingReader) Read(into []byte) (int, error) {
	n, err := c.Reader.Read(into)
	c.count += int64(n)
	return n, err
}

func (r *reader) read() error {
	err := comet.WithLog(r.log.Path, func(wal *consensus.BaseWAL) error {
		var err error
		r.marked, err = r.readAfter(wal, r.log.Height-1)
		if err != nil || r.marked || r.log.Height == 1 {
			return err
		}
		// If the mark is the entry that was damaged, the votes are still there.
		_, err = r.readAfter(wal, r.log.Height-2)
		if len(r.past.Votes()) > 0 {
			r.reject(errors.New("it lacks the mark at which the open height begins"))
		}
		return err
	})
	for _, vote := range r.log.Recorded {
		if r.log.isOwn(vote) {
			r.past.add(vote, r.recent)
		}
	}
	return err
}

// readAfter reads on from the mark that ends a height, and reports whether there is one.
func (r *reader) readAfter(wal *consensus.BaseWAL, height int64) (found bool, err error) {
	defer func() {
		if panicked := recover(); panicked != nil {
			r.reject(fmt.Errorf("reading it: %v", panicked))
		}
	}()
	rest, found, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if !found {
		return false, err
	}
	defer rest.Close()

	counted := &countingReader{Reader: rest}
	decoder := consensus.NewWALDecoder(counted)
	var readable int64
	var damage error
	for {
		entry, err := decoder.Decode()
		switch {
		case errors.Is(err, io.EOF):
			// Damage with nothing after it is a write that a crash tore.
			r.tornBytes = counted.count - readable
			return true, nil
		case err != nil:
			damage = err
		default:
			if damage != nil {
				r.reject(damage) // CometBFT would cut off the good entries too, and the lock with them.
			}
			readable = counted.count
			r.take(entry.Msg)
		}
	}
}

func (r *reader) take(entry consensus.WALMessage) {
	r.entries++
	info, err := comet.LoggedMessage(entry)
	if err != nil {
		r.reject(err)
		return
	}
	if info == nil {
		return
	}
	if vote := info.Msg.GetVote().GetVote(); vote != nil {
		namesThisValidator := bytes.Equal(vote.ValidatorAddress, r.log.Key.Address())
		if namesThisValidator && r.log.isOwn(vote) {
			r.past.add(vote, r.recent)
		}
		r.noteVote(vote)
	}
	if part := info.Msg.GetBlockPart(); part != nil && part.Height == r.log.Height {
		if info.PeerID == "" {
			r.ownParts = r.addPart(r.ownParts, &part.Part)
		} else {
			r.peersParts = r.addPart(r.peersParts, &part.Part)
		}
	}
}

// noteVote keeps a vote if the same validator has voted for something else at that step.
func (r *reader) noteVote(logged *cmtproto.Vote) {
	vote, err := types.VoteFromProto(logged)
	if err != nil || vote.Height != r.log.Height {
		return
	}
	place := ballot{validator: vote.ValidatorIndex, round: vote.Round, kind: vote.Type}
	first, voted := r.firstVotes[place]
	switch {
	case !voted:
		r.firstVotes[place] = vote.BlockID.Key()
	case first != vote.BlockID.Key():
		r.secondVotes = append(r.secondVotes, vote)
	}
}

// addPart returns the parts so far of the block that is being read. One that is
// never finished needs no check, since its other parts must come through the intake.
func (r *reader) addPart(parts [][]byte, part *cmtproto.Part) [][]byte {
	if part.Index == 0 {
		parts = nil
	}
	if int(part.Index) != len(parts) {
		r.reject(errors.New("it holds a block's parts out of order, so they did not come through the intake"))
		return nil
	}
	parts = append(parts, part.Bytes)
	if int64(len(parts)) < part.Proof.Total {
		return parts
	}
	block, err := r.log.checkBlock(bytes.Join(parts, nil))
	if err != nil {
		r.reject(err)
		return nil
	}
	r.recent = append(r.recent, block)
	r.recent = r.recent[max(0, len(r.recent)-recentBlocks):]
	return nil
}

func (r *reader) reject(why error) {
	if r.fault == nil {
		r.fault = why
	}
}

package storage

// This file deletes the blocks that are older than Config.KeepBlocks, or that the app has gathered.

import (
	"context"
	"errors"
	"fmt"
	"math"

	sm "github.com/cometbft/cometbft/state"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxPruned bounds one pruning, for which consensus waits.
const maxPruned = 256

// BeginPruning deletes some of the blocks below a height that are from before a jump. It returns the block below
// which CometBFT is to delete the others now.
func (s *Stores) BeginPruning(below int64) (retainHeight int64, err error) {
	return min(below, s.Blocks.Base()+maxPruned), s.pruneStranded(below)
}

// PruneNow deletes the blocks below a height, and gives their room back to the disk until there is enough.
// No engine may be running on the stores.
func (s *Stores) PruneNow(ctx context.Context, oldestKept int64, isEnough func() bool) (err error) {
	for isDone := false; !isDone && err == nil && !isEnough(); {
		err = comet.Catch(func() (err error) {
			isDone, err = s.pruneSome(oldestKept)
			return errors.Join(err, s.db.kv.Reclaim(ctx, isEnough), ctx.Err())
		})
	}
	return err
}

// pruneSome deletes blocks below a height, and reports whether none is left. A deletion takes room until it has been
// compacted, so it stops after a few megabytes of them.
func (s *Stores) pruneSome(below int64) (isDone bool, err error) {
	const steps = 128
	state, err := s.State.Load()
	if err != nil {
		return false, err
	}
	for range steps {
		spans, err := s.stranded()
		switch base := s.Blocks.Base(); {
		case err != nil:
		case len(spans) > 0 && spans[0].first < below:
			err = s.pruneStranded(below)
		case base < below:
			err = s.pruneTo(min(below, base+maxPruned), state)
		default:
			return true, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// pruneTo does what CometBFT does when it is told to retain that height.
func (s *Stores) pruneTo(retained int64, state sm.State) error {
	base := s.Blocks.Base()
	_, headersFrom, err := s.Blocks.PruneBlocks(retained, state)
	if err != nil {
		return err
	}
	return s.State.PruneStates(base, retained, headersFrom)
}

// strandedKey holds the spans of blocks from before jumps, oldest first. CometBFT prunes
// upwards from the block on which the last jump landed, and so never comes to them.
var strandedKey = []byte("stranded")

// A span is the heights from first to last, both included.
type span struct{ first, last int64 }

func (s *span) Append(b []byte) []byte { return wire.AppendInt(wire.AppendInt(b, s.first), s.last) }

func (s *span) Read(r *wire.Reader) {
	s.first = wire.Int[int64](r)
	s.last = wire.Int[int64](r)
}

func (s *Stores) stranded() ([]span, error) {
	stored, err := s.db.Get(strandedKey)
	if err != nil || stored == nil {
		return nil, err
	}
	r := wire.NewReader(stored)
	spans := wire.List[span](r, math.MaxInt32)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("%w: the list of blocks from before jumps: %w", ErrDamaged, err)
	}
	return spans, nil
}

// strand notes the blocks that a jump to that height is about to leave behind. Repeating it does no harm.
func (s *Stores) strand(landing int64) error {
	left := span{first: max(s.Blocks.Base(), 1), last: min(s.Blocks.Height(), landing-1)}
	spans, err := s.stranded()
	if err != nil || left.last < left.first {
		return err
	}
	return s.db.SetSync(strandedKey, wire.AppendList(nil, append(spans, left)))
}

// pruneStranded deletes up to maxPruned of the stranded blocks below a height.
func (s *Stores) pruneStranded(below int64) error {
	spans, err := s.stranded()
	if err != nil || len(spans) == 0 || spans[0].first >= below {
		return err
	}
	oldest := &spans[0]
	end := min(oldest.last+1, oldest.first+maxPruned, below)
	blocks, states := s.blockDB.NewBatch(), s.stateDB.NewBatch()
	defer blocks.Close()
	defer states.Close()
	for height := oldest.first; height < end; height++ {
		if err := comet.DeleteBlock(s.Blocks, blocks, states, height); err != nil {
			return err
		}
	}
	if err := errors.Join(blocks.Write(), states.Write()); err != nil {
		return err
	}
	oldest.first = end
	if oldest.first > oldest.last {
		spans = spans[1:]
	}
	// A crash may lose the last of these writes, and they are then made again.
	return s.db.Set(strandedKey, wire.AppendList(nil, spans))
}

package archive

// This file takes again the blocks and endings that the cold store has lost. Package backfill fetches them.
//
// A lost file may come back, and may then be the last copy. So nothing is deleted and no gap is made: the new value
// takes the place of the old reference, which is kept, and is tried whenever the store does not give the new one.

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lasting gives where the values of Blocks or Endings are.
func (a *Archive) lasting(part Part) (*store, *class) {
	if part == Endings {
		return a.bookStore, a.bookStore.classOf([]byte{endingsSpace})
	}
	return a.ledgerStore, a.ledgerStore.classOf([]byte{blockSpace})
}

// LostUpTo ends with the highest height, up to top, whose item of Blocks or Endings refers to a lost file, and begins with
// the lowest height of that file. It is zero if there is none. It does not ask the store.
func (a *Archive) LostUpTo(part Part, top uint64) (lost Span, err error) {
	s, c := a.lasting(part)
	for _, file := range slices.Backward(c.volumes.Lost()) {
		highest, err := s.highestIn(c, file, lost.High+1, top)
		if err != nil {
			return Span{}, err
		}
		if highest != 0 {
			lost = Span{max(file.Low, 1), highest}
		}
	}
	return lost, nil
}

// highestIn is the highest height, from low to top, that refers to a file, or else 0.
func (s *store) highestIn(c *class, file volume.Sealed, low, top uint64) (highest uint64, err error) {
	low, top = max(low, file.Low), min(top, file.High)
	for _, space := range c.spaces {
		if low > top || err != nil {
			break
		}
		err = s.scan(space, func(it *pebble.Iterator) {
			for it.SeekLT(numbered(space, top+1)); it.Valid() && uint64(heightOf(it.Key())) >= low; it.Prev() {
				if file.Holds(it.Value()) {
					highest = uint64(heightOf(it.Key()))
					low = highest + 1
					return
				}
			}
		})
	}
	return highest, err
}

// RefillBlocks stores whole blocks in place of lost ones. The caller must have verified them.
func (a *Archive) RefillBlocks(records []*Record) error {
	var heights []unit.Height
	for _, record := range records {
		heights = append(heights, record.Height)
	}
	return a.refill(Blocks, heights, func(b *batch) {
		for _, record := range records {
			record.put(b)
		}
	})
}

// RefillEndings is RefillBlocks for endings, by height.
func (a *Archive) RefillEndings(items map[unit.Height][]byte) error {
	return a.refill(Endings, slices.Collect(maps.Keys(items)), func(b *batch) {
		for h, item := range items {
			putEndings(b, h, item)
		}
	})
}

func (a *Archive) refill(part Part, heights []unit.Height, put func(*batch)) error {
	s, c := a.lasting(part)
	var formers gathering
	for _, h := range heights {
		for _, space := range c.spaces {
			key := numbered(space, h)
			stowed, stowedErr := s.getStowed(key)
			earlier, earlierErr := s.getStowed(formerKey(key))
			if err := errors.Join(stowedErr, earlierErr); err != nil {
				return err
			}
			if volume.IsRef(stowed) {
				formers.add(formerKey(key), slices.Concat(stowed, earlier))
			}
		}
	}
	return a.fill(s, func(b *batch) {
		formers.put(b)
		put(b)
	})
}

func formerKey(key []byte) []byte { return append([]byte{formerSpace}, key...) }

// readFormer returns nil unless the store gives one of the values that a key has had.
func (s *store) readFormer(c *class, key []byte) []byte {
	references, _ := s.getStowed(formerKey(key)) // The store reports its own damage.
	for reference := range slices.Chunk(references, volume.RefBytes) {
		if value, err := c.volumes.Read(reference); err == nil {
			return value
		}
	}
	return nil
}

// ForgetReplaced stops counting the lost files to which nothing refers any more. The copies of small values that
// they had are made again first, so that the store alone will still have all of a block: see offload.go.
func (a *Archive) ForgetReplaced() (files int, err error) {
	for _, part := range []Part{Blocks, Endings} {
		s, c := a.lasting(part)
		for _, file := range c.volumes.Lost() {
			stillLost, err := s.highestIn(c, file, 1, file.High)
			if err == nil && stillLost == 0 {
				if err = s.copySmallAgain(c, file.Span); err == nil {
					files, err = files+1, c.volumes.NoteReplaced(file)
				}
			}
			if err != nil {
				return files, err
			}
		}
	}
	return files, nil
}

func (s *store) copySmallAgain(c *class, heights volume.Span) error {
	var small gathering
	for h := max(heights.Low, 1); h <= heights.High; h++ {
		for _, space := range c.spaces {
			if err := small.addIfLoose(s, numbered(space, h)); err != nil {
				return err
			}
		}
		if small.bytes >= gatherBytes || h == heights.High {
			if err := s.write(small.put); err != nil {
				return err
			}
			small = gathering{}
		}
	}
	return nil
}

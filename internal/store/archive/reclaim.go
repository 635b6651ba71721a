package archive

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Reclaim makes in dir an archive of references to all the blocks and endings in a store, which is fit only for OpenCopy.
// Of several values for one key, it takes the one that was stored last. It returns the newest block, and the damaged files.
// What can still be read of those is copied to dir. It may be wrong, as anything in a copy may.
func Reclaim(ctx context.Context, dir string, from coldstore.Lister) (newest unit.Height, damaged []string, err error) {
	return reclaim(ctx, dir, from, true)
}

func reclaim(ctx context.Context, dir string, from coldstore.Lister, salvages bool) (newest unit.Height, damaged []string, err error) {
	a, err := Open(dir, Options{})
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	for _, s := range []*store{a.ledgerStore, a.bookStore} {
		for _, c := range s.classes {
			if !c.lasts {
				continue
			}
			bad, err := c.volumes.Reclaim(ctx, from, func(references map[string][]byte) error {
				return s.write(func(b *batch) {
					for key, reference := range references {
						if s.isKeyOf(c, []byte(key)) {
							b.putStowed([]byte(key), reference)
						}
					}
				})
			})
			if err == nil && salvages && len(bad) > 0 {
				err = s.salvage(ctx, c, from, bad)
			}
			if damaged = append(damaged, bad...); err != nil {
				return 0, nil, err
			}
		}
	}
	newest, err = a.ledgerStore.lastHeight(blockSpace)
	return newest, damaged, err
}

// numberedBytes is the length of every key whose value can be in a volume that lasts.
var numberedBytes = len(numbered(blockSpace, unit.Height(0)))

func (s *store) isKeyOf(c *class, key []byte) bool {
	return len(key) == numberedBytes && s.classOf(key) == c
}

// salvage takes from damaged files, newest first, the values that no sound file has given.
func (s *store) salvage(ctx context.Context, c *class, from coldstore.Lister, damaged []string) error {
	sizes, err := from.List(ctx, c.volumes.Name)
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(damaged) {
		remnants, err := c.volumes.Salvage(ctx, from, name, sizes[path.Base(name)], numberedBytes, func(key []byte) (uint64, bool) {
			return uint64(heightOf(key)), s.isKeyOf(c, key)
		})
		if err := errors.Join(err, c.volumes.Sync()); err != nil {
			return err
		}
		lacking := likeliest(remnants)
		for key := range lacking {
			held, err := s.getStowed([]byte(key))
			if err != nil {
				return err
			}
			if held != nil {
				delete(lacking, key)
			}
		}
		err = s.write(func(b *batch) {
			for key, reference := range lacking {
				b.putStowed([]byte(key), reference)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// likeliest gives one reference for each key. Damage can turn a key into that of a sound value. Heights are mostly
// written in a row, so of two values with one key it takes that which fits better between its neighbours.
func likeliest(remnants []volume.Remnant) map[string][]byte {
	bySpace := map[byte][]volume.Remnant{}
	for _, r := range remnants {
		bySpace[r.Key[0]] = append(bySpace[r.Key[0]], r)
	}
	references, bestFit := map[string][]byte{}, map[string]int{}
	for _, row := range bySpace {
		for i, r := range row {
			key, fit := string(r.Key), fitBeside(row, i, i-1)+fitBeside(row, i, i+1)
			if best, isTaken := bestFit[key]; !isTaken || fit >= best {
				references[key], bestFit[key] = r.Reference, fit
			}
		}
	}
	return references
}

// fitBeside is 1 if two remnants are of heights in a row, -1 if they are not, and 0 if there is no such neighbour.
func fitBeside(row []volume.Remnant, i, neighbour int) int {
	if neighbour < 0 || neighbour == len(row) {
		return 0
	}
	if a, b := heightOf(row[i].Key), heightOf(row[neighbour].Key); a+1 == b || b+1 == a {
		return 1
	}
	return -1
}

package archive

import (
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Reclaim makes in dir an archive of references to all the blocks and endings in a store, which is fit only for OpenCopy.
// Of several values for one key, it takes the one that was stored last. It returns the newest block, and the damaged files.
func Reclaim(ctx context.Context, dir string, from coldstore.Lister) (newest unit.Height, damaged []string, err error) {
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
						if len(key) == len(numbered(blockSpace, newest)) && s.classOf([]byte(key)) == c {
							b.putStowed([]byte(key), reference)
						}
					}
				})
			})
			if damaged = append(damaged, bad...); err != nil {
				return 0, nil, err
			}
		}
	}
	newest, err = a.ledgerStore.lastHeight(blockSpace)
	return newest, damaged, err
}

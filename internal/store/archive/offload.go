package archive

// This file moves old blocks to the cold store. It first gathers into volumes what of them lies elsewhere: the
// transactions that a validator's engine keeps, and the values that an earlier release put in the databases.
// Small values stay in the databases, but get a copy in a volume, so that the store alone has all of a block.

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	offloadEvery = time.Second
	// Bounds on one write of gathered blocks.
	gatherBlocks = 256
	gatherBytes  = 8 << 20
	// The local blocks are so many strides. The engine keeps one stride of blocks, and a volume is sealed after one.
	stridesPerWindow = 4
)

// gatheredKey holds the height that Gathered gives. A release that gathered no small values used the letter v,
// so its blocks are gone through again.
var gatheredKey = []byte{metaSpace, 'V'}

// HasStore reports whether a read of an old block may have to wait for a cold store.
func (a *Archive) HasStore() bool { return a.hasStore }

// Gathered is the height up to which the archive has durably taken every block that the engine had.
// The engine may delete those. It is 0 unless Offload is running.
func (a *Archive) Gathered() unit.Height { return unit.Height(a.gathered.Load()) }

// Offload keeps all but about the newest local blocks in Options.Store, until ctx ends or the node's own disk fails.
// While the store fails they stay here. engineTxs gives nil for a block that is empty, or that the engine lacks.
func (a *Archive) Offload(ctx context.Context, local uint64, engineTxs TxsSource) error {
	noted, err := a.ledgerStore.get(gatheredKey)
	gathered, _ := binary.Uvarint(noted)
	a.gathered.Store(gathered)
	for err == nil {
		var saved unit.Height // The engine must keep the blocks after this, to replay them.
		if saved, err = a.savedHeight(); err != nil {
			break
		}
		stride := unit.Height(local / stridesPerWindow)
		gatherUpTo := saved - min(stride, saved)
		began := time.Now()
		err = a.gatherSome(gatherUpTo, engineTxs)
		rest := time.Since(began) // A long past is gathered on half a core.
		if err == nil {
			err = a.moveVolumes(ctx, saved-min(unit.Height(local), saved), stride)
		}
		if a.Gathered() >= gatherUpTo || errors.Is(err, coldstore.ErrUnavailable) {
			rest = offloadEvery
		}
		if err == nil || errors.Is(err, coldstore.ErrUnavailable) {
			err = watch.Sleep(ctx, rest)
		}
	}
	return err
}

// MakeRoom moves volumes that Offload would, until there is enough room. It gathers nothing, and so needs none itself.
func (a *Archive) MakeRoom(ctx context.Context, local uint64, isEnough func() bool) (err error) {
	upTo := a.Height() - min(unit.Height(local), a.Height())
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		if a.hasStore && c.lasts && err == nil {
			err = c.volumes.MoveUntil(ctx, uint64(upTo)+1, isEnough)
		}
	}
	return err
}

// gatherSome makes one write, of the next blocks up to a height.
func (a *Archive) gatherSome(upTo unit.Height, engineTxs TxsSource) error {
	from := a.Gathered()
	upTo = min(upTo, from+gatherBlocks)
	if upTo <= from {
		return nil
	}
	var ofLedger, ofBook gathering
	h := from
	for h < upTo && ofLedger.bytes+ofBook.bytes < gatherBytes {
		h++
		err := errors.Join(
			ofLedger.addIfLoose(a.ledgerStore, numbered(blockSpace, h)),
			ofLedger.addIfLoose(a.ledgerStore, numbered(notesSpace, h)),
			ofLedger.addIfLoose(a.ledgerStore, numbered(txsSpace, h)),
			ofBook.addIfLoose(a.bookStore, numbered(endingsSpace, h)),
			a.gatherTxs(&ofLedger, h, engineTxs),
		)
		if err != nil {
			return err
		}
	}
	ofLedger.add(gatheredKey, binary.AppendUvarint(nil, uint64(h)))
	if len(ofBook.keys) > 0 {
		if err := a.bookStore.write(ofBook.put); err != nil {
			return err
		}
	}
	if err := a.ledgerStore.write(ofLedger.put); err != nil {
		return err
	}
	a.gathered.Store(uint64(h))
	return nil
}

func (a *Archive) gatherTxs(g *gathering, h unit.Height, engineTxs TxsSource) error {
	key := numbered(txsSpace, h)
	held, err := a.holds(a.ledgerStore, key)
	if held || err != nil {
		return err
	}
	txs, err := engineTxs(h)
	if len(txs) > 0 {
		g.add(key, encodeTxs(txs))
	}
	return err
}

// A gathering is values on their way into volumes.
type gathering struct {
	keys, values [][]byte
	bytes        int
}

func (g *gathering) add(key, value []byte) {
	g.keys, g.values = append(g.keys, key), append(g.values, value)
	g.bytes += len(value)
}

// addIfLoose adds a key's value if that is in the database.
func (g *gathering) addIfLoose(s *store, key []byte) error {
	stowed, err := s.getStowed(key)
	if err != nil || volume.IsRef(stowed) || stowed == nil {
		return err
	}
	g.add(key, stowed)
	return nil
}

func (g *gathering) put(b *batch) {
	b.copiesSmall = true
	for i, key := range g.keys {
		b.put(key, g.values[i])
	}
}

// moveVolumes moves those that hold nothing above a height, and seals each once it has been open for a stride of blocks.
func (a *Archive) moveVolumes(ctx context.Context, upTo, stride unit.Height) error {
	// Gathered blocks are old as they are written, so the age of a volume's values says nothing of when to seal it.
	sealing := a.Height() >= a.sealedAt+stride
	if sealing {
		a.sealedAt = a.Height()
	}
	var storeErr error
	for _, s := range []*store{a.ledgerStore, a.bookStore} {
		for _, c := range s.classes {
			if !c.lasts {
				continue
			}
			if sealing {
				if err := c.volumes.SealBelow(uint64(a.Height())); err != nil {
					return err
				}
			}
			if err := c.volumes.MoveBelow(ctx, uint64(upTo)+1); errors.Is(err, coldstore.ErrUnavailable) {
				storeErr = err
			} else if err != nil {
				return s.noteDamage(err)
			}
		}
	}
	return storeErr
}

// StoredUpTo is a height above which no block has anything in the cold store.
func (a *Archive) StoredUpTo() (height unit.Height) {
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		height = max(height, unit.Height(c.volumes.StoredUpTo()))
	}
	return height
}

package booksync

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (s *siege) genesisLedger() []byte {
	var written bytes.Buffer
	require.NoError(s.t, statesync.WriteLedger(&written, ledger.New(s.genesis)))
	return written.Bytes()
}

// Bug 1012. The false book gives every header since, and has signatures that would have proved it under protocol 3.
func TestOnlyARecordedSnapshotIsTakenThoughItsVoterHasRetired(t *testing.T) {
	for name, c := range map[string]struct {
		offer   func(*siege)
		isTaken bool
	}{
		"recorded":                       {func(s *siege) { s.offer(0, s.trueBook) }, true},
		"only liars voted for it":        {func(s *siege) { s.offer(0, s.falseBook).signedBy(asAnchor, 0, liars+1) }, false},
		"as a copy of protocol 3":        {func(s *siege) { s.asCopy(s.offer(0, s.falseBook).signedBy(asAnchor, 0, liars+1)) }, false},
		"not the book that is recorded":  {func(s *siege) { s.offer(0, s.falseBook).listing = s.offer(time.Hour, s.trueBook).listing }, false},
		"not this chain's ledger":        {func(s *siege) { s.offerWith(0, snapshotHeight, s.genesisLedger(), s.trueBook) }, false},
		"empty, though there were cuts":  {func(s *siege) { s.offer(0, nil) }, false},
		"empty, with the genesis ledger": {func(s *siege) { s.offerWith(0, snapshotHeight, s.genesisLedger(), nil) }, false},
		"empty at the head":              {func(s *siege) { s.offerWith(0, s.head.Height, s.genesisLedger(), nil) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, plan{idle: int(charter.Notice)})
				require.True(t, s.cfg.Sitting().IsRetired(liars))
				c.offer(s)
				if s.run(); !c.isTaken {
					s.requireReset()
					return
				}
				s.requireTrueBook()
				require.Equal(t, s.donors[1].listing, s.cfg.offer().Listings[0], "it could not pass the book on")
			})
		})
	}
}

// withFirstBlock is a past from which nothing has been pruned.
type withFirstBlock struct{ *chain }

func (p withFirstBlock) Step(height unit.Height) (*archive.Step, error) {
	if r := p.results[height]; height == 1 {
		return &archive.Step{Header: r.Header, Cut: r.Body.Cut}, nil
	}
	return p.chain.Step(height)
}

func TestTheEmptyBookOfGenesisNeedsNobodysWord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		s.cfg.Past = withFirstBlock{s.chain}
		s.restart()
		s.offerWith(0, 0, s.genesisLedger(), nil)
		s.run()
		s.requireTrueBook()
	})
}

// The validator has taken a snapshot, and starts again with only that and its batches.
func TestTheLastBookIsRebuiltFromItsOwnSnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		mishap func(*siege)
		isLost bool
	}{
		"alone": {mishap: func(*siege) {}},
		"as an earlier release left it": {mishap: func(s *siege) {
			require.NoError(s.t, os.Remove(s.cfg.Snapshots.path(snapshotHeight, bookSuffix+hashesSuffix)))
		}},
		"beside one that is newer than its ledger": {mishap: func(s *siege) {
			folder, later := s.cfg.Snapshots, s.head.Height+3
			defer folder.reserve(later)()
			require.NoError(s.t, folder.writeLedger(later, s.head.State))
			newer, err := folder.open(later, false)
			require.NoError(s.t, errors.Join(err, folder.keep(func(kept []*snapshot) []*snapshot { return []*snapshot{newer, kept[0]} })))
		}},
		"damaged": {isLost: true, mishap: func(s *siege) {
			require.NoError(s.t, os.WriteFile(s.cfg.Snapshots.path(snapshotHeight, bookSuffix), s.falseBook, 0o600))
		}},
		// This is the bound of bug 808: no backup is like this, but a plain copy of a running node's folders may be.
		"without the last block's batches": {isLost: true, mishap: func(s *siege) {
			s.batchesTake = func(h unit.Height) time.Duration { return map[unit.Height]time.Duration{s.head.Height: time.Hour}[h] }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, plan{})
				s.offer(0, s.trueBook)
				s.run()
				c.mishap(s)
				clear(s.donors)
				s.restart()
				require.False(t, s.hasBook())
				if s.run(); c.isLost {
					s.requireReset()
					return
				}
				s.requireTrueBook()
				require.EqualValues(t, snapshotHeight, s.cfg.offer().Listings[0].Height, "nobody could take it")
			})
		})
	}
}

// replacedDisk is the archive of a validator that has jumped over the chain, and fetches only the records of those blocks.
func (s *siege) replacedDisk() (fetchRecord func(unit.Height)) {
	open := func(disk vfs.FS) *archive.Archive {
		a, err := archive.Open("data", archive.Options{FS: disk})
		require.NoError(s.t, err)
		s.t.Cleanup(func() { _ = a.Close() })
		return a
	}
	peer, disk := open(vfs.NewMem()), vfs.NewMem()
	for h := unit.Height(1); h <= s.head.Height; h++ {
		peer.PublishBlock(archive.Block{Height: h, Txs: make([][]byte, block.TxCount), Result: s.results[h]})
	}
	own := open(disk)
	require.NoError(s.t, errors.Join(own.Jump(s.head.State, s.head.Height), own.Close()))
	own = open(disk)
	s.cfg.Past = own
	s.restart()
	return func(h unit.Height) {
		item, err := peer.Export(archive.Records, uint64(h), nil)
		require.NoError(s.t, err)
		record, err := archive.DecodeBlock(archive.Records, h, item)
		require.NoError(s.t, errors.Join(err, own.FillRecords([]*archive.Record{record})))
	}
}

// falsified is a past whose step of block 4 is false.
type falsified struct {
	*chain
	falsify func(*archive.Step)
}

func (p falsified) Step(height unit.Height) (*archive.Step, error) {
	step, err := p.chain.Step(height)
	if height == 4 {
		p.falsify(step)
	}
	return step, err
}

// Bug 246. After a restore from an archive nobody has the blocks' transactions. The records take minutes to come.
func TestAnAskerThatLacksStepsTakesOnlyThoseThatItsRecordsProve(t *testing.T) {
	for name, falsify := range map[string]func(*archive.Step){
		"true":         nil,
		"false header": func(s *archive.Step) { s.Header.Time++ },
		"false cut":    func(s *archive.Step) { s.Cut[0].Number++ },
		"false usage":  func(s *archive.Step) { s.Usage = append(s.Usage, block.Usage{Sound: true}) },
		"in a copy":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			bubble.EmptyPools(t)
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, plan{protocol3: name == "in a copy"})
				fetchRecord := s.replacedDisk()
				d, donors := s.offer(0, s.trueBook), Config{Node: s.cfg.Node, Past: s.chain}
				if falsify != nil {
					donors.Past = falsified{s.chain, falsify}
				}
				if d.steps = newStepSource(donors); name == "in a copy" {
					s.asCopy(d.signedBy(asAnchor, 0, liars)).steps = nil
				}
				for h := range unit.Height(3) {
					time.AfterFunc(time.Duration(h+1)*time.Minute, func() { fetchRecord(5 - h) })
				}
				s.run()
				_, err := s.cfg.Past.Step(4)
				if require.Equal(t, falsify == nil, err == nil, "that it has the step"); falsify == nil {
					s.requireTrueBook()
				} else {
					s.requireReset()
				}
			})
		})
	}
}

// An empty book needs nobody's word, so each liar can name any height.
func TestLiarsCannotHaveTheWholeChainRead(t *testing.T) {
	s := newSiege(t, plan{})
	const emptyAfter, oldest = 3 * lane.MaxReplay, 2 * lane.MaxReplay
	read, txs := 0, block.Txs(&s.results[5].Header, s.results[5].EncodedBody, nil)
	s.cfg.Head.Store(voter.Head{Height: emptyAfter + 10, State: s.head.State})
	s.replacedDisk()
	s.cfg.Txs = func(height unit.Height) ([][]byte, error) {
		if read++; height > emptyAfter {
			return nil, nil
		}
		header := s.results[5].Header
		header.Height = height
		return append([][]byte{header.Append(nil)}, txs[1:]...), nil
	}
	steps := newStepSource(s.cfg)
	for _, height := range []unit.Height{0, 1000, oldest - 1} {
		_, _, err := steps.await(t.Context(), height, nil)
		require.ErrorIs(t, err, errRefuted, "at %d", height)
	}
	since, _, err := steps.await(t.Context(), oldest, nil)
	require.NoError(t, err)
	require.Len(t, since, lane.MaxReplay)
	require.LessOrEqual(t, read, lane.MaxReplay+11)
}

// A plain copy of a running node has read the batches before the last block was made, and the blocks after that.
func TestACopyWhoseBookIsOlderThanItsLedgerKeepsSomeOrders(t *testing.T) {
	if knownbug.Open(t, 3906, "every resting order is dropped") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		s.offer(0, s.trueBook)
		s.run()
		s.batchesTake = func(h unit.Height) time.Duration { return map[unit.Height]time.Duration{s.head.Height: time.Hour}[h] }
		clear(s.donors)
		s.restart()
		if s.run(); s.isConsenting() {
			t.Error("every resting order is dropped")
		}
	})
}

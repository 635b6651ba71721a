package booksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// inBothForms runs a test with donors of this release, and with those of a55afadd.
func inBothForms(t *testing.T, p plan, test func(t *testing.T, s *siege, form func(*donor) *donor)) {
	p.protocol3 = true
	for _, name := range []string{"snapshot", "copy"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s, form := newSiege(t, p), func(d *donor) *donor { return d }
				if name == "copy" {
					form = s.asCopy
				}
				test(t, s, form)
			})
		})
	}
}

func TestASnapshotOfProtocol3NeedsTheSignaturesOfFPlusOne(t *testing.T) {
	for name, c := range map[string]struct {
		sign    func(*siege, *donor)
		isTaken bool
	}{
		"as an anchor":    {func(_ *siege, d *donor) { d.signedBy(asAnchor, 0, liars) }, true},
		"as a checkpoint": {func(_ *siege, d *donor) { d.signedBy(asCheckpoint, 0, liars) }, true},
		"by f":            {func(_ *siege, d *donor) { d.signedBy(asAnchor, 1, liars) }, false},
		"twice by one":    {func(_ *siege, d *donor) { d.signedBy(asAnchor, 1, liars).signedBy(asAnchor, liars, liars) }, false},
		"by a stranger": {func(_ *siege, d *donor) {
			d.signedBy(asAnchor, 1, liars).signedBy(asAnchor, validators+1, validators+1)
		}, false},
		"as something new": {func(_ *siege, d *donor) { d.signedBy("halyard/other", 0, liars) }, false},
		"another book": {func(s *siege, d *donor) {
			d.certificate = s.offer(time.Hour, s.falseBook).signedBy(asAnchor, 0, liars).certificate
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBothForms(t, plan{}, func(t *testing.T, s *siege, form func(*donor) *donor) {
				d := s.offer(0, s.trueBook)
				c.sign(s, d)
				form(d)
				if s.run(); !c.isTaken {
					s.requireReset()
					return
				}
				s.requireTrueBook()
				clear(s.donors)
				s.restart()
				s.run()
				s.requireTrueBook("from its own disk")
			})
		})
	}
}

// Release a55afadd signs a checkpoint for whoever asks, and sends no ledger with it.
func TestACheckpointOfAnEarlierReleaseIsTakenOnceFPlusOneHaveSignedIt(t *testing.T) {
	for signers, isTaken := range map[int]bool{liars: false, liars + 1: true} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, plan{protocol3: true})
			s.cfg.Head.Store(voter.Head{Height: snapshotHeight, State: s.results[snapshotHeight].State})
			s.restart()
			d := s.offer(0, s.trueBook).signedBy(asCheckpoint, 1, signers)
			for _, e := range d.certificate.Signers {
				s.handlers[mesh.KindAttestation](int(e.Validator), (&attestations{{Name: d.listing.Name, Signature: e.Signature}}).Append(nil))
			}
			d.listing, d.certificate = transfer.Listing{Name: d.listing.Name}, certificate{}
			s.run()
			require.Equal(t, isTaken, s.hasBook())
		})
	}
}

func TestAnObserverReadsTheOffersOfBothReleases(t *testing.T) {
	signed := certificates{{Name: transfer.Name{Height: 8}}}
	old, err := wire.DecodeMessage[upstreamsOffer](signed.Append(nil))
	require.NoError(t, err)
	require.Equal(t, []transfer.Listing{{Name: signed[0].Name}}, old.Listings)
	_, err = wire.DecodeMessage[certificates](old.Append(nil))
	require.NoError(t, err)
}

func TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes(t *testing.T) {
	for _, lastCut := range []unit.Height{5, retirement - 9, retirement - 8, retirement - 1, retirement + 20} {
		inBothForms(t, plan{lastCut: lastCut, idle: int(charter.Notice)}, func(t *testing.T, s *siege, form func(*donor) *donor) {
			form(s.offer(0, s.falseBook).signedBy(asAnchor, 0, liars))
			require.GreaterOrEqual(t, s.run(), noBooksWait, "the false book has hastened a reset")
			s.requireReset("with the last cut at %d", lastCut)
		})
	}
}

func TestASlowTrueSnapshotIsTakenAmongThoseOfRetiredKeys(t *testing.T) {
	for name, lastSigner := range map[string]int{"sitting validators signed it": liars + 1, "it needs the leaver's signature too": liars} {
		t.Run(name, func(t *testing.T) {
			inBothForms(t, plan{lastCut: retirement - 1, idle: 2}, func(t *testing.T, s *siege, form func(*donor) *donor) {
				for i := range uint64(liars) {
					form(s.offer(0, addToDigest(s.falseBook, i)).signedBy(asAnchor, 0, liars))
				}
				form(s.offer(2*time.Second, s.trueBook).signedBy(asAnchor, 0, lastSigner)).pace = 4500 * time.Millisecond
				s.batchesTake = func(unit.Height) time.Duration { return blockTime }
				s.run()
				s.requireTrueBook()
			})
		})
	}
}

func TestAnyBlockThatHoldsTheBooksHashProvesASnapshotThatALeaverSigned(t *testing.T) {
	for _, lastCut := range []unit.Height{retirement - 8, retirement - 1, retirement + 20} {
		inBothForms(t, plan{lastCut: lastCut, idle: int(charter.Notice)}, func(t *testing.T, s *siege, form func(*donor) *donor) {
			form(s.offer(0, s.trueBook).signedBy(asAnchor, 0, liars))
			require.Less(t, s.run(), noBooksWait)
			s.requireTrueBook()
		})
	}
}

func TestRetiredKeysCannotBlockAReset(t *testing.T) {
	inBothForms(t, plan{lastCut: retirement - 1, idle: 2}, func(t *testing.T, s *siege, form func(*donor) *donor) {
		for range liars {
			form(s.offer(0, []byte("not a book")).signedBy(asAnchor, 0, liars))
		}
		require.Less(t, s.run(), unprovenWait)
		s.requireReset()
	})
}

// Trading stopped long before the retirement, so no block holds the book's hash.
func TestASignerMayRetireWhileTheLastCopyIsWritten(t *testing.T) {
	for _, isSwapped := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, plan{protocol3: true, idle: 2})
			d := s.asCopy(s.offer(0, s.trueBook).signedBy(asAnchor, 0, liars))
			d.writes = writingWait / 2
			if isSwapped {
				other := s.asCopy(s.offer(time.Hour, s.falseBook).signedBy(asAnchor, 0, liars))
				d.shelf, d.copy.Copy = other.shelf, other.copy.Copy
			}
			time.AfterFunc(writingWait/4, func() { s.cfg.Head.Store(voter.Head{Height: retirement, State: s.head.State}) })
			for height := s.head.Height + 1; height <= retirement; height++ {
				s.cfg.Replica.Committed(height, 0, nil, s.head.State)
			}
			s.run()
			require.Equal(t, !isSwapped, s.hasBook(), "with another book than it named: %t", isSwapped)
		})
	}
}

func TestAPromiseOfACopyPutsOffAResetOnlyForTheTimeToWriteOne(t *testing.T) {
	for writes, isTaken := range map[time.Duration]bool{writingWait: true, time.Hour: false} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, plan{protocol3: true})
			s.asCopy(s.offer(0, s.trueBook).signedBy(asAnchor, 0, liars)).writes = writes
			require.Less(t, s.run(), writingWait+longestFor(0))
			require.Equal(t, isTaken, s.hasBook())
		})
	}
}

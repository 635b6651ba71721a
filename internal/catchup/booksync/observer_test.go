package booksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 733. Every upstream makes the same offer, and none has any voting power. Validator 19 has retired.
func TestAnObserverTakesABookOnlyOnAValidatorsTerms(t *testing.T) {
	const upstreams = 3
	stalled := plan{protocol3: true, idle: int(charter.Notice)}
	trading := plan{protocol3: true, lastCut: retirement + 20}
	for name, c := range map[string]struct {
		plan        plan
		isTrue      bool
		first, last int // of the signers
		isTaken     bool
	}{
		"recorded":                            {plan{}, true, 1, 0, true},
		"not recorded, whoever signs":         {plan{}, false, 0, validators - 1, false},
		"signed by f+1 who sit":               {stalled, true, 0, liars + 1, true},
		"signed by nobody":                    {stalled, false, 1, 0, false},
		"signed by f":                         {stalled, false, 0, liars - 1, false},
		"by a leaver, and no block proves it": {stalled, false, 0, liars, false},
		"by a leaver, and a block refutes it": {trading, false, 0, liars, false},
		"by a leaver, and a block proves it":  {trading, true, 0, liars, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, c.plan)
				s.cfg.Upstreams = upstreams + 1 // The first is silent.
				s.restart()
				for range upstreams {
					s.offer(0, map[bool][]byte{true: s.trueBook, false: s.falseBook}[c.isTrue]).signedBy(asAnchor, c.first, c.last)
				}
				defer s.start()()
				time.Sleep(2 * slack)
				if require.Equal(t, c.isTaken, s.hasBook()); c.isTaken {
					s.requireTrueBook()
				}
			})
		})
	}
}

// The one upstream gives the empty book of the genesis, and lacks the batches of the first block.
func TestAnObserverTurnsToANewerSnapshotIfTheBatchesNeverCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		s.cfg.Upstreams, s.cfg.Past = 2, withFirstBlock{s.chain} // The first is silent.
		s.restart()
		s.batchesTake = func(h unit.Height) time.Duration { return map[unit.Height]time.Duration{1: time.Hour}[h] }
		only := s.offerWith(0, 0, s.genesisLedger(), nil)
		only.successor = s.offer(5*time.Second, s.trueBook)
		delete(s.donors, 2)
		only.shelf.Stock(append(only.shelf.Files(), only.successor.shelf.Files()...)...)
		defer s.start()()
		time.Sleep(slack)
		s.requireTrueBook()
	})
}

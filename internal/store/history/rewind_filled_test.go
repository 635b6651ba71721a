package history

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// loseOutcomes gives the validator an archive that has only the endings of the blocks up to a height.
func (v *validator) loseOutcomes(upTo unit.Height, options Options) {
	c := v.chain
	donor := c.validator(forever)
	donor.apply(c.height(), true)
	v.stopAll()
	index := v.disk
	v.archiveDisk, v.disk = vfs.NewMem(), vfs.NewCrashableMem()
	v.boot(forever)
	v.apply(upTo, false)
	for h := unit.Height(1); h <= upTo; h++ {
		v.check(v.archive.FillEndings(map[unit.Height][]byte{h: must(donor.archive.Export(archive.Endings, uint64(h), nil))}))
	}
	v.apply(c.height(), true)
	v.stopAll()
	v.disk = index
	v.boot(options)
}

func TestARebuildMendsFilledOrdersThatAreOlderThanTheOutcomes(t *testing.T) {
	for name, keptBlocks := range map[string]unit.Height{"few outcomes are left": 2, "many are": 40} {
		t.Run(name, func(t *testing.T) {
			c, backend := newChain(t, 3, 7*unit.Second), new(coldtest.Memory)
			c.grow(150)
			v := c.validator(withStore(backend)).run().follow()
			v.bundle(c.state.Time())
			v.stopRun()
			v.check(v.orders.seal())
			v.loseOutcomes(c.height()-keptBlocks, withStore(backend))
			backend.Lose(backend.Names()[0])

			v.check(errors.Join(v.orders.rewind(0), v.orders.rewindFilled(), v.orders.advance())) // A first try is cut short.
			v.boot(withStore(backend))
			v.check(v.reindex(t.Context()))
			v.boot(withStore(backend))
			v.check(v.SurveyStore(t.Context()))
			require.Zero(t, v.Usage().Lost)
			c.grow(20)
			v.run().follow().wholeInAnySpan()
		})
	}
}

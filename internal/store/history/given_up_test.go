package history

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// restoredAhead returns a validator whose archive has all of one chain, and whose index has read all of a longer one.
func restoredAhead(archived, indexed *chain) *validator {
	was, v := indexed.validator(forever).run().follow(), archived.validator(forever)
	was.stopAll()
	v.apply(archived.height(), true)
	v.stopAll()
	v.disk = was.disk
	v.boot(forever)
	return v.run()
}

func (v *validator) refusesQueries() bool {
	_, err := v.Trades(v.chain.t.Context(), unit.Market(0), Page{})
	return refusal.CodeOf(err) == refusal.CatchingUp
}

func TestTheFillsOfBlocksThatWereGivenUpAreNeverListed(t *testing.T) {
	kept, givenUp := newChain(t, 15, minute), newChain(t, 15, minute)
	kept.grow(20)
	givenUp.grow(60)
	v := restoredAhead(kept, givenUp)
	if !v.refusesQueries() {
		t.Fatal("the index lists trades of blocks that the archive lacks")
	}

	kept.notBefore = givenUp.state.Time() + minute
	v.apply(kept.grow(5), true)
	eventually(t, "the index is built again", func() bool {
		blocks, book := v.Height()
		return blocks == kept.height() && book == kept.height() && !v.refusesQueries()
	})
	v.whole(Page{})
}

func TestAnIndexThatIsAheadIsKeptIfTheSameBlocksCome(t *testing.T) {
	behind, ahead := newChain(t, 15, minute), newChain(t, 15, minute)
	behind.grow(20)
	ahead.grow(60)
	v := restoredAhead(behind, ahead)

	v.apply(behind.grow(40), true)
	eventually(t, "the index answers", func() bool { return !v.refusesQueries() })
	v.whole(Page{})
	if v.exists("history" + AsideSuffix + "1") {
		t.Error("the index was set aside")
	}
}

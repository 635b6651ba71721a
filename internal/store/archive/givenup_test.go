package archive

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/match"
)

// withOutcomesAhead returns an archive that has no blocks, but the outcomes of three.
func withOutcomesAhead(t *testing.T) (*chain, Options) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	for range 3 {
		r := c.publish()
		c.state = r.State
		c.PublishBook(c.height, r.Statements, r.Terms, r.Depth)
	}
	c.reopen(options)
	c.matcher = match.New(c.genesis)
	if c.Height() != 0 || c.BookHeight() != 3 {
		t.Fatalf("the test's archive has %d blocks and %d books", c.Height(), c.BookHeight())
	}
	return c, options
}

func TestTheOutcomesOfGivenUpBlocksAreNotServedAsThoseOfTheNewOnes(t *testing.T) {
	c, options := withOutcomesAhead(t)
	c.trade(1, false)
	c.idle() // The chain goes another way.
	c.trade(1, false)
	for range 2 {
		c.checkBook(1)
		if book, err := c.book(3); !errors.Is(err, ErrNotYet) {
			t.Fatalf("the new block 3 has the outcomes %+v, %v", book, err)
		}
		c.reopen(options)
	}
}

func TestOutcomesThatAreAheadAreKeptIfTheSameBlocksCome(t *testing.T) {
	c, _ := withOutcomesAhead(t)
	c.trade(3, false)
	c.checkBook(3)
}

func TestAJumpKeepsNoOutcomesThatNoBlockHasConfirmed(t *testing.T) {
	c, options := withOutcomesAhead(t)
	if err := c.Jump(c.state, 5); err != nil {
		t.Fatal(err)
	}
	c.reopen(options)
	for _, part := range []Part{Statements, Terms, Endings} {
		if held, err := c.Holds(part, 3); held || err != nil {
			t.Errorf("it still has the %v of a block that may have been given up: %v", part, err)
		}
	}
}

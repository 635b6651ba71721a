package match

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// The one Matcher stacks, undoes and is restored, and the other only commits.
func TestTheBooksHashDependsOnlyOnItsBlocks(t *testing.T) {
	for seed := range uint64(4) {
		c := newComparison(t, seed, seed%2 == 0)
		for range 60 {
			c.traffic.advance()
			in := c.traffic.block(c.state.Cut())
			made := c.matcher.Run(c.state, in)
			uncommitted := c.matcher.hashBook()
			c.traffic.advance()
			c.matcher.Stack(made.State, c.traffic.block(made.State.Cut()))
			c.matcher.book.Stack()
			c.equal("the hash once a stacked block is undone", c.matcher.hashBook(), uncommitted)
			c.matcher.Commit()
			c.steady.Run(c.state, in)
			c.steady.Commit()
			c.state = made.State
			c.equal("the hash of the committed book", c.steady.hashBook(), uncommitted)
			if c.traffic.oneIn(5) {
				c.restore()
				c.equal("the hash of the restored book", c.matcher.hashBook(), uncommitted)
			}
		}
	}
}

func TestNoOtherCheckpointHasTheBooksHash(t *testing.T) {
	c := newComparison(t, 1, false)
	for range 5 {
		c.block()
	}
	saved, hash, others := encode(t, c.steady), c.steady.hashBook(), 0
	for i := 0; i < len(saved); i += 1 + min(i, len(saved)-i)/64 {
		forged := bytes.Clone(saved)
		forged[i] ^= 1
		if m, err := Restore(c.traffic.genesis, bytes.NewReader(forged)); err == nil && !bytes.Equal(encode(t, m), saved) {
			require.NotEqual(t, hash, m.hashBook(), "with byte %d changed", i)
			others++
		}
	}
	require.Greater(t, others, 20)
}

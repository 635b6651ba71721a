package engine

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// An empty hash in a proof takes two bytes on the wire, and a whole slice header once decoded.
func TestAnEarlyPartCountsForTheMemoryThatItTakes(t *testing.T) {
	const hashes = 500_000
	part := &cmtcons.BlockPart{Height: 2}
	part.Part.Proof.Aunts = make([][]byte, hashes)
	if m, _ := newMessage(p2p.Envelope{Message: part}); m.bytes < 24*hashes {
		t.Errorf("a part that takes %d bytes counts for %d", 24*hashes, m.bytes)
	}
}

package comet

import (
	"bytes"
	"testing"

	"github.com/cometbft/cometbft/types"
)

func TestTheHookOfARoundCanNameItsProposer(t *testing.T) {
	n := newNode(t, four...)
	n.callback = func(name string) {
		if name == "Wanted" {
			SetProposer(n.state, keyOf(3).PubKey().Address())
		}
	}
	n.start(3)
	await(t, "it to take its own proposal out of turn", func() bool { return n.state.GetRoundState().Proposal != nil })
}

// Validator 0 decides the first block alone, and by CometBFT's rotation the second would be its own too.
func TestAHeightBeginsWithTheProposerThatWasSaved(t *testing.T) {
	n, named := newNode(t, 100, 1), keyOf(1).PubKey().Address()
	n.states = WithFirstProposers(n.states, func(int64) types.Address { return named })
	n.start(0)
	n.enter(2, 0)
	if got := n.state.GetRoundState().Validators.GetProposer().Address; !bytes.Equal(got, named) {
		t.Errorf("the proposer is %v, and not %v", got, named)
	}
}

func TestTheAppsHashMayBeLong(t *testing.T) {
	n := newNode(t, 1)
	n.first.AppHash = make([]byte, 4096)
	must(t, n.states.Save(n.first))
	n.start(0)
	n.enter(2, 0)
	if got := n.blocks.LoadBlockMeta(1).Header.AppHash; len(got) != len(n.first.AppHash) {
		t.Errorf("the header has %d bytes of it", len(got))
	}
}

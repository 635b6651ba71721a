package comet

import (
	"context"
	"reflect"
	"unsafe"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

// private returns a private field of the struct that owner points to. It panics unless there is one of that name and type.
func private[T any](owner any, name string) *T {
	field := reflect.ValueOf(owner).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T)
}

// These are private methods of CometBFT's. Each needs the lock of its state.

//go:linkname createProposalBlock github.com/cometbft/cometbft/consensus.(*State).createProposalBlock
func createProposalBlock(state *consensus.State, ctx context.Context) (*types.Block, error)

//go:linkname handleCompleteProposal github.com/cometbft/cometbft/consensus.(*State).handleCompleteProposal
func handleCompleteProposal(state *consensus.State, height int64)

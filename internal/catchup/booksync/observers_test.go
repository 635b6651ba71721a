package booksync

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnObserverBelievesOnlyACheckpointThatAnHonestValidatorSigned(t *testing.T) {
	g := signingGenesis(7, 1) // so two may lie
	book := transfer.Checkpoint{Height: 8, Chunks: block.List{Root: unit.Hash{1}, Count: 3}}
	signedBy := func(c transfer.Checkpoint, validators ...int) (signers []block.Endorsement) {
		for _, v := range validators {
			sig := signature.Sign(testkit.ValidatorKey(v), checkpointMessage(g.ChainID, c))
			signers = append(signers, block.Endorsement{Validator: unit.Validator(v), Signature: sig})
		}
		return signers
	}
	otherRoot, otherHeight := book, book
	otherRoot.Chunks.Root[0]++
	otherHeight.Height++

	if !(&certified{book, signedBy(book, 0, 3, 6)}).valid(g) {
		t.Error("three good signatures are refused")
	}
	for name, signers := range map[string][]block.Endorsement{
		"two signatures":            signedBy(book, 0, 3),
		"one of two given twice":    signedBy(book, 0, 3, 3),
		"a third by a stranger":     signedBy(book, 0, 3, 7),
		"a third of another root":   append(signedBy(book, 0, 3), signedBy(otherRoot, 6)...),
		"a third of another height": append(signedBy(book, 0, 3), signedBy(otherHeight, 6)...),
	} {
		if (&certified{book, signers}).valid(g) {
			t.Errorf("a checkpoint with %s is believed", name)
		}
	}
}

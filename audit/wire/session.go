package wire

import (
	"errors"
	"fmt"
	"slices"
)

// The field numbers of a SessionUpdate, and of the messages in it.
const (
	updateBlocks, updateStatements = 2, 3
	blockProof, blockFills         = 1, 2
	statementLeaves                = 1
)

// ProveSession checks the updates of an account's session that began at a height, as docs/protocol.md#5-a-session
// describes. It returns the heights for which both the fills and the outcomes came.
func (v *Verifier) ProveSession(updates [][]byte, from int64, account Address) ([]Proved, error) {
	var heights []Proved
	settled := 0
	for _, encoded := range updates {
		update := parseMessage(encoded)
		run, err := v.proveRun(update[updateBlocks], from+int64(len(heights)))
		if err != nil {
			return nil, err
		}
		heights = append(heights, run...)
		for _, statement := range update[updateStatements] {
			if settled == len(heights) {
				return nil, errors.New("a statement came before its block")
			}
			leaves := leavesOf(parseMessage(statement)[statementLeaves])
			if err := heights[settled].addOutcomes(leaves, []Address{account}); err != nil {
				return nil, err
			}
			settled++
		}
	}
	return heights[:settled], nil
}

// proveRun checks the blocks of one update: the last by its commit, and each of the others as the parent of the next.
func (v *Verifier) proveRun(blocks [][]byte, first int64) ([]Proved, error) {
	run := make([]Proved, len(blocks))
	for i, encoded := range slices.Backward(blocks) {
		claimed := parseMessage(encoded)
		fields := parseMessage(claimed.bytes(blockProof))
		proof := Proof{SignedHeader: fields.bytes(1), Header: fields.bytes(2), CertificateHash: fields.bytes(3)}
		var err error
		if i == len(blocks)-1 {
			run[i].Block, err = v.Verify(proof)
		} else {
			run[i].Block, err = verifyParent(proof, run[i+1].Block)
		}
		if err != nil {
			return nil, err
		}
		if due := first + int64(i); run[i].Height != due {
			return nil, fmt.Errorf("height %d was due, but came %d", due, run[i].Height)
		}
		if err := run[i].addFills(leavesOf(claimed[blockFills])); err != nil {
			return nil, err
		}
	}
	return run, nil
}

func verifyParent(p Proof, child *Block) (*Block, error) {
	b, err := readBlock(p)
	if err == nil && b.Hash != child.Previous {
		return nil, fmt.Errorf("the block before height %d is not its parent", child.Height)
	}
	return b, err
}

func leavesOf(encoded [][]byte) (leaves []Leaf) {
	for _, raw := range encoded {
		fields := parseMessage(raw)
		leaves = append(leaves, Leaf{Index: fields.number(1), Item: fields.bytes(2), Path: fields.bytes(3)})
	}
	return leaves
}

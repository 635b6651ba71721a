// Package handovertest signs headers and handovers for tests, with keys that anyone can work out.
package handovertest

import (
	"crypto/ed25519"
	"fmt"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Council is a set of validators that each have a power of 1.
type Council []ed25519.PrivateKey

// Of makes the council of those numbers. A number always gives the same key.
func Of(numbers ...int) (c Council) {
	for _, n := range numbers {
		seed := unit.Sum(fmt.Append(nil, "council ", n))
		c = append(c, ed25519.NewKeyFromSeed(seed[:]))
	}
	return c
}

// Members are c's public keys.
func (c Council) Members() (members []handover.Member) {
	for _, key := range c {
		members = append(members, handover.Member{Key: unit.Key(key.Public().(ed25519.PublicKey)), Power: 1})
	}
	return members
}

func (c Council) set() *handover.Set { return handover.New("", c.Members()).Newest() }

// name has a header name c and the next council.
func (c Council) name(header cmt.Header, next Council) cmt.Header {
	set := c.set()
	header.Version = cmtversion.Consensus{Block: version.BlockProtocol}
	header.ValidatorsHash, header.NextValidatorsHash = set.Hash, next.set().Hash
	header.ProposerAddress = set.Validators.Validators[0].Address
	return header
}

// Sign gives the SignedHeader in which all of c commit a header, after naming themselves and the next council in it.
func (c Council) Sign(header cmt.Header, next Council) []byte {
	set, header := c.set(), c.name(header, next)
	id := cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: header.Hash()}}
	commit := &cmt.Commit{Height: header.Height, BlockID: id, Signatures: make([]cmt.CommitSig, len(c))}
	for _, key := range c {
		address := cmted25519.PrivKey(key).PubKey().Address()
		i, _ := set.Validators.GetByAddress(address)
		commit.Signatures[i] = cmt.CommitSig{BlockIDFlag: cmt.BlockIDFlagCommit, ValidatorAddress: address, Timestamp: header.Time}
		commit.Signatures[i].Signature = ed25519.Sign(key, commit.VoteSignBytes(header.ChainID, i))
	}
	encoded, err := (&cmt.SignedHeader{Header: &header, Commit: commit}).ToProto().Marshal()
	if err != nil {
		panic(err)
	}
	return encoded
}

// HandOver passes a chain on to the next council, by an empty block at a height.
func (c Council) HandOver(chainID string, height unit.Height, next Council) handover.Handover {
	nothing := unit.Sum(nil)
	header := cmt.Header{ChainID: chainID, Height: int64(height), Time: time.Unix(int64(height), 0), DataHash: nothing[:]}
	return handover.Handover{SignedHeader: c.Sign(header, next), Next: next.Members()}
}

package engine

import (
	"os"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A votesFile is the path of a file that holds a checksum, and one step's votes for a block in the form of a commit.
type votesFile string

func encodeVotes(votes *cmtproto.Commit) []byte {
	encoded, _ := votes.Marshal() // CometBFT has made them.
	sum := unit.Sum(encoded)
	return wire.AppendBytes(sum[:], encoded)
}

// replace leaves either the old votes or the new ones, whenever the power fails.
func (f votesFile) replace(votes *cmtproto.Commit) error {
	return durable.WriteFile(string(f), encodeVotes(votes), 0o600)
}

// overwrite takes one sync, but a power cut may leave neither.
func (f votesFile) overwrite(votes *cmtproto.Commit) error {
	if _, err := os.Stat(string(f)); err != nil {
		return f.replace(votes)
	}
	return durable.Overwrite(string(f), encodeVotes(votes), 0) // The end of longer contents may stay, and is not read.
}

// read returns nil if the file is missing or torn.
func (f votesFile) read() *cmtproto.Commit {
	saved, _ := os.ReadFile(string(f))
	r := wire.NewReader(saved)
	var sum unit.Hash
	r.Fill(sum[:])
	var votes cmtproto.Commit
	if encoded := r.Bytes(len(saved)); unit.Sum(encoded) != sum || votes.Unmarshal(encoded) != nil {
		return nil
	}
	return &votes
}

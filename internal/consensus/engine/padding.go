package engine

import (
	"fmt"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

var _ p2p.MsgBytesFilter = (*votingReactor)(nil)

// FilterMsgBytes refuses a padded consensus message, and CometBFT then drops its sender.
//
// Every bound on what a peer's messages hold counts their Size, which is that of a fresh encoding. But if a field is
// given twice, the decoder keeps the array of the longer value, so a vote of 100 bytes could hold a megabyte.
func (r *votingReactor) FilterMsgBytes(channel byte, _ p2p.Peer, encoded []byte) error {
	if channel == SketchChannel || channel == WishChannel || channel == NoticeChannel {
		return nil // These are not CometBFT's messages, and their bounds count the most that the channel carries.
	}
	var m cmtcons.Message
	if err := m.Unmarshal(encoded); err != nil {
		return err
	}
	if len(encoded) > m.Size() {
		return fmt.Errorf("a message of %d bytes is padded to %d", m.Size(), len(encoded))
	}
	signed := m.GetVote() != nil || m.GetProposal() != nil
	if signed && len(encoded) > maxSignedBytes {
		return fmt.Errorf("a vote or proposal of %d bytes", len(encoded))
	}
	return nil
}

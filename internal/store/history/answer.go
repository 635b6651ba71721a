package history

import (
	"context"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Answer answers what a peer has given to Options.AskPeers. It returns nil if this node cannot tell.
// Every node that can gives the same bytes.
func (x *Index) Answer(ctx context.Context, question []byte) []byte {
	r := wire.NewReader(question)
	switch wire.Uint[uint8](r) {
	case block.AboutCandles:
		var l loan
		if l.Read(r); r.Close() == nil {
			return x.lendCandles(ctx, l)
		}
	case block.AboutEntries:
		var q referral
		if q.Read(r); r.Close() == nil {
			return x.answerReferral(ctx, q)
		}
	case block.AboutHash:
		if height := wire.Uint[unit.Height](r); r.Close() == nil {
			return x.archive.HashOf(ctx, x.genesis.ChainID, height)
		}
	case block.AboutBookmark:
		if height := wire.Uint[unit.Height](r); r.Close() == nil {
			if mark, lacking, err := x.archivedBookmark(height); lacking == 0 && err == nil {
				return mark.Append(nil)
			}
		}
	}
	return nil
}

package archive

import (
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// Timelines are those that the newest block lists. There are none if the archive lacks that block, as just after a jump.
func (a *Archive) Timelines(chainID string) timeline.List {
	newest, err := a.Block(a.Height())
	if err != nil {
		return timeline.List{}
	}
	header, _ := handover.ParseHeader(chainID, newest.Commit) // It was checked before it was stored.
	return timeline.Of(&header)
}

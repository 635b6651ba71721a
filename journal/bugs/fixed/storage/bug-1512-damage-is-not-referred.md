# Bug 1512: after one wrong bit, a pruning observer refuses its lists

**Status: fixed.** The third test of the fixes to signing found it, on all four observers whose index was salvaged. No list is wrong.

**How it shows.** One bit of `data/history` is flipped. The index is salvaged and its candles come back, but `userFills` is `not_kept`, even for an address that never traded. The node says `Whole past: yes`.
A restart and `reindex` change nothing. If the whole index is deleted, the lists are answered.

**Cause.** `lastingGaps` left out the holes that damage made, so [the peers](../api/bug-1452-lists-cut-at-a-gap.md) were never asked for them.

**Fix.** Those holes are referred too. The node still has entries in them, so `fillFromPeers` deletes only those within the page. Otherwise it would drop the entry that marks a next page, and cut the list in silence.
The peers are asked from the floor of pruning that the node's own entries were read with, for the same reason.

**Cost.** As for any referred gap: the first such list waits up to 2 s.

**Tests.** `TestThePeersMakeAListWholeAcrossDamage`, and `TestSmallPagesAcrossDamageAreNotCutShort` for the next page. It was not run again on real nodes.

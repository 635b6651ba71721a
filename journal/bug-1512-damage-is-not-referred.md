# Bug 1512: after one wrong bit, a pruning observer refuses its lists

**Status: open.** The third test of the fixes to signing found it, on all four observers whose index was salvaged. No list is wrong.

**How it shows.** One bit of `data/history` is flipped. The index is salvaged and its candles come back, but `userFills` is `not_kept`, even for an address that never traded. The node says `Whole past: yes`.
A restart and `reindex` change nothing. If the whole index is deleted, the lists are answered.

**Cause.** `lastingGaps` leaves out the holes that damage made, so [the peers](bug-1452-lists-cut-at-a-gap.md) are never asked for them.

**A fix to try.** Refer those holes too. The node still has entries in them, so `fillFromPeers` must then delete only those within the page. Otherwise it would drop the entry that marks a next page, and cut the list in silence.

**The expected failure.** `TestThePeersMakeAListWholeAcrossDamage`.

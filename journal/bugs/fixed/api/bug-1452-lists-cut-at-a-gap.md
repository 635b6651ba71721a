# Bug 1452: a pruning node cut its lists at one gap, and refused them for good at another

**Status: fixed.** It showed in three ways:

- The storm (`--schedule boundaries --seed 1 --observers 1 --keep-blocks 64 --seconds 60`) broke P87 and P89 22 times. A wiped node cut `userFills`, `historicalOrders` and snapshots at its gap, in silence.
- The third test of the operator's tools found that an observer which had joined under 0.2.0 refused `userFills`, even for an account that never traded.
- The third test of clients found that an observer which was killed early, and was then away, gave an empty list.

**The cause.** The fix of [bug 1073](bug-1073-a-pruning-observer-refuses-fills.md) let a list end at a gap "before the node's history". Bugs 1152 and 1223 were two guesses at which gap that is. No guess can be right: the node is set to keep `history.keep`, and the gap is inside it.

**The fix.** One rule: a list ends only at `history.keep`. The part of it that lies in blocks which the node will never fetch is asked of the validators, and is believed as candles are (`history/referral.go`). Otherwise the list is refused. The cause `Forgone` and the stored time of the index's beginning are gone.

**Options.**

| Option | Why not |
|---|---|
| Refuse at every gap, as 0.2.0 does | A new observer would refuse every small account for 30 days |
| Let only an observer's lists end at `keep_blocks` | That is bug 1152 again: an empty list after an outage |
| Excuse an account that the ledger shows to be newer than the gap | An emptied account is closed and leaves no trace, so its fills would be left out. Older accounts would still be refused |
| Fetch the blocks, index them and drop them | Up to 60 GiB for each day, at a node that was set to be small |
| Require `keep_blocks` to cover `history.keep` at observers too | Their homes would not open after the upgrade |

**The cost.** The first such list waits up to 2 s for the validators, in the turns of a cold store, so that it holds up no other query. A node puts at most 20 questions a second, and a validator that relays for observers rests after each, so a busy observer still refuses some. It keeps 32 MiB of answers.
Lists that reach such a gap are refused while too few validators can vouch: while they run 0.2.0, or if they keep less history than the node and have pruned some of the gap. Before this fix a new node cut those short.

**The tests.** `TestThePeersMakeAListWholeAcrossGapsThatWillNotBeMended`, `TestAGapStaysUntilThePeersVouchForIt`, `TestAListAcrossAGapIsMadeWholeByThePeersOrRefused`.

# Bug 1630: validators that refused a go-ahead signed the second chain one block later

**Status: fixed.** Found by the fourth test of the fixes to signing.

Five validators went back. Three took go-aheads, and two refused because their stores were unmounted. One of those had a precommit on record, and sent it again.
That decided the true next block, and at the height after it both refusers signed. Some 30 blocks were replaced, and 15 fills reverted.

**Cause.** The fix of [bug 1501](bug-1501-refusers-sign-the-second-chain.md) lasted for one height, at both ends. A peer said `Vouched` only until the next block.
And the refuser's doubt could be bounded with no search: when it saw its peers go ahead, when it was a block behind, or when a quorum said `Vouched`.
What a healthy store had shown was only in memory, so a restart at that second height lost it too.

**Fix.** One rule: a doubt gets an end only from the validator's own search, its own go-ahead, or enough witnesses that do not say `Vouched`. Until then the record has an unbounded doubt, which outlasts any restart and any restored blocks.
A validator says `Vouched` until it has precommitted a block three or more heights above its doubt. That takes a quorum's new prevotes, and the record's lock shows it, so no format changes.

Three other ways were weighed and not built:

- `Vouched` for a fixed number of blocks fails if some of the lost blocks are restored after the go-aheads.
- A flag in the refuser's record fails if the refuser was off while its peers went ahead.
- A search after every doubt halts a chain that needs one rebooted validator whose store is down, though 39 witnesses show that there is no later block.

**Cost.** A validator says `Vouched` for about three blocks after any doubt, and until its third block if it is new. A peer in doubt that needs it as a witness waits for that, or for its own search.
Release 4c3007b0 does not count it as intact for that long. One wiped validator in a sound network still needs no store.

**What remains by design.** A quorum that goes ahead needs no refuser. Once it has voted for three blocks the refusers follow its chain.

**Tests.** `TestOnlyASearchEndsADoubtBesideGoAheads` and `TestAValidatorTellsOfItsGoAheadUntilAQuorumHasVotedAnew`.

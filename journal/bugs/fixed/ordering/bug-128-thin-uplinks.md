# Bug 128: on thin uplinks, one failed round keeps rounds failing

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

13 engines ran in one process, each behind an uplink of 60 Mbit/s and links of 40 ms, with blocks of 600 KB that every peer wanted whole, and a fixed first timeout of 600 ms.
Every block committed in its first round. They were then told of one failed round, and in the next 90 s the first round failed at 53 heights of 55.

## Cause

It came with the fix of [bug 95](bug-95-silent-relays.md). For a minute after a failed round, proposers also send a large block straight to each peer.
On such an uplink those copies make the block late, and each failure began the minute again.

## Fix

A proposer whose own round fails in spite of direct copies sends none for ten minutes, unless a block that it has sent only through relays fails too (`noteRound` in `engine/direct.go`).
In the same run, 11 heights of 126 then lost their first round, and only two of the last 110.

## Cost

No format changes. Liars that fail an honest proposer's round in some other way, after it has sent a large block, can fail its next one as relays.

A thin network still loses about one round for each proposer before it settles. At 100 Mbit/s, one height of about 13 kept losing its first round, as about one in 11 had before.
That was most likely a proposer whose relay was still uploading its own direct copies. These are single runs, without the deadline that grows with the network's delays.

## Tests

`TestAProposerWhoseBlockFailsSendsTheNextTheOtherWay` in `internal/consensus/engine` holds the rule. The runs above need quiet cores, and are not among the tests.

## Attempts to break the fix

With the pause of direct copies undone, its test fails.
The rest was only read: the state before any failure, which goroutine uses it, and liars that fail a proposer's rounds to steer its choice. Nothing was found beyond what is under Cost, and no thin network was run.

# Bug 42: Streams of old blocks took a node's memory and processor

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

200 unread streams of old, busy blocks held 717 MiB, and one address may have 4,096. Streams that were read decoded blocks on every core, and so shrank the network's budget of work.

## Cause

A stream kept the decoded block while its send waited, and nothing was charged for it. Neither streams nor sessions took a turn to read the disk.

## Fix

A stream makes one page, drops the block, charges the page to the budget of bytes, and only then sends. A session's update is charged likewise. Reading an old block takes one of two turns,
and making a page of much of a new block takes one of four. An address has one turn of each kind at a time ([bug 65](bug-65-one-address-takes-all.md)).

## Cost

The same 200 streams hold 16 MiB if each follows one account, and 104 MiB if they follow all. On a devnet, after 60,000 orders a second, 600 unread streams took a validator from 0.27 to 0.38 GB;
before the fix, after twice that load, they took one from 0.47 to 2.08 GB. The effect on the budget of work was not measured again. A stream beyond the budget ends with `overloaded`, and can resume.
One address's streams catch up on one core. A block of several pages is filtered again for each, and may be read again from the disk. Those costs were not measured.

## Tests

`TestStreamsThatAreNotReadDoNotEachHoldAnOldBlock` and `TestOneAddressReadsOldBlocksOneAtATime` in `internal/serve/api`.

## Attempts to break the fix

The loops of streams and sessions were read for a block or page that is held without a charge, and for a read of an old block outside its turn. None was found. No load was run.

A test then showed that streams of outcomes and of depth decoded each old block before their turn, as they waited for its outcomes. So one address could still use every core.
They now read an old block first, in their turn, and wait only if its outcomes are missing (`TestStreamsOfOutcomesAndDepthDecodeNoOldBlockOutOfTurn`).

# Bug 4363: a book that replayed kept its last blocks decoded for admission

**Status: fixed.** It was found in the heap profiles of `five-times-the-peak.toml` on 16 machines, during the work on speed.

## How it showed

Thirteen validators held 7.1 to 7.7 GiB. Three whose books trailed held 9.6 to 10.3. One of those had 1.7 GB of envelopes that its own replay had decoded, and the outcomes of about sixteen blocks.

## Cause

The book tells admission of each block through a queue, whose entries keep the block's envelopes and outcomes. The queue held 64 blocks, however large.
A replay makes blocks faster than admission hears of them. That the queue was the holder is inferred from the code and from those two sizes. No profile shows who keeps an object.

## Fix

The book also waits once the queue has a million outcomes. A book that is so far ahead of admission therefore slows down sooner than it did. That was not measured on separate machines.

## Test

`TestTheBookWaitsOnceAdmissionIsBehindByManyOutcomes` fails without the fix.

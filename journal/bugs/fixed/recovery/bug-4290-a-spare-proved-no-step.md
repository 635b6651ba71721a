# Bug 4290: with a small `keep_blocks`, a newcomer never got a book

**Status: fixed.** Seed 2 of the adversary's `-extra=seats` found it. Only a devnet accepts such a setting.

## How it showed

Ten seconds after the last lie, four seconds brought 11 blocks that could trade and 8 fills, against 16 and 35 before the first.
The liar had left, so each block needed the vote of the newcomer v8. That one had no book, and was still asking for one 17 s after its last start.

## Cause

The network kept 64 blocks. The newcomer had jumped to height 85, and had fetched the earlier blocks in order to replay them from the empty book.
A fetched block has no saved step, since its transactions give one. After a restart, and before its search for a book had asked that they be kept,
the archive pruned the blocks up to 32. That left their spares ([bug 906](bug-906-small-keep-blocks-drops-the-book.md)), and no steps.

So it asked its peers for those steps twice a second. But `Archive.FillSteps` checked a step only against an unpruned record, though `Archive.Step`
reads a spare too. No answer could be stored, and nothing fetched those blocks again, since pruning leaves no gap until the next start.

The code was the same in 76b2f28f, where this seed passed. Later changes only moved the seed's course, so that it met the weakness.
The measured timeouts, the pause after a halt and the rule for a full link were suspected first. None of them was changed.

## Fix

`FillSteps` takes the record and its notes from the spare if the block has been pruned. A spare is of a record that was verified, so the proof is as strong as before.
It costs one more read for each such step.

## Tests

- `TestASpareProvesAPeersStep` failed, and passes. It also requires that a spare refuses a false step.
- The seed runs in CI as before, with no change to the scenario or its limits.
- With the fix, the seed takes another course from 21 s on, for a reason that was not traced. So its passing proves little. A trial build therefore kept the old rule
  until 50.5 s, and followed the failing course. It printed the refusal of block 32 for each answer. With the new rule, v8 had its book at 51.9 s,
  and the same four seconds brought 16 blocks that could trade. They had only 7 fills; the promise requires some, and not the usual number.

## A lead

`HasRecordsAfter` does not count spares. From reading it, a node that has pruned even the first block after its snapshot would not ask for steps until its next start. No run has shown that.

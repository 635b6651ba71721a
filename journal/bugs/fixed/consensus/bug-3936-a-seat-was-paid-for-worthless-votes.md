# Bug 3936: a seat could be paid for forged or very late votes

**Status: fixed.** The project's own record had it as a limit.

## How it showed

By reading. A peer counted as voting if any vote for a higher height than its last had come in 5 s, however old the height and whatever the signature.

## Cause

Attendance used the record that consensus keeps of its peers, which needs neither check.

## Fix

Attendance has a record of its own. A vote must be within 25 heights of the open one, and a peer's newest is verified when its last proved one is 4 s old. A validator that keeps up and signs, but sends its votes a few seconds late or for a block that nobody has, is still paid: the first cannot be told from a slow link, and the second is not checked.

## What it cost

One check of a signature for each peer every 4 s, outside the lock that votes take.

## Tests

`TestOnlyPeersThatHaveLongNotVotedAreSilent`, which now sends real votes, and fails without the fix.

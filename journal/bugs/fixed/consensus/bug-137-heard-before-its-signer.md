# Bug 137: a validator with a lost record counted as heard before its remote signer had shown its lock

**Status: fixed.**

## How it showed

It was found by reading, in an attempt to break the fix of [bug 136](bug-136-second-height-in-doubt.md), and then shown by a test of the status poll. No run has met it.

Of four validators, A, B and a liar decide two heights while the fourth is cut off. A and B lose their machines, but B's remote signer keeps its record.
B answers A once before that signer has connected. A then votes as if nobody had a lock, and could help the liar and the fourth to decide another block. That breaks P97.

## Cause

A validator with a lost record waits to hear every peer, so that it learns of any lock that has been kept. B chose no vote of its own until its signer had shown its record.
But it answered its peers at once, as one that has nothing more to say.

That was always so at the first height in doubt. The fix of bug 136 let the same early answer end the doubt about the second height too, where A would otherwise have asked B again.

## Fix

Until its signer has shown its record, a validator whose own is lost answers as one that has lost blocks. No peer counts such an answer as heard.

A validator that was rolled back to a snapshot believes its record, and still answers as intact before its signer connects. [Remove the record](../../../../docs/internals/recovery.md#never-signing-twice-and-timelines) after such a restore.

## Cost

While such a signer is down, a peer that must hear everyone waits for it, as it would if the validator were down. No message or format changed. Nothing was measured.

## Tests

`TestAPeerIsNotHeardBeforeItsRemoteSignerHasShownItsRecord` in `internal/consensus/engine` gives one validator's real answers to another's guard, and has a control. It does not run consensus.
Without this fix it fails at both heights. Without the fix of bug 136 as well, it fails only at the first.

## Attempts to break the fix

With the fix undone, its test fails at both heights.
In a further test, which was not kept, a peer answered three times before its signer connected, and the asker sat out throughout. It went on sitting out when the signer then showed a lock at that height or two above, and signed when the signer had lost its record too. Consensus was not run, and nothing was found.

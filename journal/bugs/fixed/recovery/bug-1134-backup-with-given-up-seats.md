# Bug 1134: a backup from before blocks were given up stops the validator that is restored from it

**Status: fixed.** The test of the fixes to signing found it.

Blocks with a change of seats were given up. One validator was later restored from a backup that had their proof. It exited with `wrong Block.Header.NextValidatorsHash`, and the others went on. Without the backup's `seats` it came back.
A peer that is catching up could learn the proof from it; that was not shown.

## Cause

The proof of the seats only grew, and was believed over the chain. A quorum did sign both.

## Fix

The node must not forget a handover on the word of the validators that it retired. But it can on the word of those that it seated. It sets the file aside, and starts again, when it sees a block of which all this holds (`seating/givenup.go`):

- Over a third of the proof's newest validators have signed it, so an honest one has.
- It is dated after the proof's newest header. Otherwise it could be the one that was given up.
- It does not descend from that header: it is no higher, or the charters that it proves lack the proof's.

Every block that the node applies is tried. It also asks its peers for their newest, since they may have pruned the rest. A node whose own ledger has the change never forgets it.

The first version looped in one run of eleven: a peer had learnt the proof from the restored node, and gave it back after each start. So a node now also refuses a proof that its newest block refutes.

A first idea was to compare the hash of the block's validators. That proves nothing, since a later handover may have changed them.

## What it costs

If a third of the newest validators that a backup knows have themselves retired since, their keys can make a restored node forget that backup's proof. It is then as safe as one with no proof.

## What cannot be done

If the given-up changes replaced two thirds of the power, the true chain is signed only by keys that the proof calls retired. Retired keys could send the very same bytes.
The node then still stops, and the operator must remove the file.

## Tests

`TestABackupWithAChangeThatWasGivenUpStillRestores` and `TestAProofIsGivenUpOnlyOnTheLaterWordOfItsOwnValidators`.

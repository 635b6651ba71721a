# Bug 2360: a late request could make a restored book drift

**Status: fixed.** It was in protocol 4 only, so no release had it. It was found by reading, while the book's marks were being moved.

## How it showed

A key with no account frees itself from its holder, is funded, and half a minute later sends a request whose nonce is just above that approval's.
A book that had been restored meanwhile then had another checkpoint than one that had not. A block that records the book's hash would have stopped one of them.

## Cause

A book lets go of an old ID when it gets round to it, so no horizon may ever come back over one. A late request lowers its account's horizon only as far as the
highest ID that has been noted as active. The desks noted the envelopes that they heeded. But account actions use their IDs earlier in the block, and the desks do not heed
every such envelope: its sender may have no account, or its key may have come and gone within the block.

## Fix

An account action's ID is noted where it is claimed (`claimForAccountAction`). No other step uses an ID without reading its envelope.

## Tests

`TestALateRequestCannotReachBackOverAnIDThatWasUsedWithNoAccount` fails without the fix.

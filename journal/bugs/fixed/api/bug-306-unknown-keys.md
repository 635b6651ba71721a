# Bug 306: an unknown key in a signed action was ignored

**Status: fixed.**

## How it showed

Newer clients sign `details` in a `twapOrder`. Halyard left it out of the digest, so the signature recovered a stranger, and the trader was told that its account did not exist.

## Fix

The action that was sent is compared with the one that Halyard would write for what it read, and any further key is refused by its path. So there is no second list of keys to keep.
`DisallowUnknownFields` would have been cheaper, but one struct holds the keys of all types, so it would pass a key that belongs to another type. Keys beside the action are not signed, and are still ignored.

The check takes 10 µs for one order and 0.3 ms for 64, which about doubles the parsing. The published clients in `compat/` pass unchanged.

## Attempts to break the fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. It looked for a key that Halyard reads but would not write again, which would now be refused. A null, a false `a` or `f`, an empty `agentName` and a repeated nonce all pass.

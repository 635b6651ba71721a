# Bug 207: a wallet's revocation that worked was reported as refused

**Status: fixed.**

## How it showed

A tester of the clients showed it on four validators, with no fault. An owner removed a key through `sendWithWallet`, as the screen does,
and that key used the revocation's ID a block earlier. The key was removed, but the ticket ended as `refused`, `replayed`, in two tries of two. This broke P32.
A developer then found the same in the Go client, for a wallet's envelope that is given to `Post`.

## Cause

A revocation works even under a used ID, so both clients let its ticket outlive another action's outcome. But they knew only the native revocation.
A wallet revokes by approving the zero address, which they took for a grant.

## Fix

The Go client asks `Excerpt.IsRevocation`, as the book does. The TypeScript client gives such a request the action `revoke_key`.

## Cost

The TypeScript ticket of a `remove_key` now has the action `revoke_key`, of the zero address, where it had `grant_key`.

## Tests

`TestAWalletsRevocationIsDoneThoughTheKeyTookItsID` in `client`, and the first test in `client/typescript/test/wallet.test.ts`, fail without the fix.
The tester's script was run again, and gave `done` twice.

## Attempts to break the fix

Another tester ran the first script again on real validators, and got `done` in three tries of three, two of them with a rival. By reading, neither client signs such a revocation again with its own key.
The Go client was tried only in its test. Both tests fail with the fix undone.

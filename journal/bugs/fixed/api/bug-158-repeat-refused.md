# Bug 158: a repeat of a Hyperliquid request that took effect got a plain refusal

**Status: fixed.**

## How it showed

A tester of the clients sent the same bytes again, as a bot does after a timeout. A withdrawal of the whole balance was answered `unknown_account`.
Of 110 filled IOC orders, sent together to another validator 11 s later, 59 were answered `expired`. A move of margin was answered `nonce_too_old`.
Each says that nothing happened, so a bot would sign it again. That breaks P85, with no fault.

## Cause

History was never asked about an unknown signer. And the lookup gave one answer for "it did not take effect" and for "I cannot tell":
beyond 50 lookups a second, for a kind of action that history lacks, or in a gap.

## Fix

Six refusals can meet a request that has taken effect: `unknown_account`, `key_not_allowed`, `insufficient_margin`, `expired`, `nonce_too_old` and `book_reset`.
Before it gives one, the node confirms its height and asks its history, whatever the rate. If that cannot rule a first copy out, the answer is `unknown_outcome`, and quotes the refusal.
For an unknown signer it looks for an account that has closed since. It cannot tell for one whose nonce is so old that it may be a forgotten API wallet.

A repeat can still be told `rate_limited`, which asks for it to be sent later.

## Cost

Each such refusal costs a confirmation and a query of history. It takes its turn with other queries, and still costs its connection a credit.
A first request for an action that history lacks, such as a cancel or a change of leverage, now gets `unknown_outcome` in place of those six, unless it never had an account. So can any request while queries are overloaded.

## Tests

`replay_test.go` in `internal/serve/hlapi`. The tester's script now finds no repeat refused.

## A repeat that the storm flagged

One storm with remote signers flagged P85 on a repeat of a replacement that was dropped. Its record could not be found, but this would give the same flag.
A `batchModify` had one item rest and one dropped, and its repeat went to a validator that had been paused. In 40 tries of 40 on four validators, the repeat got the very answer that the first copy got, with the same `height`.
That is the block's true outcome, and no refusal of the repeat. The storm's check took any item's error for one. It now allows an error that is the item's own outcome at that height, and [no other](../../../tests/changed-tests.md#the-storms-check-of-repeats).

## Attempts to break the fix

A tester who did not write it reran the first script on real nodes, and ran the two storms of [bug 157](../clients/bug-157-stale-refusal.md#attempts-to-break-the-fix). None broke P85.
A stranger then sent 16,200 payments over 20 sockets in 8 s. All were answered, and three in four were `overloaded`, as before this fix. A trader's cancels took at most 11 ms, and its refusals stayed definite.
The three tests fail with the fix undone.

Reading found a seventh refusal that a repeat can meet, which is now fixed as part of [bug 195](../clients/bug-195-twap-refused-by-an-old-index.md).
It also found a repeat that was looked up under the wrong account. That was shown on real nodes, and is fixed as [bug 197](bug-197-repeat-by-a-forgotten-wallet.md).

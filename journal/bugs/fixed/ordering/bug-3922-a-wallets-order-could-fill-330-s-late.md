# Bug 3922: a wallet's order could fill 330 s late

**Status: fixed.** The project's own record had it as a limit.

## How it showed

Any wallet's IOC could fill for 330 s, where it had been 10 s, and its answer was held for as long.

## Cause

Protocol 4 gave all wallets the window that one SDK needs.

## Fix

See [slow nonces](../../../decisions/ordering/slow-nonces-on-request.md) and [bug 3040](bug-3040-an-idle-key-kept-old-orders-alive.md). A block that was prevoted before a halt still commits after it, which [cannot be avoided](../../../impossible.md).

## Tests

`TestAnOrderIsDeadInHalfAMinuteUnlessItsOwnWalletLags`.

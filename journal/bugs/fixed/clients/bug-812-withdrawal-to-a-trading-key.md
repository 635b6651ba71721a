# Bug 812: the screen withdraws to the trader's own trading key

**Status: fixed.** Found by the test of the trading screen.

**How it showed.** A withdrawal through the bridge to an ed25519 trading key was "Paid", to an address where no wallet can spend. The bridge's and the token's own addresses were taken too, and the receipt of
the returned payment said "is going back" for ever. The test of the clients saw the command take `0X` and 41 digits, an address with a space after it, and a wrong checksum without `0x`.

**Cause.** Each dialog and command had its own list of slips, and the SDKs checked nothing that they sent. `halyard withdraw` did not even refuse the account's own address.

**Fix.** The rules for text are in the two SDKs, which apply them to all that they sign for sending. One table, `client/testdata/payments.json`, tests both. The screen and the command call them, and add what
needs the account or the contract: trading keys, own addresses, the two contracts, the cap and the lock. A receipt follows a return to its credit.

**Options.** The ledger cannot refuse such a destination: it is free text, and the ledger does not know whether a bridge pays it. For the same reason the SDKs did not look up an account's keys until [bug 1238](bug-1238-sdks-withdraw-to-a-trading-key.md).
Nothing can tell a stranger's ed25519 address from a wallet's.

**Cost.** `transfer`, and a withdrawal through a bridge, make one more query. An API wallet could spend what it is paid, and is refused like any trading key.

**Tests.** `web/test/mishaps.bridge.ts` for the screen and the command, `TestPayeesAndAmountsAreReadAsInEveryClient`, `TestAPaymentThatWouldBeLostIsNotSent`, `TestCheckPayeeRefusesOnlySlips` and `payee.test.ts`.

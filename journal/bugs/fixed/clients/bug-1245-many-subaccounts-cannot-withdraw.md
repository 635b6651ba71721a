# Bug 1245: an owner of many subaccounts timed out on a withdrawal

**Status: fixed.** Found by the test of the bridge's fixes.

With 80 subaccounts and a round trip of 200 ms, `halyard withdraw` gave up after 30 s and sent nothing.

**Cause.** The check of [bug 1238](bug-1238-sdks-withdraw-to-a-trading-key.md) asked for each subaccount's keys in turn, and the command checks twice. The TypeScript client had the same loop.

**Fix.** Both clients ask for 32 accounts at once. So 80 take 3 round trips, and the most that they look at, 1,000, take 32.
A query that no validator answers still stops the withdrawal: to pass over it could lose the money.

**Cost.** Up to 32 queries are open together. The command still checks twice, which at that distance takes 14 s for 1,000 subaccounts. Whatever was sent in the same call still waited for the check, which was [bug 1461](bug-1461-withdrawal-holds-back-a-cancel.md).

**Tests.** `TestTheWithdrawalOfAnOwnerOfManySubaccountsIsCheckedInTime`, and the TypeScript client's ownpayee.test.ts.

# Bug 1660: at a gap in a node's history, a withdrawal to a subaccount's key was signed

**Status: fixed.** Found by the fourth test of the clients.

A pruning observer joined after a subaccount was funded. Through it, `halyard withdraw` and the TypeScript client paid that subaccount's trading key, where nobody can spend. At a validator both refused. It broke N74.

**Cause.** The check of [bug 1238](bug-1238-sdks-withdraw-to-a-trading-key.md) learned the subaccounts from the owner's transfers, and heeded neither a gap nor a failure of that query.

**Fix.** Unless that page is the owner's whole history, both SDKs also ask `GetAccount` with `with_keyed_subaccounts`. The node looks up all 65,536 addresses in its ledger, so it needs no history. That also finds a subaccount that is older than `history.keep`, or than the last 1,000 transfers.

| Option | Why not |
|---|---|
| Refuse at a gap | Money must be able to leave without history |
| Have the peers complete `ListTransfers` | It does nothing when the query fails or the peers cannot vouch |
| Ask whose key the payee is | The ledger has no index of native keys |
| Have the client ask for every subaccount | 65,536 queries |
| Answer with the subaccounts' numbers | Tried. The TypeScript client's bound on answers refuses a packed list |
| Always search the ledger | A whole history gives the same answer for less |

**Cost.** One field in the request and one in the answer. Such a withdrawal takes one more query, of 65,536 hashes and lookups, which takes turns with searches for orders. If no node answers it, the withdrawal is not signed, as with the check's other queries of the ledger.
A node of 0.2.0 ignores the field, so there the check still rests on history alone.

**Tests.** `TestASubaccountsKeyIsKnownWithoutAWholeHistory`, `TestTheLedgerIsSearchedForTheSubaccountsThatHaveKeys`, and the TypeScript client's ownpayee.test.ts.

# Tests that changed when a fresh tester tried vaults and the backstop

| Test | Change | Why |
|---|---|---|
| The script `vault-limits` of `internal/core/ledger` | Five figures of "fills may cost" | [Bug 2201](../bugs/fixed/ledger/bug-2201-the-cost-limit-added-percentages.md): losses compound. No refusal changed |
| The ledger's model: `renew` and `backstopRoom` | They follow the two changed rules | That bug, and [bug 2200](../bugs/fixed/ledger/bug-2200-a-backstop-in-a-settled-market.md) |
| `TestReturnsLeaveOutDepositsAndWithdrawals` | Its valuations have a share's price, and two more of them | [Bug 2203](../bugs/fixed/api/bug-2203-returns-that-a-leader-could-choose.md). The returns that it had expected stand |
| The ledger's model and the lab's checker, where they serve a request | They follow the changed order, and the end of the wait | [Bug 2204](../bugs/fixed/ledger/bug-2204-a-leader-could-keep-a-holder-in.md) and [bug 2205](../bugs/fixed/ledger/bug-2205-a-wait-for-calm-with-no-end.md) |

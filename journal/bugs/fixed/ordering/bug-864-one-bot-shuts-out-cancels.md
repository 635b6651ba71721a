# Bug 864: one misconfigured bot stops another trader's cancels

**Status: fixed.**

**How it showed.** In the test of stress and bad input, a bot signed for the wrong chain and kept trying. A maker at another address then had one `modify` refused for its price. All 40 of its cancels over the next 20 s were refused with `overloaded`.

**The cause.** Any refusal of a wallet's request costs its connection a credit, since anyone can repeat such a request. With none, the maker needed four tokens at once from a bucket that all addresses share, and that the bot emptied one by one.
Only a request that passed could earn credit back.

**The fix.** Behind that bucket there is now a reserve for cancels, of which an address has a thirty-second part (`gate/reserve.go`). A connection with no credit also regains one a second, for orders too, which covers a neighbour at the same address.
Giving the credit back for a good signature was set aside: a stranger could repeat one refused request for ever. Sharing out the first bucket by address would have slowed a gateway's failover.

**Elsewhere.** These are what a cancel shares in the gate and behind it:

| Shared | What cancels have |
|---|---|
| Checks that no credit covers | The reserve |
| Cores that recover wallets' signatures | They waited in line with placements, and were refused after a second. They now have one more of their own |
| The queue of native signatures | Twice the room of orders |
| An account's rate | An allowance of their own, which replays cannot spend. Old cancels are [bug 135](bug-135-late-cancels.md) |
| The lane | They go first, and accounts take turns |
| An observer's queues and its tracker | Room of their own |

**What is left.** Over 32 addresses that all forge cancels can spend the reserve. A connection that has credit is not touched by that, and one that has none gets a check a second.

**The cost.** Forgers can have up to 1,000 more signatures a second checked, which is about a tenth of a core, and one a second on each connection.

**Tests.** `TestForgeriesFromAnotherAddressStopNoCancel`, `TestAConnectionWithNoCreditGetsOneCheckASecond` and `TestACancelIsRecoveredWhilePlacementsHaveEveryCore`.

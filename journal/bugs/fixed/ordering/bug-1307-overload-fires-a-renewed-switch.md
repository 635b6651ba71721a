# Bug 1307: an overload fired the dead-man switch of a bot that kept renewing it

**Status: fixed.**

The check of the record found it. A bot renewed a switch of 4 s three times in each timeout, at all four validators. After some 25 s of other accounts' overload its renewals were shelved, and the switch cancelled its stop.
The switch for quotes and protection had the same fault. An earlier lead of the same check showed in a test too: a setting by an account with no open order stayed on the shelf in cancel-only blocks.

**Cause.** Admission took a setting for a wide cancel. It ends no order, so each used up the account's trust, of which one comes back every 5 s. The shelf was read oldest first, so that one went to the stalest renewal.
Renewals also took the trust that the account's real cancels needed.

**Fix.** Settings are urgent on an allowance of their own (`admission/safeguards.go`). It earns half of the lane's share, and first refuses the accounts that send most. One that it does not cover falls back on the old rule.
One that is too old for any block, or that the lane has already, takes nothing of it. The shelf gives up the newest first.

| Option | Why not, by reasoning |
|---|---|
| So many for each account in a second | Enough accounts could then put any amount ahead of other traders' cancels |
| Rank them with deposits and revocations | Those wait in the ordinary queue, which stands still while cancels are urgent, and a flood of them shuts out all placements |

**Cost.** In an overload, a flood of settings can take half of a lane's share from placements. A switch can still fire if honest renewals alone ask for more than that half.

**Tests.** Those of `admission/safeguards_test.go`, above all `TestEveryRenewalPassesInALastingOverload`.

# Leads that nobody has followed

The project's own testers left these. None has been shown twice on real processes, so none has a number yet.

| From | Lead | Seen |
|---|---|---|
| The test of seats | A leaver loses the cancels that it took if its last 16 blocks are empty, or if it lags by about 4 s | By reading, before cancels were assured |
| The check of the record | A second, smaller shrink has the first one's claim to priority, so an overload may hold it back for 4 s | By reading |
| | A protection or a switch that an account with no open order sends in cancel-only blocks is called `received` and shelved. It may grow too old to act | By reading |
| The test of clients | An observer with under a minute of `keep_blocks` kept a gap in its history after a kill | Once |
| | A decreed lot of 10, or a tick of 0.25, is not conveyed to ccxt, whose rounded orders are refused | Once |
| | A streamed price source that keeps sending old times is never dialled again | By reading |
| | A restarted bridge program reads the whole queue of payments again, and starts over after any failed call | By reading |
| The test of the operator's tools | Finished orders below missing blocks stay `missed` after a restore from a pruned archive | Twice, before bug 1064 was fixed |
| | A newcomer that waits for its decree opens no admin port | By reading |
| | If a decreed market's name equals a renamed price symbol, a restart may leave every decreed market unpriced | By reading |
| The test of protocol 3 | 4 of about 3,600 received envelopes never committed, in runs with restarts and resets | Not traced |
| | In a settlement's first empty blocks, `GetMarkets` says `settled` while `GetDepth` shows orders | Once |
| | A shrink that overtakes a stop's replacement by a whole block ends both stops | Once |
| | `decree show` calls a payout to an expired API wallet sendable, and validators refuse it. Bug 1067's fix left that | By reading |
| The test of the fixes to signing | An observer beyond a handover shows a commit that rolled-back founders cannot check, and does not offer its proof of the seats | By reading |
| | Later blocks in a copy of an archive alone, or in a cold store, stop neither a go-ahead nor a resumption | By reading |
| The test of the fixes to the past | After `reclaim`, `ListOrders` gave 4 of 73 orders and named a gap | Once |
| | `askHistory` in Hyperliquid's API can still wait for a slow store in an ordinary turn | By reading |
| The test of the bridge's fixes | With the contract's `rehearse`, a brief pause of the token lets one claim return every withdrawal that has long waited for the cap | By reading |
| | `mayClaim` ignores the backing, so a program that starts late may claim an unbacked payment before it locks | By reading |
| | A program that starts seconds before a payment is due still locks if its first validators hang | By reading |
| | `order send --decree` takes an order for done if a lock came between. `bridge deploy` does not wait for finality | By reading |
| | The screen waits for ever if the wallet cancels the approval. Neither it nor the command knows another subaccount's trading keys | By reading |
| The test of the fixes to cancels | A cancel that names an order signed over 10 s ahead may get the others in its envelope refused | By reading |
| The fix of the clients | `halyard cancel ID` without its `--account` says "cancelled" while the order rests. A Go call with a deadline under 2 s never leaves a silent node | Once; by reading |
| The test of a desk's work | `candleSnapshot` gives the latest 5,000 even with a `startTime` | By reading |
| The fix of the guard | A deposit that a forged batch passes over goes unnoticed if no honest program runs before that batch is final | By reading |
| The fix of receipts | The busiest lane at the peak is beyond its quota, and may often answer cancels with `unknown_outcome`. One run of `audit/desks` on a busy machine had 406 | Once |
| | Seed 679678 of `lying-and-lagging` still has gaps between fills of 21 s, which fits bug 742, and of 34 s while only four of five needed witnesses get orders | Once |
| The fix of the past | `Whole past` learns of a lost file in the store only when it is read, and forgets that at a restart | By reading |
| The fix of the screen | `ListTrades` has no fees, so it calls a bankruptcy in a settled market a settlement | By reading |

The latest check of a record against the promises, on 4c3007b0, found 106 held (many only in part) and 15 broken, and did not reach 210. Its checker verified no signature or proof.
No tester has yet run Hyperliquid's Python SDK, an outside signer, systemd, the packages, a lying observer or a lasting overload.

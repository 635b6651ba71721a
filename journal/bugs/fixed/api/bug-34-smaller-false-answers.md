# Bug 34: Smaller answers that the documents admitted to be false

**Status: fixed.**

## How it showed

It was found by our review of the project's own records.

These were found by reading the documents. Each of the first four now has a test.

## Cause

Where a figure was not known, the API gave an estimate or a part of it.

## Fix

| Answer | Now |
|---|---|
| `executedNtl` valued missing slices at the index | It is left out unless all of them are known |
| `l2Book` with `nSigFigs` could show a last level that was too small | It reads up to 20,000 prices. A level that may go on beyond them is left out, and `partial` is set |
| `cumLedger`, `cumVlm` and `portfolio` counted from when the node began | They count from genesis if the node can. Otherwise that time is in `missedMs`, and the two totals are left out |
| `cumFunding.allTime` started again if the account was emptied | The ledger must forget an emptied account, or anyone could fill it for nothing. So each node's history adds up the payments itself, from genesis. A node that has missed one gives the ledger's total, and says so with `partialFunding`. It cannot leave the field out, or NautilusTrader would not connect |
| `/early` says `resting` before any block has | The caller asks for this by its URL, and the clients know no status for "sent". The reply now has a `note` that says what it is, besides having no `height` |
| `received` may be said of a forgery | Unchanged. It says that the bytes arrived, and promises nothing |
| An answer about the present could be 4 s old | That is bug 22 |
| "May stop: yes" counts liars' own word | Unchanged, and not tried. A liar can stop at any moment whatever it has signed, so no answer could do better than its word |
| The index served blocks that a restored archive no longer had | That took the fork of bug 1 |

## Cost

A client whose types require one of these fields may fail where it is left out. A rounded view of a very dense book reads ten times as many prices, once a block.
The history keeps one more key for ever for each account that has paid funding, and reads it for each `clearinghouseState`. Its format is now version 2.
A node that has jumped over a payment sets `partialFunding` from then on, so two nodes can give different totals at one height. None of this was measured.

## Tests

`TestTheValueOfATWAPIsNotEstimated`, `TestAMergedLevelHasAllItsPrices` and `TestTotalsAreOfAllTimeOrLeftOut` in `internal/serve/hlapi`, with `TestFundingOfAllTimeOutlivesAnEmptiedAccount`
and `TestFundingOfAllTimeSaysThatItLacksAPayment`. `TestTotalsOfFundingSurviveACrashButNotAMissedPayment` in `internal/store/history`.

## Attempts to break the fix

While the valuations trailed, a new account's `portfolio` was empty, and `cumLedger` and `cumVlm` could be 2 s old. `TestTotalsAreNotGivenFromBeforeAConfirmedPayment` showed that. Those queries now wait for the confirmed height, or refuse; a socket's pushes may still be that old. The value of a TWAP and the merged levels were read, and no false figure was found.

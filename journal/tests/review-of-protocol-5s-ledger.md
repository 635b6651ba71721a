# Review of the changed tests of protocol 5's ledger and match, since 76b2f28f

The second test of the ledger read each change to an existing test. No limit, timeout or count of actions was loosened, and no seed was removed. Three things are checked less than before.

## Weaker

| Test | What is lost |
|---|---|
| `TestLedgerAgreesWithModelOnVaultsAndRewards` | The model used to work out the lots that a withdrawal must offer, and followed them into the book. It now reads the fraction from the ledger's own fills. It objects to too small a fraction only if a single order in each market would have taken the whole. It does not require a lesser fraction or a cut deposit to occur. It compares the spare margin with the worth before costs, as the ledger does, and so misses a leaver who is paid less than the spare margin. `TestAWithdrawalClosesWhatTheThinnestMarketTakes` makes up for the first in one fixed case, whose maker has no protection |
| The same, and the scripts `vault-options`, `vault-prices`, `vault-waits` and `vaults` | They now follow protocol 5, but for one case in `vaults`. Protocol 4's closing and distributions still run on every network that has not had the decree, and have no model any more. They keep `vault-exits-in-protocol-4`, which is the old script unchanged, that one case, the test of the crossing, and the comparison with the last release |
| `TestAVoterRemembersAnIOCForItsWholeWindow`, `TestExpiresAfterBoundsALateIOC` | They are pinned to protocol 4, with their assertions unchanged. Both still matter in protocol 5 for a wallet with slow nonces, and neither has a twin there. `withLateWindow` would give them one |

## What was mended afterwards

The table above is as the review found things. Another hand then made these changes, which have had no second reader.

| Test | Now |
|---|---|
| `TestAVoterRemembersAnIOCForItsWholeWindow`, `TestExpiresAfterBoundsALateIOC` | Both run under protocol 4, and under protocol 5 with a wallet that has slow nonces. Their assertions are unchanged |
| The scripts `vault-options`, `vault-prices`, `vault-waits` and `vaults` | Each has a twin whose name ends in `-in-protocol-4`. It is the script of 76b2f28f with its protocol named, and it passes unchanged |
| `TestLedgerAgreesWithModelOnVaultsAndRewards` | It compares the spare margin with the worth after costs (bug 4252), and requires a cut deposit to occur. Since the ledger may now prefer the spare margin, the model accepts that nothing closes whenever the spare margin is within the leaver's bound of the whole. A fixed test covers both sides of that choice |
| The match's tests of withdrawals | `TestAWithdrawalStopsAtAMakersProtection` has a protected maker, a rollback and a lesser fraction (bug 4251) |

Two things stay weaker. The model still reads the fraction from the ledger's fills, and its 24 worlds never close a lesser fraction, so it cannot require one. Protocol 4's closing and distributions still have no model.

## As strict, or stricter

| Test | Verdict |
|---|---|
| `TestAgreesWithModel` | The same seeds and actions. The four seeds with counters are now two for each protocol. Fences are modelled apart. The model has no vaults, so it never sees a tentative fill, and it does not know the new memo of what a split move had left |
| `TestACountersRequestsAreTakenOnceThroughTwoOfItsCycles`, `TestAWalletsFirstRequestMayBeLate`, `TestWhatEndsAnOrderOnItsWayOutlastsItsWindow`, `TestPaymentsAndNativeEnvelopesKeepTheirWindow` | Stricter: the same assertions, under both protocols. The payment and the approval are signed by the owner, as in effect they were before |
| `TestAWalletThatGoesOnLeavesItsHeldOrdersTheirShortLives` | Pinned to protocol 4. `TestAnOrderIsDeadInHalfAMinuteUnlessItsOwnWalletLags` covers protocol 5 |
| `TestRevokingAKeyThatIsNotHeldDoesNotPassTheRate`, `BenchmarkBackdatedIDs` | They skip fences, and require the same counts |
| The script `vault-exits` | The same steps. Each new number follows from one fraction |
| The scripts `vault-options`, `vault-prices`, `vault-waits`, `vaults` | Still exact, for protocol 5. The new numbers follow from turns in order of arrival, and from distributions that pay their amount. Two requests in `vaults` were swapped to keep their order of service |
| The script `builders`; the tests of the backstop, edits, overloads, subaccounts' wallets and vaults in the match | Only added to |
| The model's builders, allowances, ended vaults and floors | They gain the new rules, and one more event that must occur |
| The helpers of the ledger's chain, scale and shadow tests | They follow the new signature of `Liquidate` |
| The thief | Stricter: a check of fractions, two more planted bugs, and one more move. Two planted bugs moved with their code. The move draws random numbers, so games with seats differ from before under the same seed |
| `TestAFundingRateHasTheDigitsToWorkAPaymentOut` | Deleted with its function. `TestAFundingRateIsWhatWasPaid` checks the same digits, zero and sign |

## Adapted cases

| Case | Verdict |
|---|---|
| An emptied account forgets its cancel (bug 4101) | As strict. It no longer waits for the transfer's receipt. It was run again: it shows the bug on 76b2f28f, and passes now |
| A counter is shut out after a pause | As strict, by reading. Only its wallets' names changed, to ask for slow nonces |

# Bug 1711: the only validator with a book offers cuts that nobody can witness

**Status: fixed.** [The last section](#closed) says how. The rest is as it stood while the bug was open.

Found by the last check of the promises. It costs time, and gave no wrong answer.

**How it showed.** The storm's `seats,bookless,survivor,decrees`, seed 503693, ran on c7c14bc3 at a load average of about 90. Three of four validators lost all but their keys.
From their start there was no block for 20.5 s, which breaks P39, and no fill for 29.4 s. An earlier loss of the same kind in that run passed.

| Seconds | What the logs show | Why |
|---|---|---|
| 0 to 9.4 | Two of the three fetch the ledger in 4.3 s, take 4 s to start again on it, and reach the top | The machine, it seems. Such a start had taken 0.4 s a little earlier |
| to 11.6 | The third reaches the top | It got no block, and waited 5 s for that of an old ledger. [Not traced](../../open-leads.md) |
| to 15.6 | Two go-aheads, and all three sign | 1.7 s were the storm's own, and are excused |
| to 19.1 | Round 2 of block 362, the survivor's, is overdue | **This bug** |
| to 20.5 | A validator with no book offers an empty block, which commits | |
| to 24.7 | Round 1 of block 363, the survivor's, is overdue | **This bug,** though the others were still rebuilding their books |
| to 26.4 | The three have the book, about 9 s after they began to fetch its copy | Probably [a durable write for each of 105 blocks](../../open-leads.md) |
| to 29.4 | Empty and cancel-only blocks, then a fill | As after any halt |

So this bug took 3.6 s of the 20.5, and **the run would have broken P39 without it.**
The storm allows 15 s for a fill. P40 itself allows 30 s after such a fault, and counts a validator as faulty until it has a book, so this run did not break it.

**Cause.** A proposer offers an empty block only after a round has failed unexplained (`Outlook.CutsSeemToFail`). Rounds whose proposers were down, or declined for want of a book, are excused, and each height counts afresh.
So the survivor takes a cut, though its peers' adverts say that they have no book. They can neither witness it nor see f+1 prevotes for it, so they hold it back (`engine/backing.go`).
Their clocks stop for `propose_timeout`, 3 s, since they are unable to witness (`rota.Wait`). Proposals are not logged: the survivor neither declined nor gave up, and the other three called it overdue.

**It is not new.** None of that code has changed since a337579a, and 0.2.0 chooses by the same call. [Bug 1020](../recovery/bug-1020-a-slow-return-from-one-survivor.md) saw such a round, but shortened only the wait before the jump. That fix stands.

**Fixes to try.** None has been tried, for lack of time. Offer an empty block if too few claim a book for a cut to be backed. Liars must not gain empty blocks by that.

**Test.** `TestTheOnlyValidatorWithABookOffersAnEmptyBlockAfterAHalt` in internal/node is the expected failure. It shows the proposer's choice, and not the whole stall.

## Closed

A proposer offers an empty block if no cut has committed for 3 s, and under a third of the power advertises a book (`app.lacksWitnesses`). Liars cannot lower that count below the honest one. It needs no decree.

The expected failure now passes. It tests the proposer's choice in an assembled validator, and the storm's stall was not run again.
`TestBlocksKeepComingWhileOnlyOneValidatorHasABook` has four whole validators. With the fix undone, blocks stop there for over 2 s.

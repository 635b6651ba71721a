# Bug 811: a low deposit base debits withdrawals and never pays them

**Status: fixed.** Found by the test of custody. With `--deposit-base 3` the third withdrawal made every batch revert, and the command printed "Credited" for the fourth.

**Cause.** Withdrawals must stay below the base, and the constructor took any base above `--paid`.

**Fix.** The flag is gone. The constructor wants a base of at least 10^12, and `--paid` below half of that. The same kind of mistake was in two more places. With a `--paid` above the ledger's last withdrawal,
the next ones were never paid, so `bridge withdraw` now refuses. And "Paid" was said of any payment with the number, even a forged one. It is now compared with the ledger's receipt.

**Tests.** `TestNoAcceptedTermLetsWithdrawalsGoUnpaid` and `TestPaidIsNotSaidOfAnotherPaymentWithTheNumber`.

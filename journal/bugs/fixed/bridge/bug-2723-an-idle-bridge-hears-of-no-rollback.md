# Bug 2723: an idle bridge did not hear of the first rollback

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes. No release had it.

**How it showed.** A trader deposited $500 and withdrew $201. The custodians locked the contract, and the operators went back to a backup from before both. The four programs kept running, and logged no rollback. So nothing told the custodians to void the batch, and they only unlocked.
The programs then claimed the given-up withdrawal, whose $201 were also back in the account, and did not credit the $500 again. In another run they heard only once the new chain had passed the old one's height, which after a day's rollback takes a day.

**Cause.** A program hears of a timeline from a block that it proves. It asked for the newest block only after a new withdrawal, or if the network had already been restarted once. Its other questions were refused as `catching_up`, or were answered with no proof.

**Fix.** It asks whenever the newest block that it has proved is over 2 s old. It then starts afresh, with no given-up receipt.

**What stays.** While the chain is halted a program still pays what it has proved, so the runbook has custodians lock first. Under protocol 3 no block shows a rollback, and the programs must be restarted.

**Test.** `TestTheBridgeHearsOfARollbackThoughNobodyWithdrawsAfterIt`, which failed before the fix.

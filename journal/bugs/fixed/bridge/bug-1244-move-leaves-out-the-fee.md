# Bug 1244: with a fee on withdrawals, the steps to a new contract left it short

**Status: fixed.** Found by the test of the bridge's fixes.

With a fee of $1, a move of $1,000 by the guide left $1,000 in the new contract and $1,001 on the ledger. The program locked it at the first withdrawal.

**Cause.** The move's fee is paid from money that was attested by hand. It stays in the treasury, with no tokens behind it once `unbacked` is set back. The program was right, and the guide wrong.

**Fix.** In docs/operating/bridge.md, step 1 names the fees, and step 4 adds them to the new contract. To leave them in `unbacked` would leave the contract short for good.

**Cost.** The custodians advance the fees. A decree can pay them back from the treasury.

**Test.** Only the guide changed. `TestANetworkMovesToANewContractWithMoneyOnItsWay` follows it without a fee, and no test in the repository does with one.
The tester's script has the old steps written into it, so a copy was run whose step 4 adds the fee.

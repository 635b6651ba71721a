# Bug 917: the bridge's guard can fail to lock

**Status: fixed.** Known from [an attempt to break the bridge](../../../runs/reviews/attempt-on-the-bridge.md).

| Cause | Fix | Test |
|---|---|---|
| A lock offered twice the base fee, and was refused if its key could not cover that | It offers all that the key has, if that is less | `TestAnUrgentCallOffersAllThatItsKeyCanPayAndNoMore` |
| The reserve was counted in gas, so at 0.05 gwei it was 0.001 ether, which an ordinary 5 gwei outruns | The key also keeps 0.05 ether, or half of the most that it has held in this run if that is less | `TestCheapGasDoesNotShrinkTheReserveToNothing` |
| A program that started late still waited half a dispute period | [It goes by the contract's clock](../../../decisions/bridge/guard-fails-closed.md), for proofs and for backing | `TestTheGuardLocksByTheContractsClock` |
| It believed one validator for the ledger's total | The median of its own and six more, drawn afresh for each reading | `TestNoOneValidatorDecidesTheLedgersTotal` |
| Deposits on their way hid a shortfall | They count as owed, if the validators say after the total was read that they are not credited | `TestMoneyOnItsWayInHidesNoShortfallFromAProgramThatStartsLate` |

No program can lock with a key that cannot pay the base fee. No reserve rules that out, since the base fee has no bound, and the promise assumes gas. For a key that was once above the alert's 0.1 ether, it now takes both a rise of about ninety times and a fee of over 230 gwei.
A plain floor was rejected: it would stop programs on cheap chains, whose keys hold less. The price is that a program which restarts with under 0.1 ether may spend half of that.
Only the largest 192 deposits on their way are counted, to bound the questions. History was the first way tried to learn whether they are credited. It would have counted a deposit twice once its history was pruned.

**Cost.** Each reading makes up to 14 calls of validators in place of 2, and up to 42 more if the contract would be short with every deposit whose credit it has not found.

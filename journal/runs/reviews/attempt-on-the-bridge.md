# An attempt to break the bridge

One of the project's own reviews, by a model that wrote none of the code, in under an hour. It read the contract, the program and the ledger's side, and tried each suspicion on anvil
or in a unit test. It is no audit: nothing was fuzzed or proved, and only the test token was used.

**It found no way for a trader, a relayer, a retired signer or fewer custodians than the threshold to steal, or to be paid twice.** The contract is unchanged.

## Found and fixed

| Bug | Who | What | Cure | Test |
|---|---|---|---|---|
| 500 | A thief with the attestation keys | One failed reading of the ledger's total began the wait for a lock afresh. Two moments of flooding in a dispute period let made money out | Time short is added up. A failure changes nothing, and time covered only counts against it | `TestAThiefCannotPutOffTheLockByDisturbingTheValidators` |
| 501 | Any trader | Withdrawals of a millionth of a dollar spent a hot key's last ether. A program could then not lock, so a thief with the hot keys could disarm every guard first | Only a lock may use the last 10,000,000 gas | `TestWithdrawalsCannotSpendTheGasForALock` |
| 502 | Any trader, with a token that calls recipients | A transfer that burns all gas made the claim of its whole group revert, and no program ever claimed again | A group that reverts is tried in halves, with a transaction's gas | `TestARecipientThatBurnsAllGasHoldsUpNobody` |
| 503 | Anyone | The gate charged nothing for attestations. With 41 of them, new keys could repeat one waiting deposit 2,500 times a second, for 165 times that in the lane. Any account could do likewise with an old deposit behind a cancel | Attestations are free only for a deposit that comes alone, and for the first time | `TestOnlyADepositsFirstCopyBringsItsAttestationsForNothing` |

For 502, a limit on the gas that the contract gives the token was rejected. The contract cannot be upgraded, so a token or a chain that later needs more would strand everything.

[Withdrawals were free](../../bugs/fixed/ledger/bug-504-free-withdrawals.md), which was fixed later.

## Read, and found sound

- Replays across chains, contracts, eras and starting points. A lock cannot end an order twice. A void leaves Paid and Returned alone.
- A lying peer's signature with a high `s` or another `v`, which the contract would refuse, is not counted by the program either.
- A deposit to the insurance fund or to the refund account is proved and settled like any other. The refund account cannot become an API wallet, since it cannot act.
- The ABI reader bounds offsets and counts by the answer's length. Reads are pinned to a block's hash, and only finalized deposits are attested.

## Read, and left

- Anyone can gather signatures and post a batch of one each minute, at his own cost. Programs then wait until 160 withdrawals have gathered.
- A program that starts late in a dispute period still waits half of one for a proof. To wait less would have every reboot risk a lock.
- Whoever floods most validators with a deposit that the ledger refuses can keep custodians from meeting that refusal. Later refunds wait meanwhile, and credits do not.

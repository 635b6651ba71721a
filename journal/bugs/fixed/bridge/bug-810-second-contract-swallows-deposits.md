# Bug 810: a second contract keeps deposits and credits none

**Status: fixed.** Found by the test of custody. A deposit of 500 into a network's second contract printed "Credited", and the account had nothing.

**Cause.** Every contract numbered its deposits from 10^12, and the ledger credits a number once. The command took the first contract's credit for the new deposit's.

**Fix.** `bridge deploy` makes the base from the chain's time, at a million numbers a second, and `--deposit-base` is gone. The numbers stay below 2^53 for two centuries.
Before it sends anything, `bridge deposit` asks whether the ledger has credited the contract's next number. That protects traders from a second contract that is already deployed.
The question is a deposit with no attestations, which a validator refuses as `replayed` or as `bad_amount`, so it needs no history and works with old nodes. `follow` and the program ask it too.
"Credited" also needs the deposit's account and amount, and a block later than the command's start.

**Options.** To key credits by contract on the ledger would change the protocol and every attestation, and gain nothing over distinct numbers. A program that refused to start would guard nothing, so it only fails one loop.
Deposits that a colliding contract has already taken cannot be told from their namesakes, and must be credited by hand.

**Cost.** `bridge deposit` now needs a validator that answers.

**Test.** `TestASecondContractHasNumbersOfItsOwn`.

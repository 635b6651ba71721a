# Tests that changed with a crash in one block, and the backstop

The designs are [here](../decisions/ledger/crash-in-one-block.md) and [here](../decisions/ledger/backstop.md).

| Test | Change | Why |
|---|---|---|
| `TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt` | Replaced by `TestABlocksFillsAreBoundedHoweverManyPoolsAreBankrupt`. **Weaker:** it bounds a block's fills, and allows 4,096 bytes for each further pool, where it allowed no growth | The plan is made at once, so its work grows with the pools. This test and that of bug 936 could not both hold |
| `TestNoBlockIsSpentOnPlanningABankruptcy` | No longer an expected failure, and asks for more | Bug 936 is fixed |
| `TestNobodyEscapes…`, `TestCollateralIsNotNegative…`, `TestASurplusIsGivenBack…`, `TestFundingThatASettlement…` | Their chains make 32,768 of a plan's fills in a block, as before | At 262,144 they would no longer settle |
| `TestAPlanIsTheSameForAValidatorThatRestarts…` | Runs under protocol 3 | Only protocols 1 to 3 have planning blocks |
| The ledger's and the checker's tests of a full list, or of a block's forced fills | Twice the size | So are the limits |
| The ledger's model | Its usual share of a plan is protocol 4's | The small shares that it also draws are the same |
| `TestChangesOfMarketsAndMoneyWaitForTheEndOfABankruptcy` | Five pools, and two fills to a block | It needs a settlement of several blocks |
| The checker's two cases of planning blocks | Moved to the ledger's `TestProtocol3SpendsBlocksOnALargePlan`. Three cases of protocol 4 are new | The lab founds only the newest protocol, so the checker's rules for those blocks are deleted |
| The checker's `no_idle_loss` | Exempts the backstop | It trades with no order. The checker's rules for the backstop judge each such fill instead |
| The checker's and the thief's rules of decrees | Accept the backstop's consent, and its clerk | Those are new actions of the lab |
| The matcher's script `margin`, and its model | The case of too many stranded orders runs under protocol 3, and one for protocol 4 is new. The model drops them all in protocol 4 | The rule changed |
| The thief's test of planted bugs | Its search is now `findPlanted` | The crash's planted bugs share it |

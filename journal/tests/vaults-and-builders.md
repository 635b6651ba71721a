# Tests that changed with vaults, builders and referrers

| Test | Change | Why it is as strict |
|---|---|---|
| `hyperliquid.TestEveryVectorHasAnEnvelopeOrAReason` | The vectors of `approveBuilderFee` and `setReferrer` must now give an envelope | They were refusals, and are now actions. Their envelopes meet the checks of all the others |
| `hlapi.TestWhatHalyardLacksIsNeverASilentOK` | It no longer sends those two | Both are served. `TestAnApprovalThatCanHaveNoEffectGetsANote` checks the two cases in which an approval still gets a note, with true signatures |
| `hlapi`'s `anyQuery` | It has a `vaultAddress` | `vaultDetails` needs one |
| `compat/test/types.js`, `nktkas.js` | The query that must be refused is `validatorSummaries`, and no longer `vaultDetails`. A second `setReferrer` must be refused with `already_set` | `vaultDetails` is served. The new actions and queries are held to the published types |
| The matcher's model, `sweepSide` | It takes the reason for a drop from `Sweep.Fill` | That now gives a code, which is `insufficient_margin` as before for all but a vault |
| The thief's `isExcused` | An order that ends with `vault_limit` is excused just where one that lacks margin is | The book tests a vault's limits when it tests margin |
| The thief's `checkCrossPools`, `checkGangsGain` | A builder's fee may leave the cross pool for an isolated fill. The gang's rewards count as its gain | Both are zero in the games that there were. `checkBuilders` bounds the fee |
| The ledger's model | It has vaults, rewards and pay | The worlds that there were draw the same numbers, and have none of those |
| `envelope`'s `everyKind`; the matcher's `floor` | They have the nine new actions; and hooks for `withBuilders` | Nothing is taken out, and the hooks are nil for every other benchmark |
| The lab's checker | Custody includes what is held apart. A fee includes the builder's that the model expects. A due vault may be left beside a bid, since its cost limit can stop its liquidation | All three need `variety.vaults`, which no earlier workload has |
| Tests on a devnet with bots | The first maker quotes for a vault, and no longer for its own account | The quotes are the same |

# Tests that changed with the bridge's gas, prices and founding

These await a review by someone who did not change them.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestADepositToAnUnusedAPIWalletIsRefused` | Deleted. It was expected to fail, and asked the ledger for what only the bridge can know | `TestADepositToAnothersUnusedAPIWalletGoesBackAfterADay` asks the same of real processes |
| `TestAFloodOfWithdrawalsCostsItsSender` | It was expected to fail on a network with no fee. It now founds one with a fee, and requires the exact amount | **It is weaker by itself:** a network with no bridge still has no fee. `TestNoContractIsDeployedForFreeWithdrawalsUnlessAsked` covers the rest |
| `TestMetaTellsStockClientsTheStepsOfEveryValidMarket` | It was expected to fail, and cannot pass. Replaced by `…OfEveryMarketThatMayBeListed` | That tests the stated bound in both directions |
| Tests that run `bridge deploy` | They give `--free-withdrawals` | They test other things, as before |
| Tests whose observer follows an observer, a stranger or a newer seat | They write the upstream as `any@HOST:PORT` | That is what a bare address meant |
| The guides' tests, `lab/crossing` and the storm's changes of seats | They find the operator key outside the home, and give a newcomer `halyard addresses` | They follow the new guide |
| `TestADeployedValidator` | It also sends SIGHUP. It looks for an observer's metrics in an observer's report, and leaves the bridge's to `lab/crossing` | Every name in `deploy/` is still held against an exporter |
| `feed`'s tables | Quotes name their fields | No value changed |
| The storm's founding | It gives `--withdrawal-floor 5000000` | That was the default, so its workload is as it was |

# Tests changed with the operators' pages and the units

| Test | Change | Check |
|---|---|---|
| The guides' tests | They take their steps from fewer pages, and the stand-in for `systemctl` runs any unit | The 41 steps were compared before and after, and are the same. Four are new |
| `TestEveryAlertHasATestAndInstructions` | It reads rows in place of headings, ignores their order, and covers the bridge too | It found that `BridgeOutOfStep` had no test |
| `bridge-alerts_test.yml` | It names each alert that fires, where it counted them | |
| `TestEachPresetGivesTheMiddleOfTheBook` and its like | The mock of Coinbase expects a subscription to heartbeats too | |
| `TestAHomeLoadsAsWindowsSavesIt` | It writes `7d` over today's default of `history.keep`. It had failed since that default changed | Its assertion is the same |

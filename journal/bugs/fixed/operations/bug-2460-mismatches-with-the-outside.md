# Bug 2460: mismatches with the outside, and a status that misled

**Status: fixed.** Found by running a venue of seven, and by reading others' documents. No real venue or bucket was contacted.

| Fault | Now | Test |
|---|---|---|
| A bucket at Amazon's host for eu-west-1, with no `region`, was asked in us-east-1 | The region comes from the host | `TestARequestGoesToTheRegionInTheLocation` |
| A role's credentials, which have a token and expire, could not be used | The file may have a token, and is read for each request. The node still asks no metadata service | `TestARolesCredentialsAreReadAgainWhenTheirFileChanges` |
| A file in Glacier was lost, with no advice | It is still lost to the node, which cannot wait hours for it. The error and the manual say what to do | `TestAFileInAnArchivalClassIsCalledThat` |
| A coin with no trade in 10 s lost Coinbase | Its heartbeat renews the quote | `TestCoinbasesHeartbeatKeepsAQuietCoinForAMinute` |
| A coin worth a few ticks could not be listed from the presets | `prices.multiples` | `TestAMarketOfAThousandCoinsIsPricedFromTheCoin` |
| `halyard_disk_days_left` failed Prometheus's lint | It is in seconds | `TestTheMetricsPassPrometheussLint` |
| An observer that had reached nobody said `Whole past: yes` | It says no until it is current | `TestAnObserverThatHasReachedNobodyDoesNotCallItsPastWhole` |
| The network's `status` had no names, left out a new validator, and called an observer validator 65535 | It names all that sit | `TestTheStatusNamesEveryValidatorThatSits` |
| `genesis --custodians validators` was refused | It means what it does in a decree | `TestAFoundingCanMakeTheValidatorsTheCustodians` |

[The units and the alerts](../../../decisions/operations/services-and-alerts.md) have a decision of their own. An HSM's time to sign cannot be mended here: the manual gives it, and `HalyardMissingVotes` shows its effect.

# Bug 1901: `May stop` approves a stop that makes every market stale

**Status: fixed.** Found by running a venue of seven, two of whose validators had sources that answered 451.

**Cause.** An index needs reports from a quorum, and `CanBeSpared` counted only votes and books. Nothing but the log told of a source.

**Fix.** For each market that is fresh, the others that are connected and have a recent committed report of it must be a quorum. The ledger's reports are used, and not a new field of the bulletin.
They are what the index is made from, they are by market, and an older release sends them too.
A market that is stale already is left out. Otherwise one delisted coin would forbid every restart for good. The cost is that a stop may then delay its return.

The feed now hands the node a summary each interval. The status, four metrics and two alerts come from it. A config with no source still starts, but warns and alerts.
Having no prices does not make a validator unready, since it serves traders as well as before.

**Tests.** `TestNoValidatorMayStopWhoseReportsAnIndexNeeds`, `TestAValidatorIsNeededForTheMarketsThatOnlyAQuorumReports`, `TestAFailingSourceAndAWrongClockShowInWordsProbesAndMetrics`.

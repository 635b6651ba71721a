# Tests that were moved or changed

`go run ./lab/journal` writes this index.

- [A gap in two parts](a-gap-in-two-parts.md)
- [A vote that had arrived, and was not kept](a-vote-that-arrived-and-was-not-kept.md)
- [Tests that changed around the match](around-the-match.md)
- [Tests that changed with backups and the log of batches](backups-and-disks.md)
- [Tests that changed with the bridge's gas, prices and founding](bridge-prices-and-founding.md)
- [Changed tests of backups](changed-tests-of-backups.md)
- [Tests that changed as floors were finished](changed-tests-of-floors.md)
- [Tests that were changed between 4c3007b0 and a55afadd](changed-tests-since-4c3007b0.md)
- [Tests that were changed between db3998e8 and 4c3007b0](changed-tests-since-db3998e8.md)
- [Tests that were changed up to db3998e8](changed-tests.md)
- [Tests that changed with claims and floors](claims-and-floors.md)
- [Tests that changed with a withdrawal's fills, pay for votes and history's default](closing-fills-and-history.md)
- [Tests that changed with a crash in one block, and the backstop](crash-and-backstop.md)
- [Why the engine's tests timed out on a busy machine](engine-tests-under-load.md)
- [Tests that changed with the feed's rounds and the lab's clients](feed-and-lab-clients.md)
- [Fixes of lost data, money and wrong answers, each undone](fixes-undone.md)
- [Flaky Go tests](flaky-go-tests.md)
- [Tests that the flat book changed](flat-book.md)
- [Tests that changed with the flat ledger](flat-ledger.md)
- [Tests that changed as an account's IDs were split in two](floor-of-a-match.md)
- [The tests of floors, run on a55afadd itself](floors-tests-on-a55afadd.md)
- [Tests that changed with the ledger's heavy blocks](heavy-blocks.md)
- [Tests that moved to simulated time](moved-to-simulated-time.md)
- [Tests that changed with the one snapshot](one-snapshot.md)
- [Tests changed with the operators' pages and the units](operators-pages-and-units.md)
- [Tests that changed when a pause stopped refusing orders](pauses-and-retries.md)
- [Tests that changed with protocol 4's rules of trading](protocol-4-trading-rules.md)
- [Tests that changed with the holding of flagged retries](retries-and-the-labs-clients.md)
- [A review of the changed tests of admission and the SDKs](review-of-admission-and-the-sdks.md)
- [Review of the tests that changed with flat state and vaults](review-of-flat-state-and-vaults.md)
- [Review of the changed tests of ordering and recovery](review-of-ordering-and-recovery.md)
- [Review of the changed tests of protocol 5's ledger and match, since 76b2f28f](review-of-protocol-5s-ledger.md)
- [The project's own review of the tests that changed with recovery and speed](review-of-recovery-and-speed.md)
- [A check of the tests of rules, clients and the bridge since a55afadd](review-of-rules-clients-and-bridge.md)
- [Review of the tests of the APIs' budget of memory](review-of-the-apis-budget.md)
- [A review of the changed tests of the bridge, the trader's command and the screen](review-of-the-bridge-and-the-screen.md)
- [Review of the tests that the fixes of recovery altered](review-of-the-fixes-of-restores.md)
- [The project's own review of what changed for 0.3.0](review-of-the-release.md)
- [A review of the tests that changed with the second fixes](review-of-the-second-fixes.md)
- [Review of the tests that changed: consensus, clocks, the pause, fetches and observers](review-of-timeouts-clocks-and-fetches.md)
- [Tests that changed with the screen's payments and refusals](screen-payments-and-refusals.md)
- [Tests that changed with cheaper messages](signatures-the-gate-and-the-rig.md)
- [Tests that changed with the signed restart](signed-restart.md)
- [Expected failures that gave way to tests of a bound](stated-limits-and-their-tests.md)
- [Steadying the tests of the bridge, the clients and the screen](steady-bridge-and-browser-tests.md)
- [Tests that changed with backups and the streams' pipeline](submitting-orders.md)
- [Changes to the checkers, for the check of 0.3.0](the-check-of-promises.md)
- [The lab's clients keep their cancels until a block answers](the-labs-clients-keep-their-cancels.md)
- [Tests that changed with the last test of vaults](the-last-tester-of-vaults.md)
- [Tests that changed with the manifest and the backfill](the-manifest-and-the-backfill.md)
- [Tests that changed with the store's ID, untied blocks and recorded anchors](the-past.md)
- [The thief learns pay and the loss limit, and the storm a backstop](the-thief-learns-pay.md)
- [Tests that changed when a fresh tester tried vaults and the backstop](the-vaults-tester.md)
- [Tests that changed with the timing of cuts and the lab's cancels in doubt](timing-and-doubts.md)
- [Tests that changed with vaults, builders and referrers](vaults-and-builders.md)
- [Tests that changed with voting by floors](voting-by-floors.md)
- [Tests that changed when the log was compressed and warming was deleted](write-less.md)

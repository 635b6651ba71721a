# Runs and reviews

`go run ./lab/journal` writes this index.

## measurements

- [A crash, old against new, on one machine](measurements/a-crash-old-against-new.md)
- [A third missing, on uneven hosts](measurements/a-third-missing-on-uneven-hosts.md)
- [An hour at the peak](measurements/an-hour-at-the-peak.md)
- [What each attack gained, before and after](measurements/attack-gains.md)
- [Baseline: commit 901e050](measurements/baseline.md)
- [What protocol 4's first changes cost](measurements/cost-of-protocol-4.md)
- [What the fixes since 4c3007b0 cost](measurements/cost-of-the-fixes.md)
- [A crowd of Hyperliquid's bots](measurements/crowd-benchmark.md)
- [The disk and restarts, measured](measurements/disk-and-restarts.md)
- [Twenty drawn workloads, and twenty more](measurements/drawn-workloads.md)
- [Performance up to 0f70929](measurements/earlier-performance.md)
- [Failing runs that nobody had explained](measurements/failing-runs.md)
- [Faults at the full rate](measurements/faults-at-the-peak.md)
- [The new design on separate machines](measurements/final-runs-on-separate-machines.md)
- [Large networks and venues, measured](measurements/large-networks.md)
- [What each lie gained, as measured](measurements/lies-as-measured.md)
- [The old protocols, and the match's speed, after the first fixes since 0.3.0](measurements/old-protocols-after-the-first-fixes.md)
- [One machine, at release 0.3.0](measurements/one-machine-at-the-release.md)
- [Performance up to db3998e8](measurements/performance-before-the-rota.md)
- [Performance on fast disks, before protocol 3](measurements/performance-on-fast-disks.md)
- [Release 0.3.0 on separate machines](measurements/release-0.3.0.md)
- [A large venue and a large network, on separate machines](measurements/size-on-separate-machines.md)
- [The release on separate machines](measurements/the-release-on-separate-machines.md)
- [Trouble on separate machines](measurements/trouble-on-separate-machines.md)
- [Twice the peak, and what still misses](measurements/twice-the-peak.md)
- [What a validator costs at the peak](measurements/validator-cost.md)
- [What the peak takes: upload, memory and cores](measurements/what-the-peak-takes.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## results

- [Where the time went: crash, after](results/time-crash-after.md)
- [Where the time went: crash, before](results/time-crash-before.md)
- [Where the time went: crash-day](results/time-crash-day.md)
- [Where the time went: crash, last](results/time-crash-last.md)
- [Where the time went: crash, later](results/time-crash-later.md)
- [Where the time went: the crowd and the whale](results/time-crowd.md)
- [Where the time went: the faults, early](results/time-faults-early.md)
- [Where the time went: the faults, last](results/time-faults-last.md)
- [Where the time went: half a million](results/time-half-a-million.md)
- [Where the time went: stalling liars](results/time-liars.md)
- [Where the time went: one city](results/time-one-city.md)
- [Where the time went: peak, after](results/time-peak-after.md)
- [Where the time went: peak, before again](results/time-peak-before-again.md)
- [Where the time went: peak, before](results/time-peak-before.md)
- [Where the time went: peak, later](results/time-peak-later.md)
- [Where the time went: two cores](results/time-two-cores.md)

## reviews

- [A trader's check of the faster ledger](reviews/a-traders-check-of-the-faster-ledger.md)
- [An operator's day](reviews/an-operators-day.md)
- [Attacking it](reviews/attacks.md)
- [An attempt to break the bridge](reviews/attempt-on-the-bridge.md)
- [The audit from outside](reviews/audit.md)
- [The check of the promises on c7c14bc3](reviews/check-of-c7c14bc3.md)
- [A check of the new ordering, admission and storage](reviews/check-of-ordering-and-storage.md)
- [The earlier checks of the promises](reviews/earlier-checks-of-promises.md)
- [An independent audit of the promises](reviews/fault-audit.md)
- [A review of passing over, and of changes to fault tests](reviews/fault-test-review.md)
- [The first check of protocol 4](reviews/first-check-of-protocol-4.md)
- [The first waves of tests after 0.3.0](reviews/first-waves-after-0-3-0.md)
- [A second reading of the floats, the engine's timelines and the wait for a reset](reviews/floats-timelines-and-the-wait-for-a-reset.md)
- [A fourth review of the rules of money](reviews/fourth-money-review.md)
- [The last check of vaults, builders and pay](reviews/last-check-of-vaults-and-pay.md)
- [A new user's trial](reviews/new-user.md)
- [The checks of release 0.3.0](reviews/release-0-3-0.md)
- [Rollbacks and restores, by hand](reviews/rollbacks-by-hand.md)
- [A second review of lanes and the budget](reviews/second-lanes-review.md)
- [A second review of the rules of money](reviews/second-money-review.md)
- [A second review of the consensus protocol](reviews/second-protocol-review.md)
- [New seeds of the adversary](reviews/seeds-after-the-signed-restart.md)
- [New seeds of the adversary, at release 0.3.0](reviews/seeds-at-the-release.md)
- [A review of our own cryptography](reviews/signature-review.md)
- [A third review of the rules of money](reviews/third-money-review.md)
- [A third review of the protocol](reviews/third-protocol-review.md)
- [The first upgrade, tried by hand](reviews/upgrade-by-hand.md)
- [Vaults, rewards and the backstop under faults](reviews/vaults-under-faults.md)

## results/0.3.0

- [Where the time went in 0.3.0: big-crash](results/0.3.0/big-crash-time.md)
- [Where the time went in 0.3.0: comebacks](results/0.3.0/comebacks-time.md)
- [Where the time went in 0.3.0: crash-day](results/0.3.0/crash-day-time.md)
- [Where the time went in 0.3.0: crowd-and-whale](results/0.3.0/crowd-and-whale-time.md)
- [Where the time went in 0.3.0: down-and-lagging](results/0.3.0/down-and-lagging-time.md)
- [Where the time went in 0.3.0: many-validators](results/0.3.0/many-validators-time.md)
- [Where the time went in 0.3.0: one-city](results/0.3.0/one-city-time.md)
- [Where the time went in 0.3.0: peak-on-four](results/0.3.0/peak-on-four-time.md)
- [Where the time went in 0.3.0: peak-on-two-cores](results/0.3.0/peak-on-two-cores-time.md)
- [Where the time went in 0.3.0: peak](results/0.3.0/peak-time.md)
- [Where the time went in 0.3.0: sixty](results/0.3.0/sixty-time.md)
- [Where the time went in 0.3.0: stalling-liars-again](results/0.3.0/stalling-liars-again-time.md)
- [Where the time went in 0.3.0: stalling-liars](results/0.3.0/stalling-liars-time.md)

## results/trouble

- [Where the time went](results/trouble/01-crash-time.md)
- [Where the time went](results/trouble/15-crash-time.md)
- [Where the time went](results/trouble/16-five-time.md)
- [Where the time went](results/trouble/17-crash-time.md)
- [Where the time went](results/trouble/18-five-time.md)
- [Where the time went](results/trouble/23-peak-time.md)
- [Where the time went](results/trouble/25-liars-time.md)
- [Where the time went](results/trouble/26-liars-time.md)

# Decisions

`go run ./lab/journal` writes this index.

## api

- [Fills before the crowd's prices](api/a-crowd-of-sockets.md)
- [Admitting 15,000 envelopes a second](api/api-admission.md)
- [Streams that resume, for 3,000 accounts](api/api-streams.md)
- [Carrying Hyperliquid's signatures](api/eip712.md)
- [A book order by order, statements, and what stock clients take for granted](api/feeds-and-statements.md)
- [Fences around large statements](api/fences.md)
- [Answering Hyperliquid's clients truthfully](api/hyperliquid-answers.md)
- [The rest of Hyperliquid's calls](api/hyperliquid-calls.md)
- [Hyperliquid's API, held against its documents](api/hyperliquid-documents.md)
- [One lease for each answer](api/leases.md)
- [Observers find their own parents](api/observer-tree.md)
- [Observers](api/observers.md)
- [Serving an old block's outcomes without decoding them](api/old-outcomes.md)
- [A session for each bot](api/sessions.md)
- [Hyperliquid's subaccounts](api/subaccounts.md)
- [Checking wallets' signatures in batches](api/wallet-batches.md)
- [Answers that were wrong](api/wrong-answers.md)

## bridge

- [After a rollback, compare the two chains](bridge/after-a-rollback.md)
- [A bridge to an EVM chain](bridge/bridge.md)
- [An attestation is good for one epoch](bridge/epochs.md)
- [The guard fails closed](bridge/guard-fails-closed.md)

## clients

- [A client that trusts no validator](clients/client-trust.md)
- [Clients go back to their nearest validator](clients/coming-home.md)
- [Resending cancels, and backing off from orders](clients/resending.md)
- [Telling a slow network from a bad validator](clients/slow-network-or-bad-validator.md)
- [Checking commits in a browser](clients/typescript-client.md)

## consensus

- [A block commits to all that peers pass on](consensus/block-digests.md)
- [Checking blocks before CometBFT does](consensus/block-intake.md)
- [Changing seats inside a node](consensus/changing-seats.md)
- [Cheaper quiet blocks: small gains, and no half](consensus/cheaper-quiet-blocks.md)
- [A report for CometBFT's maintainers](consensus/cometbft-report.md)
- [Votes go straight to everyone; flooding only repairs](consensus/consensus-gossip.md)
- [Timing a cut by its parent's polka](consensus/cutting-by-the-polka.md)
- [The starting design: what was measured and set aside before any code](consensus/design-starting-point.md)
- [Early words, and a body before its proposal](consensus/early-words.md)
- [An engine that can be read a piece at a time](consensus/engine-layout.md)
- [The time from an order to its proven fill](consensus/fill-latency.md)
- [How clients follow a change of validators](consensus/handovers.md)
- [When blocks get large](consensus/large-blocks.md)
- [Liars and laggards on slow hosts](consensus/liars-on-slow-hosts.md)
- [One pass over a large block](consensus/one-pass-over-a-block.md)
- [Liars whose turns are in a row](consensus/order-of-turns.md) (replaced)
- [Overlapping the witness round with consensus](consensus/overlapping-the-witness-round.md) (replaced)
- [Not waiting for a proposer that will not propose](consensus/passing-over-proposers.md) (replaced)
- [Deadlines for proposers](consensus/proposer-deadlines.md) (replaced)
- [Checking a block while it is matched](consensus/shadow-draft.md)
- [From a cut to a vote](consensus/shorter-match.md)
- [Slow hosts in a bare quorum](consensus/slow-hosts-in-a-bare-quorum.md)
- [A slow host and its own traders](consensus/slow-hosts.md)
- [The slowest fills when nothing fails](consensus/the-calm-tail.md)
- [The rota, and one way to witness](consensus/the-rota.md)
- [Timeouts that measure](consensus/timeouts-that-measure.md)
- [Timing a cut by its parent's proposal, and words for all](consensus/timing-and-words.md)
- [Voting by floors](consensus/voting-by-floors.md)
- [Voting on one's own match](consensus/voting-on-ones-own-match.md)
- [Turns that are wasted, and rounds that fail in a row](consensus/wasted-turns.md)
- [What a failed turn costs](consensus/what-a-failed-turn-costs.md)
- [What a validator in doubt may conclude from the validators that it knows](consensus/who-sits.md)
- [Whose word counts about a height](consensus/whose-word-counts.md)

## ledger

- [A key's consent to being an API wallet](ledger/a-keys-consent.md)
- [The backstop](ledger/backstop.md)
- [Builders' fees, referrals and validators' pay](ledger/builders-and-pay.md)
- [Listing, changing and settling markets](ledger/changing-markets.md)
- [A mass bankruptcy closes in the block of its move](ledger/crash-in-one-block.md)
- [Fee tiers, and adopting a key's stops](ledger/fee-tiers.md)
- [The flat ledger](ledger/flat-ledger.md)
- [Funding and fast makers](ledger/funding-and-fast-makers.md)
- [Funding on the hour](ledger/funding-on-the-hour.md)
- [A pool is paid its deficit and no more](ledger/haircut-surplus.md)
- [The ledger's heavy blocks](ledger/heavy-blocks.md)
- [The ledger's state as an immutable value](ledger/ledger-state.md)
- [Liquidation that cannot fail](ledger/liquidation.md)
- [A million accounts](ledger/million-accounts.md) (replaced)
- [A vault serves each request by one fraction](ledger/one-fraction.md)
- [Records of orders, and the price of a gigabyte](ledger/order-records.md)
- [Where a validator's prices come from](ledger/prices.md)
- [Rules of risk that cannot be robbed](ledger/risk-rules.md)
- [A shorter crash](ledger/shorter-crash.md)
- [Vaults](ledger/vaults.md)
- [API wallets that sign in the same millisecond](ledger/wallet-slots.md)
- [An owner's API wallets trade its subaccounts](ledger/wallets-of-subaccounts.md)
- [Who can be paid](ledger/who-can-be-paid.md)

## matching

- [Around the match](matching/around-the-match.md)
- [Three million orders on one core](matching/book-layout.md) (replaced)
- [Cheaper fills](matching/cheaper-fills.md)
- [An edit waits for its turn, and is no cancel](matching/edits.md)
- [Exits that belong to a position](matching/exits.md)
- [A flat book, read account by account](matching/flat-book.md)
- [How short a match can be with today's rules](matching/floor-of-a-match.md)
- [From one heavy block's cut to the next](matching/from-cut-to-cut.md)
- [Giving way to a match](matching/giving-way-to-a-match.md)
- [The setting signed last stands](matching/last-setting-stands.md)
- [Makers before takers](matching/makers-before-takers.md)
- [A market maker's actions](matching/market-makers-actions.md)
- [No input may make a block too slow](matching/matching-bounds.md)
- [A second pass at the matcher's speed](matching/matching-speed.md)
- [An order's id is the time it was signed](matching/order-ids.md)
- [An outcome names its envelope](matching/outcome-fingerprints.md)
- [Matching one block on several cores](matching/parallel-matching.md)
- [Placements on several cores](matching/parallel-placements.md)
- [Only orders that could fill](matching/real-depth.md)
- [Stops in a book that is reopening](matching/reopening.md)
- [Sharing a block's room by equity](matching/sharing-a-block.md)
- [TWAP orders](matching/twap.md)
- [Warm memory before a crash](matching/warm-before-a-crash.md)
- [Winning back what the new rules cost the matcher](matching/winning-back-the-peak.md)

## operations

- [A shorter manual](operations/a-shorter-manual.md)
- [Collecting between matches](operations/collecting-between-matches.md)
- [The collector goes by the memory that is given](operations/collector-by-memory.md)
- [Decrees, and upgrades that roll](operations/decrees.md)
- [The first upgrade](operations/first-upgrade.md)
- [Keys under a passphrase, or in an agent](operations/locked-keys.md)
- [What an independent operator needs](operations/operators.md)
- [Promises given back](operations/promises-given-back.md)
- [How a network comes to have protocol 3](operations/protocol-3.md)
- [Services, alerts and TLS](operations/services-and-alerts.md)
- [Eleven bugs that became stated limits](operations/stated-limits.md) (replaced)

## ordering

- [From the socket to the matcher, at a million messages a second](ordering/a-million-messages.md)
- [The window goes by the book's speed, and by what it has to spare](ordering/a-window-with-slack.md)
- [When a cancel is called received](ordering/assured-cancels.md) (replaced)
- [The sender says which copy is a backup](ordering/backups.md)
- [Claims in brief, on the ticks of batches](ordering/brief-claims.md)
- [Useful cancels without a current book, and short halts](ordering/cancels-without-a-book.md)
- [The cost of a message and of a fill](ordering/cheaper-messages.md)
- [Claims, floors and receipts](ordering/claims-and-floors.md)
- [Why trading collapsed under faults](ordering/collapse-under-faults.md)
- [Carrying each envelope once](ordering/copies.md) (replaced)
- [Orders take a detour round a bad connection](ordering/detours.md)
- [Falling behind should make the work lighter](ordering/falling-behind.md)
- [Signatures: exact floats, hints, and larger pools](ordering/floats-and-hints.md)
- [Repairing lanes without fetching everything twice](ordering/gossip-repair.md)
- [No lane blocks a cut, and the level check is never off](ordering/level-check-always-on.md) (replaced)
- [Choosing a cut that witnesses will find level](ordering/level-cuts.md) (replaced)
- [Telling a slow link from a dead one](ordering/mesh-links.md)
- [Nonces that count](ordering/nonces-that-count.md)
- [Admission has one way in and one way out](ordering/one-way-in-one-way-out.md)
- [Past the limit](ordering/overload.md) (replaced)
- [Bounding what peers can cost](ordering/peer-bounds.md)
- [Riding out a pause](ordering/riding-out-a-pause.md)
- [Saving witnessed cuts](ordering/saving-witnessed-cuts.md)
- [A budget that keeps blocks short](ordering/short-blocks.md) (replaced)
- [Cheaper ed25519 signatures](ordering/signatures.md)
- [Slow nonces, on request](ordering/slow-nonces-on-request.md)
- [How batches spread: straight to everyone, or through relays](ordering/spreading-batches.md)
- [A stated capacity, and a window](ordering/stated-capacity.md)
- [Takers at the cap, and liquidations in cancel-only blocks](ordering/takers-and-liquidations-at-the-limit.md)
- [The lane's lock at five times the peak](ordering/the-lanes-lock.md)
- [Trouble that fed itself](ordering/trouble-that-feeds-itself.md)
- [The window goes by what commits](ordering/window-by-what-commits.md)
- [One budget of work](ordering/work-budget.md)

## recovery

- [A quick start after a loss of power](recovery/a-quick-start.md)
- [A backup from a running node](recovery/backup-and-restore.md)
- [Getting a lost book back](recovery/book-recovery.md) (replaced)
- [A backup's check makes a restore's checks, and reads all of it](recovery/checks-that-run-the-real-thing.md)
- [What a restart needs that CometBFT does not give](recovery/consensus-restarts.md)
- [Ask again only when nothing is arriving](recovery/fetch-by-progress.md)
- [Coming back on an old, damaged or empty disk](recovery/lost-disks.md)
- [A manifest for the data folder](recovery/manifest.md)
- [Memory and restarts under faults](recovery/memory-under-faults.md)
- [Old blocks and retired keys](recovery/old-blocks.md)
- [A book is one snapshot and the blocks since](recovery/one-snapshot.md)
- [Outcomes from peers](recovery/outcomes-from-peers.md)
- [Blocks are compared by their places, and not by their heights](recovery/places-and-not-heights.md)
- [One way to rank peers, and one to write files](recovery/ranking-peers.md)
- [The ledger records the book's snapshots](recovery/recorded-snapshots.md)
- [Replaying or fetching, for a book that is far behind](recovery/replaying-or-fetching.md)
- [Rescuing a past that no validator has (bug 735)](recovery/rescuing-the-past.md) (replaced)
- [Restarts at the peak](recovery/restarts-at-the-peak.md)
- [A second mark, so that a power cut need not take operators](recovery/second-mark.md)
- [A signed restart, and timelines](recovery/timelines.md)
- [Clients of a validator whose book trails](recovery/trailing-book.md)

## screen

- [A refusal is made definite by a cancel](screen/definite-refusals.md)
- [A payment is saved before it leaves](screen/payments-in-flight.md)
- [A typed number that has two readings is refused](screen/typed-numbers.md)
- [A trading screen that stays responsive, and checks its fills](screen/web-screen.md)
- [From a wallet to a withdrawal](screen/web-wallet.md)

## storage

- [A year's statement](storage/a-years-statement.md)
- [Background work gives way](storage/background-work.md)
- [History: 70,000 entries a second for a twentieth of a core](storage/history-index.md)
- [One database where there were two](storage/one-database.md)
- [The book on disk](storage/saved-book.md)
- [Volumes, and a cold store](storage/volumes.md)
- [Votes and bulk writes on one disk](storage/votes-and-bulk-writes.md)
- [Writing less, syncing less and holding less](storage/write-less.md)

## testing

- [An adversary that is not a list](testing/adversary.md)
- [The release itself as the oracle](testing/against-a-release.md)
- [Checking a market maker's actions through faults](testing/checking-desks.md)
- [Checking priority without a second matching engine](testing/history-checker.md)
- [The lab across machines](testing/lab-across-machines.md)
- [The lab's clients, and its yardstick](testing/lab-load.md)
- [Recording and checking long runs](testing/lab-long-runs.md)
- [Judging an overload](testing/lab-overload.md)
- [Checking that the network recovers, and that every lie was told](testing/lab-recovers.md)
- [Delaying every link without root](testing/lab-relays.md)
- [Every order type under faults](testing/lab-variety.md)
- [The ledger against a model of its document](testing/ledger-model.md)
- [Liars, and what they found](testing/liars.md)
- [One pool for all tests](testing/one-pool.md)
- [Can the history checker fail?](testing/planted-bugs.md)
- [A simulator that runs the real code and repeats itself](testing/simulator.md)
- [The storm's excuses](testing/storm-excuses.md)
- [What the tests cost](testing/test-cost.md)
- [Fewer test rigs, and a stricter storm](testing/test-rigs.md)
- [A search for thefts](testing/thief.md)
- [Tracing an order and a block](testing/tracing-an-order.md)
- [Verdicts by count](testing/verdicts-by-count.md)

# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Each says how
things stood when it was written; [docs/](../docs/architecture.md) says how they stand now. Begin with
[the starting design](design-starting-point.md).

| Theme | Entries |
|---|---|
| Gossip and cuts | [spreading batches](spreading-batches.md), [repairing lanes](gossip-repair.md), [saving witnessed cuts](saving-witnessed-cuts.md), [level cuts](level-cuts.md), [keeping the level check on](level-check-always-on.md), [what peers can cost](peer-bounds.md), [slow links and dead ones](mesh-links.md) |
| Consensus | [how votes travel](consensus-gossip.md), [overlapping the witness round](overlapping-the-witness-round.md), [voting on one's own match](voting-on-ones-own-match.md), [passing over proposers](passing-over-proposers.md), [the order of turns](order-of-turns.md), [deadlines for proposers](proposer-deadlines.md), [whose word counts about a height](whose-word-counts.md), [the engine's layout](engine-layout.md), [checking blocks before CometBFT does](block-intake.md), [a report for its maintainers](cometbft-report.md) |
| The book | [its layout](book-layout.md), [order ids](order-ids.md), [exits](exits.md), [TWAP orders](twap.md), [bounds on matching](matching-bounds.md), [sharing a block](sharing-a-block.md), [real depth and funding](real-depth.md), [outcomes that name their envelope](outcome-fingerprints.md), [the speed of matching](matching-speed.md), [matching on several cores](parallel-matching.md), [winning back what new rules cost](winning-back-the-peak.md), [placements on several cores](parallel-placements.md), [cheaper fills](cheaper-fills.md), [giving way to a match](giving-way-to-a-match.md) |
| The ledger | [its state](ledger-state.md), [records of orders, and the price of a gigabyte](order-records.md), [liquidation](liquidation.md), [the rules of risk](risk-rules.md), [where prices come from](prices.md), [what each theft gained](attack-gains.md), [a second review of the money](second-money-review.md), [a third](third-money-review.md) and [a fourth](fourth-money-review.md), [stops in a reopening book](reopening.md) |
| Coming back | [restarts](consensus-restarts.md), [lost disks](lost-disks.md), [a lost book](book-recovery.md), [a book that trails](trailing-book.md), [falling behind](falling-behind.md), [memory and restarts under faults](memory-under-faults.md), [outcomes from peers](outcomes-from-peers.md) |
| Speed and overload | [the baseline](baseline.md), [what a validator costs](validator-cost.md), [cheaper signatures](signatures.md), [twice the peak, and what still misses](twice-the-peak.md), [earlier figures](earlier-performance.md), [large blocks](large-blocks.md), [faults at the full rate](faults-at-the-peak.md), [past the limit](overload.md), [one budget of work](work-budget.md), [keeping blocks short](short-blocks.md), [carrying copies once](copies.md), [useful cancels without a book, and short halts](cancels-without-a-book.md), [takers at the cap, and liquidations in cancel-only blocks](takers-and-liquidations-at-the-limit.md) |
| The API | [admission](api-admission.md), [streams](api-streams.md), [a session for each bot](sessions.md), [observers](observers.md), [history](history-index.md), [answers that were wrong](wrong-answers.md) |
| Hyperliquid's clients | [their signatures](eip712.md), [checking those in batches](wallet-batches.md), [answering them](hyperliquid-answers.md), [their subaccounts](subaccounts.md), [the rest of their calls](hyperliquid-calls.md), [a crowd of them](crowd-benchmark.md) |
| Traders and operators | [a client that trusts no validator](client-trust.md), [resending cancels](resending.md), [the TypeScript client](typescript-client.md), [the trading screen](web-screen.md), [a wallet on the screen](web-wallet.md), [operators](operators.md), [a new user's trial](new-user.md) |
| The lab | [its load](lab-load.md), [its relays](lab-relays.md), [across machines](lab-across-machines.md), [long runs](lab-long-runs.md), [judging an overload](lab-overload.md), [drawn workloads](drawn-workloads.md), [what the tests cost](test-cost.md), [its checker](history-checker.md), [recovery and untold lies](lab-recovers.md), [every order type under faults](lab-variety.md) |
| Finding bugs | [the simulator](simulator.md), [the adversary](adversary.md), [the thief](thief.md), [a surplus from haircuts](haircut-surplus.md), [the ledger's model](ledger-model.md), [liars](liars.md), [planted bugs](planted-bugs.md), [an audit of the promises](fault-audit.md), [a second review of the protocol](second-protocol-review.md), [a third](third-protocol-review.md), [a review of the fault tests](fault-test-review.md), [tests that were changed](changed-tests.md), [a review of our own cryptography](signature-review.md), [the outside audit](audit.md), [attacks](attacks.md), [a second review of lanes and the budget](second-lanes-review.md), [every bug found](bugs.md) |

# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Each says how
things stood when it was written; [docs/](../docs/internals/architecture.md) says how they stand now. Begin with
[the starting design](design-starting-point.md).

| Theme | Entries |
|---|---|
| Gossip and cuts | [spreading batches](spreading-batches.md), [repairing lanes](gossip-repair.md), [saving witnessed cuts](saving-witnessed-cuts.md), [level cuts](level-cuts.md), [keeping the level check on](level-check-always-on.md), [what peers can cost](peer-bounds.md), [slow links and dead ones](mesh-links.md) |
| Consensus | [the time to a fill](fill-latency.md), [its slowest hundredth](the-calm-tail.md), [a slow host and its traders](slow-hosts.md), [slow hosts in a bare quorum](slow-hosts-in-a-bare-quorum.md), [how votes travel](consensus-gossip.md), [overlapping the witness round](overlapping-the-witness-round.md), [voting on one's own match](voting-on-ones-own-match.md), [passing over proposers](passing-over-proposers.md), [the order of turns](order-of-turns.md), [deadlines for proposers](proposer-deadlines.md), [whose word counts about a height](whose-word-counts.md), [the rota](the-rota.md), [wasted turns](wasted-turns.md), [liars and laggards on slow hosts](liars-on-slow-hosts.md), [the engine's layout](engine-layout.md), [checking blocks before CometBFT does](block-intake.md), [a report for its maintainers](cometbft-report.md) |
| The book | [a market maker's actions](market-makers-actions.md), [feeds and statements](feeds-and-statements.md), [fee tiers and adopted stops](fee-tiers.md), [its layout](book-layout.md), [order ids](order-ids.md), [funding and fast makers](funding-and-fast-makers.md), [the setting signed last](last-setting-stands.md), [makers before takers](makers-before-takers.md), [exits](exits.md), [TWAP orders](twap.md), [bounds on matching](matching-bounds.md), [sharing a block](sharing-a-block.md), [real depth and funding](real-depth.md), [outcomes that name their envelope](outcome-fingerprints.md), [the speed of matching](matching-speed.md), [matching on several cores](parallel-matching.md), [winning back what new rules cost](winning-back-the-peak.md), [placements on several cores](parallel-placements.md), [cheaper fills](cheaper-fills.md), [giving way to a match](giving-way-to-a-match.md) |
| The ledger | [its state](ledger-state.md), [a million accounts](million-accounts.md), [a shorter crash](shorter-crash.md), [records of orders, and the price of a gigabyte](order-records.md), [liquidation](liquidation.md), [the rules of risk](risk-rules.md), [where prices come from](prices.md), [what each theft gained](attack-gains.md), [a second review of the money](second-money-review.md), [a third](third-money-review.md) and [a fourth](fourth-money-review.md), [stops in a reopening book](reopening.md) |
| Coming back | [rescuing the past](rescuing-the-past.md), [the first upgrade](first-upgrade.md), [trying it by hand](upgrade-by-hand.md), [restarts](consensus-restarts.md), [lost disks](lost-disks.md), [one database](one-database.md), [a lost book](book-recovery.md), [the saved book](saved-book.md), [what a block commits to](block-digests.md), [a book that trails](trailing-book.md), [falling behind](falling-behind.md), [memory and restarts under faults](memory-under-faults.md), [outcomes from peers](outcomes-from-peers.md), [restarts at the peak](restarts-at-the-peak.md), [one way to rank peers and write files](ranking-peers.md) |
| Speed and overload | [the baseline](baseline.md), [what a validator costs](validator-cost.md), [cheaper quiet blocks](cheaper-quiet-blocks.md), [volumes and a cold store](volumes.md), [an hour at the peak](an-hour-at-the-peak.md), [cheaper signatures](signatures.md), [the cost of a message and of a fill](cheaper-messages.md), [from a cut to a vote](shorter-match.md), [checking a block while it is matched](shadow-draft.md), [twice the peak, and what still misses](twice-the-peak.md), [the new design on separate machines](final-runs-on-separate-machines.md), [a large venue and a large network](size-on-separate-machines.md), [figures before the rota](performance-before-the-rota.md), [earlier figures](earlier-performance.md), [large blocks](large-blocks.md), [faults at the full rate](faults-at-the-peak.md), [past the limit](overload.md), [one budget of work](work-budget.md), [a stated capacity and a window](stated-capacity.md), [why trading collapsed under faults](collapse-under-faults.md), [background work](background-work.md), [the collector and memory](collector-by-memory.md), [what the peak takes](what-the-peak-takes.md), [keeping blocks short](short-blocks.md), [carrying copies once](copies.md), [useful cancels without a book, and short halts](cancels-without-a-book.md), [takers at the cap, and liquidations in cancel-only blocks](takers-and-liquidations-at-the-limit.md), [a window by what commits](window-by-what-commits.md), [the release on separate machines](the-release-on-separate-machines.md) |
| The API | [admission](api-admission.md), [streams](api-streams.md), [a session for each bot](sessions.md), [observers](observers.md), [their tree](observer-tree.md), [history](history-index.md), [answers that were wrong](wrong-answers.md) |
| Hyperliquid's clients | [their signatures](eip712.md), [checking those in batches](wallet-batches.md), [answering them](hyperliquid-answers.md), [their subaccounts](subaccounts.md), [the rest of their calls](hyperliquid-calls.md), [that venue's documents](hyperliquid-documents.md), [wallets that share a nonce](wallet-slots.md), [a crowd of them](crowd-benchmark.md) |
| Traders and operators | [a client that trusts no validator](client-trust.md), [resending cancels](resending.md), [the TypeScript client](typescript-client.md), [the trading screen](web-screen.md), [the bridge](bridge.md), [a wallet on the screen](web-wallet.md), [operators](operators.md), [decrees and rolling upgrades](decrees.md), [a new user's trial](new-user.md), [changing markets](changing-markets.md), [changing seats](changing-seats.md), [handovers](handovers.md) |
| Hyperliquid's clients | [their signatures](eip712.md), [checking those in batches](wallet-batches.md), [answering them](hyperliquid-answers.md), [their subaccounts](subaccounts.md), [the rest of their calls](hyperliquid-calls.md), [a crowd of them](crowd-benchmark.md) |
| Traders and operators | [a client that trusts no validator](client-trust.md), [resending cancels](resending.md), [the TypeScript client](typescript-client.md), [the trading screen](web-screen.md), [the bridge](bridge.md), [a wallet on the screen](web-wallet.md), [operators](operators.md), [decrees and rolling upgrades](decrees.md), [a new user's trial](new-user.md), [changing markets](changing-markets.md), [changing seats](changing-seats.md), [handovers](handovers.md), [old blocks and retired keys](old-blocks.md) |
| The lab | [its load](lab-load.md), [its relays](lab-relays.md), [across machines](lab-across-machines.md), [long runs](lab-long-runs.md), [judging an overload](lab-overload.md), [drawn workloads](drawn-workloads.md), [what the tests cost](test-cost.md), [the engine's tests under load](engine-tests-under-load.md), [steadying the tests of the bridge and the screen](steady-bridge-and-browser-tests.md), [its checker](history-checker.md), [recovery and untold lies](lab-recovers.md), [every order type under faults](lab-variety.md) |
| Correctness | [who sits](who-sits.md), [protocol 3](protocol-3.md), [a guard that fails closed](guard-fails-closed.md), [assured cancels](assured-cancels.md), [detours](detours.md), [bugs that became limits](stated-limits.md), [promises given back](promises-given-back.md), [what the fixes cost](cost-of-the-fixes.md), [leads](open-leads.md), [failing runs](failing-runs.md) |
| Finding bugs | [the earlier checks of the promises](earlier-checks-of-promises.md), [a market maker's actions through faults](checking-desks.md), [fewer test rigs, and a stricter storm](test-rigs.md), [the storm's excuses](storm-excuses.md), [flaky Go tests](flaky-go-tests.md), [the simulator](simulator.md), [the adversary](adversary.md), [the thief](thief.md), [a surplus from haircuts](haircut-surplus.md), [the ledger's model](ledger-model.md), [liars](liars.md), [planted bugs](planted-bugs.md), [an audit of the promises](fault-audit.md), [a second review of the protocol](second-protocol-review.md), [a third](third-protocol-review.md), [a review of the fault tests](fault-test-review.md), [tests that were changed](changed-tests.md), [a review of our own cryptography](signature-review.md), [the outside audit](audit.md), [attacks](attacks.md), [a second review of lanes and the budget](second-lanes-review.md), [every bug found](bugs.md), [what each lie gained](lies-as-measured.md) |

## The numbered bugs

Our own reviews found these. Each file says how the bug showed, what caused it, how it was fixed or what was tried, what that cost, and which tests show it.

| | Bug | Status |
|---|---|---|
| 1 | [Validators on old or empty disks forked the chain](bug-01-lost-disks-fork.md) | fixed |
| 2 | [A power cut tears a block that clients have seen](bug-02-torn-block.md) | fixed |
| 3 | [A validator with an intact disk forgot its lock](bug-03-forgotten-lock.md) | fixed |
| 4 | [A wiped validator signed two votes](bug-04-wiped-validator-signs-twice.md) | fixed |
| 5 | [Liars that answer pulls slowly have every order dropped](bug-05-dripped-block.md) | fixed |
| 6 | [Validators that are one block behind throw away their books](bug-06-needless-jump.md) | fixed |
| 7 | [Replacing disks one at a time erases old blocks, transfers and signed orders](bug-07-replaced-disks.md) | fixed |
| 8 | [`keep_blocks` destroys the receipts of withdrawals](bug-08-pruned-receipts.md) | fixed |
| 9 | [A restart dropped every resting order, stop and TWAP](bug-09-restart-drops-orders.md) | fixed |
| 10 | [Committed outcomes were lost, even one that a client was told](bug-10-outcomes-lost.md) | fixed |
| 11 | [The only honest holder of a block's batches prunes them](bug-11-sole-holder-prunes.md) | fixed |
| 12 | [A cut that was asked for again and again pushed committed ones off the disk](bug-12-repeated-cut.md) | fixed |
| 13 | [A reset disarmed every dead-man switch](bug-13-dead-man-after-a-reset.md) | fixed |
| 14 | [The book is reset although most honest validators hold it](bug-14-liars-and-a-lost-disk.md) | fixed |
| 15 | [`reindex`, or damage to the index, deletes history that cannot be rebuilt](bug-15-reindex-deletes-history.md) | fixed |
| 16 | [A payment that was made is reported as refused](bug-16-false-refusal.md) | fixed |
| 17 | [A node that was behind said that there were no fills](bug-17-behind-node-says-no-fills.md) | fixed |
| 18 | [An order that filled in part is reported as unfilled](bug-18-reset-hides-partial-fill.md) | fixed |
| 19 | [An order that filled was called cancelled, when asked for by client ID](bug-19-filled-order-called-cancelled.md) | fixed |
| 20 | [A `modify` that "changed nothing" had cancelled the old order](bug-20-modify-changed-nothing.md) | fixed |
| 21 | [Hyperliquid's lists and snapshots left out fills, orders and payments in silence](bug-21-lists-with-silent-gaps.md) | fixed |
| 22 | [A node answered about the present from old state](bug-22-stale-answers.md) | fixed |
| 23 | [A page of history was called whole when it was not, and paging lost the fills of a busy block](bug-23-page-called-whole.md) | fixed |
| 24 | [An observer repeated a liar's verdict as its own](bug-24-observer-repeats-verdicts.md) | fixed |
| 25 | [An observer said "received" of a cancel that nobody had](bug-25-cancel-in-doubt.md) | fixed |
| 26 | [An order that was said to be shed was placed](bug-26-shed-order-placed.md) | fixed |
| 27 | [A funded trader's orders filled in a stranger's account](bug-27-orders-in-a-strangers-account.md) | fixed |
| 28 | [`PastFills` repeats fills, or asks for ever](bug-28-past-fills-repeat-and-loop.md) | fixed |
| 29 | [A ticket ends while its order rests](bug-29-ticket-ends-while-order-rests.md) | fixed |
| 30 | [An envelope that is posted twice is reported as refused](bug-30-post-again.md) | fixed |
| 31 | [The command signs another order than was typed](bug-31-misread-orders.md) | fixed |
| 32 | [A socket skipped an order's update](bug-32-socket-skips-an-update.md) | fixed |
| 33 | [Funding that was not paid was listed as paid](bug-33-funding-not-paid.md) | fixed |
| 34 | [Smaller answers that the documents admitted to be false](bug-34-smaller-false-answers.md) | fixed |
| 35 | [One block that is too slow to match stops trading for good](bug-35-slow-block.md) | fixed |
| 36 | [Liars that spend their credit stop trading for good](bug-36-spent-credit.md) | fixed |
| 37 | [A restart after a lock on a liar's second vote halted the chain](bug-37-unreplayed-polka.md) | fixed |
| 38 | [Trading stops for as long as too few books are in touch](bug-38-too-few-books.md) | fixed |
| 39 | [An empty book from a replayed reset stops trading for ten minutes](bug-39-empty-book.md) | fixed |
| 40 | [A cut dated in the future stops trading, and erases history](bug-40-postdated-cut.md) | fixed |
| 41 | [Padded votes run every validator out of memory](bug-41-padded-votes.md) | fixed |
| 42 | [Streams of old blocks took a node's memory and processor](bug-42-streams-hold-old-blocks.md) | fixed |
| 43 | [A backlog that came in conflicting orders blocks every cut](bug-43-crossed-backlog.md) | fixed |
| 44 | [Liars in a row stop trading for minutes, and can have honest proposers passed over](bug-44-turns-in-a-row.md) | fixed |
| 45 | [Memory grows without bound while no cut commits](bug-45-heard-orders.md) | fixed |
| 46 | [An observer that read slowly held gigabytes at its upstream](bug-46-slow-observer-holds-ledgers.md) | fixed |
| 47 | [The disk fills although `keep_blocks` is set](bug-47-disk-fills.md) | fixed |
| 48 | [The chain stays halted beside a survivor that has the whole ledger](bug-48-only-survivor.md) | fixed |
| 49 | [One flipped bit in the block store, and a validator never starts again](bug-49-flipped-journal.md) | fixed |
| 50 | [One flipped bit silenced a validator that said that it voted](bug-50-flipped-record.md) | fixed |
| 51 | [A validator or a client stays broken after its clock is right again](bug-51-clock-step.md) | fixed |
| 52 | [One lying upstream kept an observer out of service](bug-52-observer-held-back.md) | fixed |
| 53 | [One answer kills a bot](bug-53-one-answer-kills-client.md) | fixed |
| 54 | [A client never hears an outcome again](bug-54-session-stuck-at-pruned-block.md) | fixed |
| 55 | [A skipped propose step stalled a restarted validator](bug-55-skipped-propose-step.md) | fixed |
| 56 | [A jump takes longer as the chain ages](bug-56-slow-jump.md) | fixed |
| 57 | [A home of another format is taken for damaged, and a genesis that cannot trade is accepted](bug-57-formats.md) | fixed |
| 58 | [Rationing of checkpoints stops trading](bug-58-rationed-checkpoints.md) | fixed |
| 59 | [A panic in serving clients ended the validator, and a replay that hung did so at every start](bug-59-panics-and-hung-replays.md) | fixed |
| 60 | [Repair never resent a vote in a network of four, and a start on a full disk could hang](bug-60-repair-and-full-disk.md) | fixed |
| 61 | [A network stayed slow after its faults had ended](bug-61-stays-slow.md) | fixed |
| 62 | [After a pause, stops were sold to a stranger's far bid, or were ended](bug-62-stops-after-a-pause.md) | fixed |
| 63 | [A stop was kept from the book until its owner was liquidated](bug-63-stop-kept-from-the-book.md) | fixed |
| 64 | [An index that was wrong for one block, or stale, was cashed at a bystander's expense](bug-64-wrong-index-cashed.md) | fixed |
| 65 | [One address could take all subscriptions, query turns or bytes](bug-65-one-address-takes-all.md) | fixed |
| 66 | [A liar chooses the price limit of a market order](bug-66-false-index.md) | fixed |
| 67 | [A cut is committed long after it was witnessed](bug-67-kept-cut.md) | **open** |
| 68 | [Every TWAP was starved, and wash trades shut out ordinary takers](bug-68-starved-slices-and-takers.md) | fixed |
| 69 | [A replacement was turned into a cancel, which could end a stop](bug-69-replacement-into-a-cancel.md) | fixed |
| 70 | [A cancel by client id lost to a fill of its own block](bug-70-cancel-by-name-under-a-used-id.md) | fixed |
| 71 | [A cancel is forgotten as a halt ends, or refused by a node that is not current](bug-71-cancel-after-halt.md) | fixed |
| 72 | [Backdated stamps go first in every block](bug-72-backdated-stamps.md) | fixed |
| 73 | [A stranger spent an account's allowance for cancels](bug-73-copies-spend-allowance.md) | fixed |
| 74 | [Money that is only held buys every validator's memory](bug-74-memory-for-little-money.md) | fixed |
| 75 | [Voters let a freed wallet's order fill a second time](bug-75-freed-wallet-fills-twice.md) | fixed |
| 76 | [Signatures for Hyperliquid's mainnet were good here, and ours there](bug-76-mainnet-signatures.md) | fixed |
| 77 | [A genesis may name keys for which anyone can sign, and attestations outlive their network](bug-77-weak-genesis-keys.md) | fixed |
| 78 | [Cheap work raises the budget beyond what blocks carry](bug-78-cheap-work.md) | fixed |
| 79 | [A bid that nobody could reach set the funding rate](bug-79-funding-at-the-cap.md) | fixed |
| 80 | [A witness no longer checked a block as a voter does](bug-80-witness-checks-as-voter.md) | fixed |
| 81 | [A destination could write to a terminal, a gift spoiled a withdrawal of everything, and dead orders stayed in the depth](bug-81-three-nuisances.md) | fixed |
| 82 | [`make model` failed on 8% of its seeds](bug-82-model-fails.md) | fixed |
| 83 | [Checks that are weaker than their promises](bug-83-weak-checks.md) | fixed |
| 84 | [False alarms, and tests that need a quiet machine](bug-84-false-alarms.md) | fixed |
| 85 | [A kill during a rebuild hides history, and one missing file makes the archive delete its tables](bug-85-killed-rebuild.md) | fixed |
| 86 | [Receipts, the genesis and configs are empty after a power cut](bug-86-unsynced-files.md) | fixed |
| 87 | [A replaced validator with a remote signer halted the chain](bug-87-unheard-signature.md) | fixed |
| 88 | [A kill while data is set aside parts its two stores](bug-88-killed-move.md) | fixed |
| 89 | [A replacement is called dropped while it can still be placed](bug-89-replacement-called-dropped.md) | fixed |
| 90 | [A cancel waited behind a question on its socket](bug-90-cancel-behind-a-question.md) | fixed |
| 91 | [Outcomes are lost if every validator crashes and loses its saved book](bug-91-outcomes-lost-with-every-book.md) | fixed |
| 92 | [An open socket is shown an old book while its node catches up](bug-92-stale-book-on-a-socket.md) | fixed |
| 93 | [The lab took minutes to read the accounts after a run](bug-93-lab-reads-accounts-slowly.md) | fixed |
| 94 | [A validator with an empty disk never caught up where peers prune their blocks](bug-94-ledger-of-a-pruned-block.md) | fixed |
| 95 | [Liars that do not relay a block have honest proposers passed over](bug-95-silent-relays.md) | fixed |
| 96 | [A deposit that was credited was called refused](bug-96-stolen-deposit.md) | fixed |
| 97 | [The command exited with status 1 after its action had taken effect](bug-97-status-one-after-an-effect.md) | fixed |
| 98 | [An upstream that answered about orders just in time was never shunned](bug-98-slow-upstream.md) | fixed |
| 99 | [Orders that had ended were still shown](bug-99-dead-orders-shown.md) | fixed |
| 100 | [A chain of bankrupt pools, or a backlog of dead orders, held up every block](bug-100-unbounded-plans-and-counts.md) | fixed |
| 101 | [A pool with a stale position lost its other positions' margin to a friend](bug-101-stale-pool-closes-at-a-loss.md) | fixed |
| 102 | [A liar can leave fills out of a list of everyone's](bug-102-hidden-past-fills.md) | fixed |
| 103 | [In a halt an observer sat on a stream, and lost the cancels in it](bug-103-cancels-behind-a-halted-observer.md) | fixed |
| 104 | [A cancel that had ended its order was called refused](bug-104-cancel-refused-by-its-own-copy.md) | fixed |
| 105 | [After a joint start the first proposer was passed over](bug-105-first-proposer-blamed.md) | fixed |
| 106 | [One block that no peer has hides all older ones from a replaced disk](bug-106-lost-block-hides-older.md) | fixed |
| 107 | [A clock that stepped back during a commit halted its validator](bug-107-clock-steps-back-in-a-commit.md) | fixed |
| 109 | [A validator with no book could not pull a batch that it had parked](bug-109-parked-batch-cannot-be-pulled.md) | fixed |
| 110 | [Outcomes went with their blocks, sooner than a node said](bug-110-outcomes-pruned-with-blocks.md) | fixed |
| 111 | [Where all prune, replacing disks erased payments that were to be kept](bug-111-history-outlasts-blocks.md) | fixed |
| 112 | [A poorer taker dropped a richer maker's quotes](bug-112-poorer-taker-drops-quotes.md) | fixed |
| 113 | [Blocks that keep taking over 5 s stay cancel-only](bug-113-slow-blocks-never-trade.md) | fixed |
| 114 | [A lying relay lets a proposer hide a cancel for over 1.25 s](bug-114-relay-hides-a-cancel.md) | fixed |
| 115 | [A gap that bankrupts very many pools stops blocks for over 10 s](bug-115-one-plan-for-all-pools.md) | fixed |
| 116 | [A richer taker drops tiny orders instead of filling them](bug-116-crumbs-are-dropped.md) | **open** |
| 117 | [f liars and two lost disks reset the book](bug-117-liars-and-two-lost-disks.md) | **open** |
| 118 | [If only f+1 have timely gossip, a block waits for a laggard to get its orders](bug-118-laggards-are-waited-for.md) | a stated limit |
| 119 | [A stop waits while another market of its pool is stale](bug-119-stop-waits-in-a-stale-pool.md) | a stated limit |
| 120 | [A liar could have an observer shun all its honest upstreams](bug-120-honest-upstreams-shunned.md) | fixed |
| 121 | [A stream that was turned away could still take its orders](bug-121-stream-turned-away-takes-orders.md) | fixed |
| 122 | [A lock whose block had gone with the disk halted the chain for good](bug-122-lock-without-its-block.md) | fixed |
| 123 | [A liar that offered its ledger first kept an empty disk from ever catching up](bug-123-liar-offers-its-ledger-first.md) | fixed |
| 124 | [Lanes that place orders only to cancel them crowd out placements](bug-124-churn-crowds-out-orders.md) | fixed |
| 125 | [A restarted validator threw away the cancels that waited in its sockets](bug-125-restart-drops-waiting-cancels.md) | fixed |
| 126 | [Liars that pretend to lag keep every cut 4 s old](bug-126-pretended-lag.md) | fixed |
| 127 | [On starved hosts an overload stops blocks, and then trading, for too long](bug-127-starved-hosts.md) | **open** |
| 128 | [On thin uplinks, one failed round keeps rounds failing](bug-128-thin-uplinks.md) | fixed |
| 129 | [Some blocks still go through every account, and millions of them would take over 10 s](bug-129-passes-over-all-accounts.md) | fixed |
| 130 | [Liars put off a needed reset one after another, each for as long as a copy takes](bug-130-liars-put-off-a-reset.md) | **open** |
| 131 | [A witness that verifies late lets a taker pass an old cancel](bug-131-late-witness.md) | **open** |
| 132 | [The command gave a wrong count for a cancel of many orders](bug-132-count-of-a-cancel-of-many.md) | fixed |
| 133 | [After a step of its clock, a validator misjudged whether a quorum was silent](bug-133-silence-after-a-clock-step.md) | fixed |
| 134 | [After a halt, trading resumes while one lane's cancels are still backed up](bug-134-one-lanes-backlog.md) | fixed |
| 135 | [Cancels of open orders were refused once they had grown old on the way](bug-135-late-cancels.md) | **open** |
| 136 | [Validators that are back from lost disks stop again if one peer falls silent](bug-136-second-height-in-doubt.md) | **open** |
| 137 | [A validator with a lost record counted as heard before its remote signer had shown its lock](bug-137-heard-before-its-signer.md) | fixed |
| 138 | [A client cancelled a stop that it did not know, when a replacement went stale](bug-138-client-cancels-an-unknown-stop.md) | fixed |
| 139 | [A `cancelByCloid` was told that its order had ended, and then ended it](bug-139-cancel-by-cloid-called-too-late.md) | fixed |
| 140 | [An expired replacement ended a stop that was on its way](bug-140-expired-replacement-ends-a-stop.md) | fixed |
| 141 | [Liars held up a lone survivor's ledger, one after another](bug-141-liars-hold-up-a-survivors-ledger.md) | fixed |
| 142 | [Replays of wide cancels counted as a backlog](bug-142-replays-as-a-backlog.md) | fixed |
| 143 | [Both exits of a bracket filled, if one taker met both](bug-143-both-exits-fill.md) | fixed |
| 144 | [An interrupted go-ahead was called "not taken", though it was](bug-144-interrupted-go-ahead.md) | fixed |
| 145 | [At the cap on open interest, anyone can hold the funding premium at 0](bug-145-premium-held-at-the-cap.md) | fixed |
| 146 | [After a short halt, a stop was sold to a stranger's far bid, or was ended](bug-146-stop-after-a-short-halt.md) | fixed |
| 147 | [A cancel that was received in a halt was kept back, and its quote was taken](bug-147-cancel-shelved-in-a-halt.md) | fixed |
| 148 | [History listed the fills of blocks that had been given up](bug-148-history-of-given-up-blocks.md) | fixed |
| 149 | [An observer that jumped threw away the cancels that it had received](bug-149-jump-drops-cancels.md) | fixed |
| 150 | [Damage that showed during a replay kept a validator from ever starting](bug-150-damage-during-a-replay.md) | fixed |
| 151 | [`status --home` answered for another node](bug-151-status-of-another-node.md) | fixed |
| 152 | [The guide's way back from an upgrade destroyed the old binary](bug-152-rollback-destroys-the-old-binary.md) | fixed |
| 153 | [A backup that failed destroyed the last one](bug-153-backup-destroys-the-last.md) | fixed |
| 154 | [A `cancelByCloid` was answered `success` before any block had taken it](bug-154-cancel-by-cloid-answered-too-soon.md) | fixed |
| 155 | [A `cancelByCloid` called an order closed that rested under a higher ID](bug-155-cancel-by-cloid-spares-a-later-id.md) | fixed |
| 156 | [`halyard order` exited with 1 after it had removed the trader's own order](bug-156-status-one-after-a-self-trade.md) | fixed |
| 157 | [A node that was a block behind refused for good what that block allowed](bug-157-stale-refusal.md) | fixed |
| 158 | [A repeat of a Hyperliquid request that took effect got a plain refusal](bug-158-repeat-refused.md) | fixed |
| 159 | [A receipt of a rehearsal was good against the real genesis](bug-159-receipt-of-a-rehearsal.md) | fixed |
| 160 | [A stranger's gifts kept a deposit's outcome unknown for good](bug-160-gifts-hide-a-deposit.md) | fixed |
| 161 | [An observer that was killed in its first start never started again](bug-161-observer-killed-in-its-first-start.md) | fixed |
| 162 | [Lowering `follow.strangers` dropped nobody](bug-162-strangers-stay.md) | fixed |
| 163 | [`halyard check` passed a home whose data was of another network](bug-163-check-passes-another-networks-data.md) | fixed |
| 164 | [`halyard reindex` as root left a validator that could not start](bug-164-reindex-as-root.md) | fixed |
| 165 | [A quorum stayed halted because a skipped round's vote was lost](bug-165-lost-vote-of-a-skipped-round.md) | fixed |
| 166 | [A wiped validator kept back the precommit that would decide its lost block again](bug-166-recorded-precommit-kept-back.md) | fixed |
| 167 | [The command called a stop armed that its block had dropped](bug-167-stop-called-armed.md) | fixed |
| 168 | [The screen signed by an old index after its tab was hidden](bug-168-old-index-after-a-hidden-tab.md) | fixed |
| 169 | [The screen showed no stop behind a hundred older orders](bug-169-stop-behind-a-hundred-orders.md) | fixed |
| 170 | [A cancel that was refused as too new acted when it was replayed](bug-170-refused-cancel-acts-later.md) | fixed |
| 171 | [A shed replacement ended a stop with a higher ID that was on its way](bug-171-shed-replacement-higher-id.md) | fixed |
| 172 | [The outcomes of given-up blocks were served as those of the new ones](bug-172-outcomes-of-given-up-blocks.md) | fixed |
| 173 | [`status --wait ready` ended before a replaced disk had its old outcomes](bug-173-ready-before-the-past-is-whole.md) | fixed |
| 174 | [A copy of a running validator's data was set aside as damaged](bug-174-copy-of-running-data.md) | fixed |
| 175 | [Blocks that only an observer had could not be restored](bug-175-observers-blocks.md) | fixed |
| 176 | [A late `modify` hid the order that filled from its cloid](bug-176-late-modify-hides-a-fill.md) | fixed |
| 177 | [A TWAP that its first block ended was called `running`](bug-177-ended-twap-called-running.md) | fixed |
| 178 | [`historicalOrders` was short, or empty, and left out orders that filled](bug-178-short-lists.md) | fixed |
| 179 | [A snapshot showed orders and TWAPs that then came again as events](bug-179-snapshot-repeats-events.md) | fixed |
| 180 | [An aggregated fill was shown with part of its size](bug-180-cut-aggregated-fill.md) | fixed |
| 181 | [One impossible oid had a whole batch called "already canceled"](bug-181-batch-called-already-canceled.md) | fixed |
| 182 | [`halyard fills` stopped short without saying so](bug-182-fills-stop-short.md) | fixed |
| 183 | [`--exit-slippage` was ignored on an order with no exits](bug-183-exit-slippage-ignored.md) | fixed |
| 184 | [An order that expires in an empty block is still shown](bug-184-expiry-in-an-empty-block.md) | fixed |
| 185 | [A cancel from a very slow clock did nothing](bug-185-cancel-from-a-slow-clock.md) | fixed |
| 186 | [A modification of an `oid` in the future was called a replay](bug-186-early-modification-called-a-replay.md) | fixed |
| 187 | [A stop that had fired was called `rejected`](bug-187-fired-stop-called-rejected.md) | fixed |
| 188 | [The command exited with 1 after a position's stop had removed the trader's own order](bug-188-status-one-after-an-exits-self-trade.md) | fixed |
| 189 | [A validator with an older `data/engine` never got the blocks between](bug-189-older-engine-leaves-a-hole.md) | fixed |
| 190 | [After an archive was restored, a new disk got none of the older blocks](bug-190-restore-discards-old-blocks.md) | fixed |
| 191 | [What a damaged log took from the outcomes' store was not fetched again](bug-191-damaged-outcomes-log.md) | fixed |
| 192 | [Fills whose transactions nobody has cannot be given to a new disk](bug-192-fills-without-transactions.md) | fixed |
| 193 | [A receipt's height could be past the outcome of what it received](bug-193-receipt-height-past-its-outcome.md) | fixed |
| 194 | [A cancel waited while the refusal in a large request was confirmed](bug-194-cancel-behind-a-large-refusal.md) | fixed |
| 195 | [A TWAP was refused for good by an old index](bug-195-twap-refused-by-an-old-index.md) | fixed |
| 196 | [The command exited with 1 after a TWAP had removed the trader's own order](bug-196-status-one-after-a-twaps-self-trade.md) | fixed |
| 197 | [A repeat by a forgotten API wallet was refused once that key had an account](bug-197-repeat-by-a-forgotten-wallet.md) | fixed |
| 198 | [A cancel that comes long before its order is received, and not kept](bug-198-early-cancel-is-not-kept.md) | fixed |
| 199 | [Funding counted both exits of a bracket, though only one can fill](bug-199-funding-counts-both-exits.md) | fixed |
| 200 | [The depth shows both exits of a bracket, though only one can fill](bug-200-depth-shows-both-exits.md) | fixed |
| 201 | [A cancel was refused as `replayed` if another waiting request had one of its IDs](bug-201-cancel-refused-for-a-shared-id.md) | fixed |
| 202 | [A repeat got a plain refusal if its first ID had placed no order](bug-202-repeat-looked-up-by-its-first-id.md) | fixed |
| 203 | [A modification under a used ID was told that it had changed nothing](bug-203-used-id-said-to-change-nothing.md) | fixed |
| 204 | [An order that a cancel had overtaken was called `replayed`](bug-204-overtaken-order-called-replayed.md) | fixed |
| 205 | [An order that had rested was called `rejected`](bug-205-crumb-called-rejected.md) | fixed |
| 206 | [A reduce-only order that had been cut was listed with a size that was never signed](bug-206-size-of-a-cut-order.md) | fixed |
| 207 | [A wallet's revocation that worked was reported as refused](bug-207-wallet-revocation-called-refused.md) | fixed |
| 208 | [Two wallet actions in one millisecond could share an ID, and one ticket never ended](bug-208-wallet-actions-share-an-id.md) | fixed |
| 209 | [`halyard faucet` exited with 1, and the money arrived](bug-209-faucet-status-one.md) | fixed |
| 210 | [Clocks that were ahead for a moment put every observer out of service](bug-210-postdated-votes.md) | fixed |
| 211 | [A disk that was full for a moment left a validator that never voted again](bug-211-mute-after-a-full-disk.md) | fixed |
| 212 | [The TypeScript client passed over a liquidation in a block that it did not mark lost](bug-212-forced-fill-passed-over.md) | fixed |
| 213 | [A modification that a noop had voided cancelled its old order later](bug-213-voided-modification-cancels-later.md) | fixed |
| 214 | [A revocation that was refused beyond the message rate acted when it was replayed](bug-214-refused-revocation-acts.md) | fixed |
| 215 | [The record that `enrol` makes was believed for any key](bug-215-record-believed-for-another-key.md) | fixed |
| 216 | [The screen's dialog could send a payment again while its outcome was unknown](bug-216-dialog-repeats-a-lost-payment.md) | fixed |
| 217 | [An observer forgot a received cancel if its other upstream was down just then](bug-217-observer-forgets-a-cancel.md) | fixed |
| 218 | [A node that started with its clock ahead dropped all its outcomes](bug-218-start-with-clock-ahead-drops-outcomes.md) | fixed |
| 219 | [An old `data/damaged-*` folder made a start delete `data/engine`](bug-219-old-damaged-folder-deletes-the-engine.md) | fixed |
| 220 | [On a chain over three hours old, a new disk did not list old finished orders](bug-220-new-disk-withholds-finished-orders.md) | fixed |
| 221 | [Fetched finished orders wait until unfilled ones of their age are pruned](bug-221-finished-orders-wait-for-pruning.md) | fixed |
| 222 | [Finished orders that few validators keep are lost when those replace their disks](bug-222-finished-orders-need-a-third.md) | fixed |
| 223 | [On hosts that are short of processors, the defences against liars kept a network slow](bug-223-starved-hosts-collapse.md) | fixed |
| 224 | [A repeat of a modification of a stop got a plain refusal, though its cancel had run](bug-224-repeat-of-a-modified-exit.md) | fixed |
| 225 | [Ccxt showed the cut of a reduce-only order as a fill](bug-225-cut-shown-as-a-fill.md) | fixed |
| 226 | [An observer lost the orders of an upstream that was cut off before it went down](bug-226-order-stranded-at-an-upstream.md) | fixed |
| 227 | [The thief's referee asked more for a stop than its account's share](bug-227-referee-asks-more-than-a-share.md) | fixed |
| 228 | [A noop of another nonce kept a late modification from cancelling](bug-228-another-noop-voids-a-late-modification.md) | fixed |
| 229 | [A new wallet's replacement was dropped with `block_full`, and cancelled its old order later](bug-229-dropped-replacement-cancels-later.md) | fixed |
| 230 | [A node refused so late in a halt that a new client could not connect](bug-230-late-refusal-in-a-halt.md) | fixed |
| 231 | [The guide's steps restored no archive on a disk that had none](bug-231-restore-on-a-new-disk.md) | fixed |
| 232 | [Outcomes that were written while the clock was behind were dropped early](bug-232-clock-behind-drops-outcomes.md) | fixed |
| 233 | [A validator's own threads could make its host count as starved](bug-233-flood-looks-like-starvation.md) | fixed |
| 234 | [An honest proposer was passed over for a careful cut that it took as a row ended](bug-234-careful-cut-after-a-row.md) | fixed |
| 235 | [The TypeScript client called a cancel refused that had worked](bug-235-bigint-id-in-a-cancel.md) | fixed |
| 236 | [`order --with-stop --wait` named a stop that had ended](bug-236-stop-named-after-its-end.md) | fixed |
| 237 | [A transfer to a subaccount of a mistyped address was not refused](bug-237-mistyped-owner-of-a-subaccount.md) | fixed |
| 238 | [`userRole` called a removed or expired API wallet an agent](bug-238-removed-wallet-called-an-agent.md) | fixed |
| 239 | [Restoring an archive took away the blocks that a validator had jumped over](bug-239-restore-takes-jumped-blocks.md) | fixed |
| 240 | [After an archive was restored, trading never resumed while one validator stayed down](bug-240-restored-books-wait-for-ever.md) | fixed |
| 241 | [An observer lost received orders if the upstream to which it sent them again refused once](bug-241-refused-resend-is-lost.md) | fixed |
| 242 | [An observer sent an account's envelopes again in random order](bug-242-resent-out-of-order.md) | fixed |
| 243 | [The guide restored a running validator's copy without its newest blocks](bug-243-copy-restored-without-its-newest-blocks.md) | fixed |
| 244 | [The guide's copy of a linked `data/` held only the link](bug-244-copy-holds-only-a-link.md) | fixed |
| 245 | [A rollback that was run again brought the bad binary back](bug-245-repeated-rollback-undoes-itself.md) | fixed |
| 246 | [After a restore from a running validator's copy, the book was reset though one validator held all of it](bug-246-copy-of-the-book-needs-transactions.md) | fixed |
| 247 | [The depth of a skipped block was never fetched if the block had no outcomes](bug-247-depth-of-a-quiet-block.md) | fixed |
| 248 | [A repeat of a request that had taken effect got a plain `rate_limited`](bug-248-repeat-refused-for-rate.md) | fixed |
| 249 | [After a save that failed in part, the Exits dialog worked from the old orders](bug-249-exits-dialog-stale.md) | fixed |
| 250 | [Cancelling on the screen hid a partial fill in Activity](bug-250-cancel-hid-a-fill.md) | fixed |
| 251 | [A transfer to a subaccount's subaccount lost the money](bug-251-subaccount-of-a-subaccount.md) | fixed |
| 252 | [After a crash loop in a halt, cancels were called received and then waited a block for each restart](bug-252-crash-loop-delays-cancels.md) | fixed |
| 253 | [A validator let an account's later envelopes overtake one that it held](bug-253-held-envelope-is-overtaken.md) | **open** |
| 254 | [An observer sent an order again without its cancel](bug-254-order-resent-without-its-cancel.md) | fixed |
| 255 | [An observer lost the orders of an upstream that was restarted at once](bug-255-quick-restart-of-an-upstream.md) | fixed |
| 256 | [On a starved host, dials piled up until none could finish](bug-256-dials-pile-up.md) | fixed |
| 257 | [A new order overtakes those that a quickly restarted upstream has lost](bug-257-order-overtakes-after-a-quick-restart.md) | fixed |
| 300 | [Two modifications by cloid in one block destroyed the quote](bug-300-two-modifications.md) | fixed |
| 301 | [A cancel of an order that the account never had said `success`](bug-301-cancel-of-nothing.md) | fixed |
| 302 | [An account that was over its rate could not close its position](bug-302-no-exit-over-the-rate.md) | fixed |
| 303 | [Batches cut the limit of open orders, and the error stated the whole limit](bug-303-batches-shrink-the-limit.md) | fixed |
| 304 | [A busy account could not look up an order by its cloid](bug-304-busy-account-lookup.md) | fixed |
| 305 | [A withdrawal that was signed on Hyperliquid's testnet moved real money](bug-305-testnet-signatures.md) | fixed |
| 306 | [An unknown key in a signed action was ignored](bug-306-unknown-keys.md) | fixed |
| 320 | [Under faults at the peak, rounds can fail one after another](bug-320-rounds-fail-in-a-row.md) | fixed |
| 330 | [A field left out of the genesis became 0](bug-330-genesis-field-left-out.md) | fixed |
| 331 | [Wrong assumptions about price venues and other signers](bug-331-prices-and-signers.md) | fixed |
| 270 | [Volumes restored from snapshots forked the chain](bug-270-rolled-back-volumes.md) | fixed |
| 332 | [Slips on the screen cost money](bug-332-slips-on-the-screen.md) | fixed |
| 271 | [One flipped bit in a log silently dropped synced writes](bug-271-flipped-bit-in-a-log.md) | fixed |
| 272 | [A full disk deadlocked a validator, or left it unable to prune](bug-272-full-disk.md) | fixed |
| 280 | [One restart made an observer refuse order history](bug-280-observer-refuses-order-history.md) | fixed |
| 281 | [A restored archive's older records were served unchecked](bug-281-restored-records-unchecked.md) | fixed |
| 282 | [An account's profit differed at a node that had been away](bug-282-profit-differs-by-node.md) | fixed |
| 315 | [A book with nothing in it was held on to for 20 s](bug-315-blank-book-waits.md) | fixed |
| 316 | [A proposer spun, and leaked goroutines](bug-316-proposer-spins.md) | fixed |
| 380 | [Forged decrees cost their sender nothing](bug-380-forged-decrees-were-free.md) | fixed |
| 400 | [An upgraded observer never got the finished orders that it had missed](bug-400-observer-gap-of-protocol-1.md) | fixed |
| 401 | [An upgraded signer said that its machine had restarted](bug-401-signer-blames-a-reboot.md) | fixed |
| 410 | [A validator waited 20 s for a checkpoint whose donors had all gone](bug-410-download-from-vanished-donors.md) | fixed |
| 445 | [A gap that bankrupts tens of thousands stops trading for over 15 s on small hosts](bug-445-mass-bankruptcy-stops-trading.md) | fixed |
| 485 | [A sweep could delete a volume of outcomes that was still in use](bug-485-sweep-misses-a-moving-reference.md) | fixed |
| 500-503 | [Four ways to disarm, stall or flood the bridge](attempt-on-the-bridge.md#found-and-fixed) | fixed |
| 504 | [Withdrawals cost a trader nothing, and custodians gas](bug-504-free-withdrawals.md) | fixed |
| 505, 506 | [A damaged copy overwrote a volume in the store, and an unsynced file counted as stored](volumes.md#options-for-the-archive) | fixed |
| 515 | [An amendment let an order rest that no voter would let fill](market-makers-actions.md#what-went-wrong) | fixed |
| 585 | [Kills while a replay waited for peers set a sound log aside](changing-seats.md#what-went-wrong) | fixed |
| 586, 587 | [At a change of seats, a connection was left unread, and a leaver kept its traders](changing-seats.md#what-went-wrong) | fixed |
| 630, 631 | [Adopting a stop that had fired armed it again, and the treasury had a false statement](checking-desks.md#what-went-wrong) | fixed |
| 632 | [Voters held a certificate against the founders, whoever sat](bug-632-certificates-of-the-founders.md) | fixed |
| 633 | [After a short stall, a TWAP's slice took quotes whose cancels were waiting](bug-633-slices-passed-cancels.md) | fixed |
| 680 | [A validator on an old disk waited for a retired seat](bug-680-waiting-for-a-retired-seat.md) | fixed |
| 681 | [A proposer panics if its early cut has a lane that gossip lacks](bug-681-early-cut-with-a-new-lane.md) | fixed |
| 682 | [Retired keys can insert a detour among a client's handovers](bug-682-a-forged-detour.md) | fixed |
| 730 | [A peer could swap a handover in a node's file](bug-730-a-swapped-handover.md) | fixed |
| 731 | [A client could forget a retirement that it had seen](bug-731-a-forgotten-retirement.md) | fixed |
| 732 | [Old charters passed for the present](bug-732-charters-of-the-retired.md) | fixed |
| 733 | [Retired keys could vouch for an observer's book](bug-733-a-book-on-retired-keys.md) | fixed |
| 734 | [Retired keys could give a validator a false book](bug-734-a-validators-book-on-retired-keys.md) | fixed |
| 700 | [After dozens of restarts of most validators, their lanes drain slowly](bug-700-many-restarts-drain-slowly.md) | fixed |
| 740 | [A niced validator on a shared host never saw its cores as full](bug-740-niced-validator.md) | fixed |
| 741 | [A cut that waits for laggards makes a slow block count as a halt](bug-741-a-lagging-cut-prolongs-a-halt.md) | fixed |
| 742 | [Among laggards on slow hosts, liars that stop voting can hold up fills for 15 s](bug-742-liars-that-stop-voting.md) | **open** |
| 750 | [A validator that reconnects and then jumps loses cancels that it has just received](bug-750-a-state-sync-drops-received-cancels.md) | fixed |
| 751 | [When one disk of four survives, the first block can take over 10 s](bug-751-slow-start-after-one-survives.md) | fixed |
| 735 | [Old blocks and finished orders were lost though an observer or a folder had them](rescuing-the-past.md) | fixed |
| 800 | [Founders that lost their disks signed a second chain](bug-800-founders-begin-a-second-chain.md) | fixed |
| 801 | [Founders that went back to before a decree reverted fills](bug-801-restored-founders-go-on.md) | fixed |
| 802 | [A snapshot from before a move was trusted, and the chain forked](bug-802-snapshot-from-before-a-move.md) | fixed |
| 803 | [`upgrade agree` vouched for a restored volume, and the chain forked](bug-803-agree-vouches.md) | fixed |
| 804 | [Two signers ran on one folder, and the key signed twice](bug-804-two-signers-on-one-folder.md) | fixed |
| 805 | [A hole in a cold store kept a node from every older block](bug-805-a-hole-in-a-cold-store.md) | fixed |
| 806 | [A restart ended the warning that finished orders are missing](bug-806-a-restart-ends-the-warning.md) | fixed |
| 807 | [A node said that it was whole before its history was](bug-807-ready-before-its-history.md) | fixed |
| 808 | [A restore from a copy of a running validator drops every resting order](bug-808-a-torn-copy-drops-the-book.md) | **open** |
| 809 | [A torn copy's newest blocks were given up in silence](bug-809-a-torn-copys-newest-blocks.md) | fixed |
| 810 | [A second contract keeps deposits and credits none](bug-810-second-contract-swallows-deposits.md) | fixed |
| 811 | [A low deposit base debits withdrawals and never pays them](bug-811-low-deposit-base.md) | fixed |
| 812 | [The screen withdraws to the trader's own trading key](bug-812-withdrawal-to-a-trading-key.md) | fixed |
| 813 | [After the wallet changes account, Deposit charges one and credits the other](bug-813-deposit-from-another-account.md) | fixed |
| 814 | ["$500" in Size buys 500 coins](bug-814-dollars-read-as-coins.md) | fixed |
| 815 | [The program replaces its operator's lock](bug-815-program-replaces-a-lock.md) | fixed |
| 816 | [A program that restarts while finality stalls guards nothing](bug-816-restart-while-finality-stalls.md) | fixed |
| 817 | [The guard keeps a dead connection](bug-817-dead-connection-to-the-evm-node.md) | fixed |
| 818 | [One stale answer restarts the guard's clock](bug-818-stale-answer-restarts-the-guard.md) | fixed |
| 819 | [A price source keeps a dead connection](bug-819-dead-connection-to-a-price-source.md) | fixed |
| 820 | [A few refused sends stop a program's payments](bug-820-refused-sends-raise-the-fee.md) | fixed |
| 821 | [A transaction that the endpoint refused counts as sent](bug-821-refused-send-counts-as-sent.md) | fixed |
| 822 | [In a long queue the newest withdrawals are paid, and the oldest starve](bug-822-newest-payments-starve-the-oldest.md) | fixed |
| 823 | [A recipient that the token blocks holds up others](bug-823-blocked-payee-holds-up-others.md) | fixed |
| 824 | [After a void, paid withdrawals count as owed](bug-824-void-counts-paid-as-owed.md) | fixed |
| 825 | [With USDT, an interrupted deposit blocks every larger one](bug-825-allowance-blocks-deposits.md) | fixed |
| 826 | [The screen hides a paid deposit, waits for ever for one that was sped up, and shows an old one as new](bug-826-screen-loses-a-deposit.md) | fixed |
| 827 | [Edit moves an entry past its own stop](bug-827-edit-passes-its-own-stop.md) | fixed |
| 828 | [A deposit to an API wallet that was never used is credited to it](bug-828-deposit-to-an-unused-api-wallet.md) | **open** |
| 829 | [A transfer to the treasury's address opens an account that nobody can spend](bug-829-treasury-address.md) | fixed |
| 830 | [Two moves in one block fill more than the order had left](bug-830-second-move.md) | fixed |
| 831 | [An order fills after its committed cancel, across a reset](bug-831-cancel-across-a-reset.md) | fixed |
| 832 | [A stop fires on a new market's guessed price](bug-832-stop-on-a-guess.md) | fixed |
| 833 | [A large settlement liquidates and charges the holders that it has yet to reach](bug-833-settlement-liquidates.md) | fixed |
| 834 | [A shrink is `done`, and its order fills at its full size](bug-834-shrink-called-done.md) | fixed |
| 835 | [Two payments are both `done`, and one is made](bug-835-two-payments-one-envelope.md) | fixed |
| 836 | [A healthy validator holds a received cancel until a later taker has filled the quote](bug-836-held-cancel.md) | fixed |
| 837 | [A validator whose lane is cut off calls cancels received](bug-837-received-while-cut-off.md) | fixed |
| 838 | [A validator listed trades that are in no block](bug-838-trades-in-no-block.md) | fixed |
| 839 | [Decreeing the present margins does not withdraw a rise](bug-839-rise-not-withdrawn.md) | fixed |
| 840 | [Funding and ledger lists with no start give the oldest 2,000](bug-840-lists-give-the-oldest.md) | fixed |
| 841 | [A stop of the whole position that has traded shows nothing filled](bug-841-stop-shows-nothing-filled.md) | fixed |
| 842 | [With its cold store down, a node fetched and gave no receipts](bug-842-no-receipts-while-the-store-is-down.md) | fixed |
| 843 | [Past 16,384 orders, an account's feeds freeze on a stale position](bug-843-frozen-account-feeds.md) | fixed |
| 844 | [A validator that is a block behind denies a listed market for good](bug-844-market-denied.md) | fixed |
| 845 | [The command exits with 1 after it removed an order, and with 0 for an order that was never placed](bug-845-exit-statuses-of-order.md) | fixed |
| 846 | [`config.toml` is misread if a key comes again in another letter case](bug-846-key-in-another-case.md) | fixed |
| 847 | [`halyard check` passed a home that cannot start](bug-847-check-passes-a-home-that-cannot-start.md) | fixed |
| 848 | [`history --to DAY` leaves out that day](bug-848-history-leaves-out-the-last-day.md) | fixed |
| 849 | [`userFillsByTime` ignores `reversed`](bug-849-reversed-is-ignored.md) | fixed |
| 850 | [A settlement is called a liquidation](bug-850-settlement-called-a-liquidation.md) | fixed |
| 851 | [A settled market still shows depth](bug-851-settled-depth.md) | fixed |
| 852 | [The screen shows a shrunk order as filled at its old size, and gives false reasons and estimates](bug-852-false-words-on-the-screen.md) | fixed |
| 853 | [On Hyperliquid's socket a fill can come before its order](bug-853-fill-before-its-order.md) | fixed |
| 854 | [A received cancel is lost if its validator is killed at once](bug-854-received-cancel-dies-with-its-validator.md) | fixed |
| 860 | [Once the other founders had left, a wiped validator or a newcomer never caught up](bug-860-no-founder-left-to-ask.md) | fixed |
| 861 | [The chain stayed halted if only a newcomer had the blocks](bug-861-only-a-newcomer-has-the-blocks.md) | fixed |
| 862 | [After a short fault, Hyperliquid's stock clients never hear another fill](bug-862-deaf-after-a-fault.md) | fixed |
| 863 | [Sessions that resume after a short gap never catch up](bug-863-resumed-sessions-never-catch-up.md) | fixed |
| 864 | [One misconfigured bot stops another trader's cancels](bug-864-one-bot-shuts-out-cancels.md) | fixed |
| 865 | [A slow cold store stops recent answers, and `halyard cancel`](bug-865-a-slow-store-stalls-recent-answers.md) | fixed |
| 866 | [One large block stops a client on a slow link for good](bug-866-large-block-stops-a-slow-link.md) | fixed |
| 867 | [One market order closes half of the sockets that keep pace](bug-867-one-sweep-closes-sockets.md) | fixed |
| 868 | [A node could not start with an empty `data/archive`, or with damage in a store that is a mount](bug-868-stores-that-are-mounts.md) | fixed |
| 869 | [One wrong bit in a volume kept a validator down](bug-869-one-bit-passes-for-a-later-release.md) | fixed |
| 870 | [A reindex that failed emptied the history, and it failed on relative paths](bug-870-a-failed-reindex-empties-the-history.md) | fixed |
| 871 | [With blocks of 20 ms or less, a wiped validator never got a book](bug-871-no-book-at-the-fastest-blocks.md) | fixed |
| 872 | [A candle feed is accepted and then silent](bug-872-silent-candle-feed.md) | fixed |
| 873 | [A revoked trading key keeps its owner from quoting for an hour](bug-873-pause-outlives-its-key.md) | fixed |
| 874 | [A market order in a decreed market panics](bug-874-market-order-in-decreed-market-panics.md) | fixed |
| 875 | [A height from a query, passed to a stream, ends the bot's process](bug-875-bigint-height-ends-the-process.md) | fixed |
| 876 | [A withdrawal of "all" is refused while money is withdrawable](bug-876-withdraw-all.md) | fixed |
| 877 | [A bucket with Object Lock took no volume](bug-877-object-lock.md) | fixed |
| 878 | [A TLS file with a byte order mark is refused, with a false reason](bug-878-tls-byte-order-mark.md) | fixed |
| 879 | [A parallel make installs the screen's packages twice at once](bug-879-parallel-make-races.md) | fixed |
| 880 | [After a power cut, a sound database is taken for damaged](bug-880-power-cut-taken-for-damage.md) | fixed |
| 901 | [Finished orders were lost when one disk survived](bug-901-finished-orders-come-last.md) | fixed |
| 902 | [A wiped validator voted before it had the past](bug-902-vote-before-the-past.md) | fixed |
| 903 | [A cold store alone gave nothing back](bug-903-a-cold-store-alone.md) | fixed |
| 904 | [A rollback of every validator reverted fills that an observer held](bug-904-rollback-of-all.md) | fixed |
| 906 | [With a small `keep_blocks`, the book was dropped though one disk had it](bug-906-small-keep-blocks-drops-the-book.md) | fixed |
| 907 | [A receipt of protocol 1 could become impossible to prove](bug-907-receipts-of-protocol-1.md) | fixed |
| 908 | [Candles vanished when pruning validators got new disks in turn](bug-908-replaced-disks-lose-candles.md) | fixed |
| 909 | [After a short split, a taker passes a cancel that a cut-off validator received](bug-909-short-split.md) | fixed |
| 912 | [A lying proposer can leave out a received cancel on which no witness insists](bug-912-cancels-that-no-witness-insists-on.md) | fixed |
| 916 | [A copy's old blocks could be believed on their commits alone](bug-916-a-copys-past-on-commits-alone.md) | **open** |
| 917 | [The bridge's guard can fail to lock](bug-917-guard-fails-to-lock.md) | fixed |
| 918 | [Honest custodians lock the bridge for no cause](bug-918-locks-without-cause.md) | fixed |
| 919 | [A stranger can hold up the bridge](bug-919-stranger-holds-up-the-bridge.md) | **open** |
| 923 | [Liars or funded accounts can make blocks cancel-only](bug-923-forced-cancel-only.md) | **open** |
| 924 | [A stranger can get in a trader's way for $10](bug-924-cheap-ways-to-block.md) | **open** |
| 925 | [With f down and over a third lagging, nothing fills](bug-925-laggards-stop-fills.md) | fixed |
| 928 | [The first height of a large fault can take seconds](bug-928-first-height-of-a-fault.md) | **open** |
| 933 | [While over a third lag, a liar's lane can have them refuse honest cuts](bug-933-liars-lane-among-laggards.md) | **open** |
| 934 | [Liars with turns in a row stop fills for 5 to 15 s](bug-934-liars-in-a-row.md) | **open** |
| 936 | [Nobody trades while a very large bankruptcy is planned](bug-936-planning-stops-trading.md) | **open** |
| 937 | [Many restarts in one halt stop fills for 15 to 20 s](bug-937-one-incarnation-a-block.md) | **open** |
| 940 | [A TWAP's slices wait while other orders trade](bug-940-slices-wait.md) | **open** |
| 952 | [A crash that fills the matcher makes longer blocks](bug-952-longer-blocks-in-a-crash.md) | **open** |
| 1000 | [A fast clock or a trailing EVM node turns the check of backing off](bug-1000-old-block-turns-backing-off.md) | fixed |
| 1001 | [A credit that is older than the validators' history is never found](bug-1001-credits-older-than-history.md) | fixed |
| 1002 | [After a fast clock is put right, an old cancel of all is signed again over later orders](bug-1002-cancel-all-signed-over-later-order.md) | fixed |
| 1003 | [One lying validator makes an honest custodian lock the bridge](bug-1003-one-liar-makes-the-bridge-lock.md) | fixed |
| 1004 | [A client never leaves a liar that blames the request](bug-1004-liar-that-blames-is-never-left.md) | fixed |
| 1005 | [One update with a false height freezes an account's feed](bug-1005-false-height-freezes-a-feed.md) | fixed |
| 1006 | [A bridge's command exits with 1 although its transaction is mined](bug-1006-mined-transaction-exits-1.md) | fixed |
| 1007 | [At Ctrl-C the example desk keeps its quotes alive for 10 s, and exits without cancelling them](bug-1007-desk-leaves-its-quotes.md) | fixed |
| 1008 | [A replacement that is lost and then overtaken leaves the old order open](bug-1008-lost-replacement-leaves-old-order.md) | fixed |
| 1009 | [An observer keeps parents that have retired, and passes on no order or cancel](bug-1009-an-observer-keeps-retired-parents.md) | fixed |
| 1010 | [One intact validator that missed a handover lets the rest of its set sign a second chain](bug-1010-witness-missed-the-handover.md) | fixed |
| 1011 | [A rollback of every validator to young snapshots reverts fills](bug-1011-young-snapshots-of-all.md) | fixed |
| 1012 | [The last copy of the book is refused if it needs a leaver's signature](bug-1012-last-copy-that-a-leaver-signed.md) | **open** |
| 1020 | [The chain took over 10 s to resume from one surviving disk](bug-1020-a-slow-return-from-one-survivor.md) | fixed |
| 1030 | [The bridge's commands believe a block that is not final](bug-1030-commands-believe-blocks-that-are-not-final.md) | fixed |
| 1040 | [A stop that is replaced every few seconds never gets past its hold](bug-1040-hold-begins-again.md) | fixed |
| 1041 | [An order that is shrunk to below the minimum on its way is dropped, and not cancelled](bug-1041-shrink-below-minimum.md) | fixed |
| 1042 | [The gate refuses a stop for margin](bug-1042-gate-tests-a-stop.md) | fixed |
| 1043 | [Trades that tiers make free earn volume](bug-1043-free-volume.md) | fixed |
| 1044 | [A cancel that was refused acts once its market is listed](bug-1044-refused-cancel-acts.md) | fixed |
| 1045 | [A change of seats can leave too few to sign any decree](bug-1045-seats-end-decrees.md) | fixed |
| 1050 | [An envelope whose placements were shed is called replayed when it comes again](bug-1050-shed-envelope-called-replayed.md) | fixed |
| 1060 | [In empty blocks, nodes serve the old charter's terms](bug-1060-old-terms-in-empty-blocks.md) | fixed |
| 1061 | [`GetOrder` gives an open order as of a later block than its `height`](bug-1061-get-order-mixes-heights.md) | fixed |
| 1062 | [`GetOrder` denies an order that a block has cancelled](bug-1062-cancelled-order-denied.md) | fixed |
| 1063 | [An observer never follows a parent again once that has a new key](bug-1063-a-parent-with-a-new-key.md) | fixed |
| 1064 | [After a restore, validators withheld old blocks that they had, and those were lost](bug-1064-blocks-withheld-after-a-restore.md) | fixed |
| 1065 | [`prices check` knows nothing of decrees](bug-1065-prices-check-ignores-decrees.md) | fixed |
| 1066 | [A decree pays an address with a wrong checksum](bug-1066-payout-checksum.md) | fixed |
| 1067 | [`decree show` calls a decree sendable that validators refuse](bug-1067-unsendable-decree.md) | fixed |
| 1068 | [`decree draft` drops or misapplies repeated flags](bug-1068-repeated-flags.md) | fixed |
| 1069 | [A new observer cannot start while its upstream's cold store fails](bug-1069-an-observer-waits-for-a-failing-store.md) | fixed |
| 1070 | [`--wait spare` passed though a pending charter needed the validator](bug-1070-spare-ignores-a-pending-charter.md) | fixed |
| 1071 | [An observer with one parent waited for its vacant place](bug-1071-a-vacant-place-is-waited-for.md) | fixed |
| 1072 | [The restore of a whole copy emptied `data/` and restored nothing, if a store was a mount](bug-1072-no-restore-beside-a-mount.md) | fixed |
| 1073 | [An observer that prunes refuses `userFills` to new accounts](bug-1073-a-pruning-observer-refuses-fills.md) | fixed |
| 1074 | [A client whose clock is slow gives up a cancel in a short cut-off](bug-1074-slow-clock-gives-up-a-cancel.md) | fixed |
| 1075 | [A node that is behind tells queries and streams that a decreed market does not exist](bug-1075-a-node-behind-denies-a-market.md) | fixed |
| 1076 | [After a settlement, repeats of orders that filled are refused with `unknown_market`](bug-1076-a-repeat-after-a-settlement.md) | fixed |
| 1090 | [Two equal requests to a wallet in one millisecond are one action](bug-1090-two-wallet-requests-one-envelope.md) | fixed |
| 1091 | [A busy account cannot export a statement over a slow link](bug-1091-statement-fails-on-a-slow-link.md) | fixed |
| 1092 | [`shrink` can read a size in another market's lots](bug-1092-shrink-reads-only-the-first-page.md) | fixed |
| 1110 | [A reset under protocol 2 splits the root when protocol 3 begins](bug-1110-reset-splits-the-root-at-protocol-3.md) | fixed |
| 1111 | [An order fills after its cancel if protocol 3's first block is a reset](bug-1111-reset-as-protocol-3-begins.md) | fixed |
| 1112 | [One candle feed keeps a bot from hearing of its fills](bug-1112-candle-costs-order-updates.md) | fixed |
| 1113 | [A stock client stays deaf in a decreed market after its node has caught up](bug-1113-deaf-in-a-decreed-market.md) | fixed |
| 1114 | [A shrink in the block of an entry's replacement ends the bracket](bug-1114-shrink-ends-a-bracket.md) | fixed |
| 1115 | [One refused feed keeps a ccxt bot from hearing of its orders](bug-1115-refused-feed-costs-the-others.md) | fixed |
| 1131 | [Blocks with a handover cannot be given up](bug-1131-given-up-seats-come-back.md) | fixed |
| 1132 | [A backup made during a notice seats validators that the restored chain never decreed](bug-1132-backup-with-a-pending-decree.md) | fixed |
| 1133 | [An upgrade after going back is taken for a snapshot](bug-1133-second-upgrade.md) | fixed |
| 1134 | [A backup from before blocks were given up stops the validator that is restored from it](bug-1134-backup-with-given-up-seats.md) | fixed |
| 1135 | [A restarted observer with seeds showed its commit to nobody, and the chain forked beside it](bug-1135-seeded-observer-shows-no-commit.md) | fixed |
| 1136 | [A retiring validator's go-ahead resumes the chain for only one block](bug-1136-leavers-go-ahead.md) | fixed |
| 1141 | [A restart just before a payment is due locks the bridge](bug-1141-restart-locks-the-bridge.md) | fixed |
| 1142 | [Two commands both report one deposit as theirs](bug-1142-two-commands-one-deposit.md) | fixed |
| 1143 | [An EVM node that is a minute behind locks the bridge](bug-1143-trailing-node-locks-the-bridge.md) | fixed |
| 1144 | [A contract deployed with too high a --paid never pays some withdrawals](bug-1144-paid-too-high.md) | fixed |
| 1145 | [A command believes a revert that is not final](bug-1145-revert-believed-too-soon.md) | fixed |
| 1146 | [The command withdraws to the trader's own trading key, across a subaccount](bug-1146-withdrawal-to-a-key-across-a-subaccount.md) | fixed |
| 1147 | [The screen withdraws to the address of the trader's own subaccount](bug-1147-screen-pays-a-subaccount.md) | fixed |
| 1151 | [A pruning observer that was killed, and was down for long, set its history aside](bug-1151-killed-observer-drops-its-history.md) | fixed |
| 1152 | [After an outage, a pruning node answers `userFills` with an empty list](bug-1152-a-gap-empties-lists.md) | fixed |
| 1153 | [What a mounted store has set aside breaks the manual's copy and restore](bug-1153-set-aside-data-breaks-copies.md) | fixed |
| 1154 | [A new disk could not get candles that all its peers had](bug-1154-borrowed-candles-are-not-lent.md) | fixed |
| 1155 | [Going back to 0.2.0 counted borrowed candles twice](bug-1155-going-back-doubles-candles.md) | fixed |
| 1161 | [A replacement that is refused and then overtaken leaves both quotes open](bug-1161-refused-replacement-leaves-two-quotes.md) | fixed |
| 1162 | [A cancel of all is done, and an order that was sent before it rests](bug-1162-renumbered-cancel-misses-an-order.md) | fixed |
| 1163 | [A halt of a few seconds leaves a bot with two stops, and both fire](bug-1163-short-halt-doubles-a-stop.md) | fixed |
| 1164 | [F+1 validators whose links for orders are cut call a cancel received, while the rest trade past it](bug-1164-a-third-assures-a-cancel.md) | fixed |
| 1200 | [An observer beyond a handover did not stop founders that had gone back](bug-1200-observer-beyond-a-handover.md) | fixed |
| 1201 | [A go-ahead reverted blocks that an archive's copy or the cold store held](bug-1201-go-ahead-beside-later-blocks.md) | fixed |
| 1202 | [A validator from a snapshot with memory ignored an observer that held its own later signature](bug-1202-snapshot-with-memory-ignores-observers.md) | fixed |
| 1203 | [A newcomer fetched no proof of the seats, and gave no status while it waited](bug-1203-newcomer-has-no-proof-and-no-status.md) | fixed |
| 1204 | [After state sync, blocks with a change of seats could not be given up](bug-1204-state-sync-buries-given-up-seats.md) | fixed |
| 1205 | [Liars and laggards pass for witnesses, and the chain forks](bug-1205-liars-pass-for-witnesses.md) | fixed |
| 1206 | [With the documented key for a bucket, every go-ahead was refused](bug-1206-bucket-key-refuses-go-aheads.md) | fixed |
| 1207 | [A validator at block 218 refused a go-ahead because its store had block 144](bug-1207-store-doubt-outlasts-catching-up.md) | fixed |
| 1215 | [An observer that prunes got no old candles](bug-1215-observers-get-no-old-candles.md) | fixed |
| 1216 | [A kill left a gap in the history of a node that keeps few blocks](bug-1216-a-gap-after-a-kill.md) | fixed |
| 1217 | [A node said `Whole past: yes` though its cold store had lost a file](bug-1217-whole-past-with-a-lost-file.md) | fixed |
| 1218 | [A check for a replay could wait for a slow cold store in an ordinary turn](bug-1218-a-replay-check-waits-for-the-store.md) | fixed |
| 1219 | [Finished orders that a node had got back stayed `missed`](bug-1219-finished-orders-stay-missed.md) | fixed |
| 1220 | [After the archive's disk filled, lowering `keep_blocks` pruned nothing](bug-1220-a-full-archive-is-not-pruned.md) | fixed |
| 1221 | [On a full disk, lowering `history.keep` freed none of the history's volumes](bug-1221-history-volumes-on-a-full-disk.md) | fixed |
| 1222 | [After a rescue, candles under an hour left out trades and named no gap](bug-1222-minutes-after-a-loan-of-hours.md) | fixed |
| 1223 | [A new observer that prunes refused `userFills` to new accounts again](bug-1223-a-new-observer-refuses-fills-again.md) | fixed |
| 1224 | [A validator that was slow to vouch dropped the next question](bug-1224-a-slow-voucher-drops-a-question.md) | fixed |
| 1230 | [A program that starts late pays a thief before it locks](bug-1230-program-claims-unbacked-money.md) | fixed |
| 1231 | [A brief pause of the token returns withdrawals that wait for the cap](bug-1231-pause-returns-waiting-withdrawals.md) | fixed |
| 1232 | [A program locks if it starts just before a payment is due and its first validators hang](bug-1232-hanging-validators-cause-a-lock.md) | fixed |
| 1233 | [`order send --decree` takes an order for done after a lock](bug-1233-order-taken-for-done-after-a-lock.md) | fixed |
| 1234 | [`bridge deploy` names a contract that is not final](bug-1234-deploy-is-not-final.md) | fixed |
| 1235 | [A deposit that a forged batch passes over is lost if no program sees that](bug-1235-deposit-passed-over-unseen.md) | fixed |
| 1236 | [A restarted program never gets through a long queue if calls fail](bug-1236-long-queue-is-never-read.md) | fixed |
| 1237 | [The screen waits for ever if the wallet cancels the approval](bug-1237-screen-waits-for-a-cancelled-approval.md) | fixed |
| 1238 | [The SDKs withdraw to the owner's own keys, and every client to another subaccount's](bug-1238-sdks-withdraw-to-a-trading-key.md) | fixed |
| 1239 | [A streamed price source that sends only old times is never dialled again](bug-1239-frozen-stream-is-kept.md) | fixed |
| 1240 | [A decreed market whose symbol is taken leaves other decreed markets unpriced](bug-1240-decreed-market-takes-a-symbol.md) | fixed |
| 1241 | [Free credits to the refund account hide a theft](bug-1241-refund-credits-hide-a-theft.md) | fixed |
| 1242 | [Liars win two polls in a row, and a program that started late pays an unbacked withdrawal](bug-1242-liars-win-two-polls.md) | fixed |
| 1243 | [A restart shortly before a large batch is due locks the bridge](bug-1243-restart-before-a-full-batch-locks.md) | fixed |
| 1244 | [With a fee on withdrawals, the steps to a new contract left it short](bug-1244-move-leaves-out-the-fee.md) | fixed |
| 1245 | [An owner of many subaccounts timed out on a withdrawal](bug-1245-many-subaccounts-cannot-withdraw.md) | fixed |
| 1246 | [One liar hides a passed-over deposit from the check of settled deposits](bug-1246-one-liar-hides-a-passed-over-deposit.md) | fixed |
| 1250 | [A laggard that relays a lane has timely witnesses refuse honest cuts](bug-1250-laggards-as-relays.md) | fixed |
| 1251 | [Fills stop for 18 s if f crash just as a third get their orders again](bug-1251-crash-as-a-cut-off-ends.md) | **open** |
| 1265 | [In a settlement's first empty blocks, the market still shows orders](bug-1265-depth-in-a-settlements-empty-blocks.md) | fixed |
| 1280 | [A stock client forgets a feed that was refused for a gap](bug-1280-stock-client-forgets-a-refused-feed.md) | fixed |
| 1281 | [After a reconnection, a bot with many feeds loses the last of them](bug-1281-a-round-trip-for-each-subscription.md) | fixed |
| 1282 | [An observer keeps its place at a parent that it has left](bug-1282-left-link-keeps-its-place.md) | fixed |
| 1283 | [A node that is behind says that the validators have never changed](bug-1283-stale-list-of-handovers.md) | fixed |
| 1290 | [An order that filled in full is replaced, and the trader buys twice](bug-1290-replacement-of-an-unseen-order.md) | fixed |
| 1291 | [A moved entry loses its stop, and opens an unguarded position](bug-1291-moved-entry-loses-its-stop.md) | fixed |
| 1292 | [An outage of over 30 s leaves a trailing stop doubled](bug-1292-long-outage-doubles-a-stop.md) | fixed |
| 1293 | [The command reports success for an order of another account](bug-1293-cancel-in-the-wrong-account.md) | fixed |
| 1294 | [A cancel of all that is signed after the clock was put back misses the client's own orders](bug-1294-cancel-of-all-after-a-clock-step.md) | fixed |
| 1295 | [After an outage of 8 s, a busy TypeScript client drowns in its own retries](bug-1295-client-drowns-in-its-retries.md) | fixed |
| 1296 | [The TypeScript client sends a switch's deadline in milliseconds, which guards nothing](bug-1296-deadline-in-milliseconds.md) | fixed |
| 1297 | [Calls with a deadline under 2 s never leave a silent validator](bug-1297-short-deadlines-keep-a-silent-validator.md) | fixed |
| 1305 | [A reduce-only or triggered replacement was called received on one process's word](bug-1305-replacement-of-a-guard-not-assured.md) | fixed |
| 1306 | [`placements_shed` called a cancel received that no block would carry out](bug-1306-shed-replacement-of-a-guard.md) | fixed |
| 1307 | [An overload fired the dead-man switch of a bot that kept renewing it](bug-1307-overload-fires-a-renewed-switch.md) | fixed |
| 1308 | [A restart of all validators kept a quote and lost its received cancel](bug-1308-restart-of-all-loses-a-cancel.md) | fixed |
| 1309 | [A received cancel was passed over in the block that ended its key](bug-1309-cancel-of-a-key-that-ends.md) | fixed |
| 1310 | [A received cancel is passed over if its key's revocation commits a block ahead of it](bug-1310-revocation-overtakes-a-cancel.md) | fixed |
| 1311 | [The setting of a switch or a protection was called received when no block would heed it](bug-1311-void-setting-called-received.md) | fixed |
| 1312 | [A cancel that a block took too soon to act counted as committed](bug-1312-cancel-committed-too-soon.md) | fixed |
| 1400 | [A lab run failed if a lie found no chance](bug-1400-lies-left-to-chance.md) | fixed |
| 1410 | [The storm never ran its rule that healthy nodes call cancels received](bug-1410-a-rule-that-never-ran.md) | fixed |
| 1430 | [One damaged or unfinished file hid a whole cold store from a go-ahead](bug-1430-go-ahead-beside-an-unreadable-file.md) | fixed |
| 1431 | [A go-ahead was taken beside a copy or a store that had told nothing](bug-1431-go-ahead-where-it-cannot-tell.md) | fixed |
| 1440 | [Trading reopened before the saved cancels of an absent validator had been carried](bug-1440-trading-reopens-before-saved-cancels.md) | fixed |
| 1441 | [The replacement of a guard was called received, and a halt left the old order to fill](bug-1441-late-replacement-of-a-guard.md) | fixed |
| 1442 | [A received cancel was ignored, since its key expired during a restart of all](bug-1442-key-expires-in-a-halt.md) | fixed |
| 1443 | [A slow block traded on reports up to 5 s old, which narrowed P52](bug-1443-slow-blocks-on-older-reports.md) | fixed |
| 1450 | [One wrong bit took a pruning node's old candles, and it said `Whole past: yes`](bug-1450-damage-takes-old-candles.md) | fixed |
| 1451 | [A node said `Whole past: yes` though a file of its cold store was cut short](bug-1451-whole-past-with-a-cut-file.md) | fixed |
| 1452 | [A pruning node cut its lists at one gap, and refused them for good at another](bug-1452-lists-cut-at-a-gap.md) | fixed |
| 1460 | [A socket that follows only its fills, at a node with a gap, misses most of them](bug-1460-gapped-feed-loses-most-fills.md) | fixed |
| 1461 | [A withdrawal holds back the cancel that is sent with it](bug-1461-withdrawal-holds-back-a-cancel.md) | fixed |
| 1462 | [After a fast clock is put right, every cancel of many fails](bug-1462-cancels-fail-after-a-clock-step.md) | fixed |
| 1463 | [Subscriptions behind slow snapshots go unanswered until a stock client forgets them](bug-1463-slow-snapshots-lose-feeds.md) | fixed |
| 1464 | [Hyperliquid's clients cannot learn every tick and lot](bug-1464-steps-that-stock-clients-cannot-learn.md) | **open** |
| 1470 | [A taker can pass a received cancel whose holders were all killed](bug-1470-cancel-only-on-its-origins-disk.md) | fixed |
| 1471 | [A network that is founded with over 359 equal validators can pass no decree](bug-1471-too-many-founders-for-a-decree.md) | fixed |
| 1472 | [A network that was founded by the guide did not begin](bug-1472-enrolled-as-root.md) | fixed |
| 1485 | [One wrong bit in a cold store's file loses every block of it](bug-1485-reclaim-drops-a-whole-volume.md) | fixed |
| 1490 | [With a `halt_gap_us` of 0, a taker can pass a saved cancel after a restart](bug-1490-saved-cancels-with-no-halt-gap.md) | fixed |
| 1491 | [A restart of a cancel's origin releases its holders](bug-1491-origins-restart-releases-holders.md) | fixed |
| 1492 | [A holder that has restarted votes for takers past a cancel on its disk](bug-1492-restarted-holder-gives-its-word.md) | fixed |
| 1500 | [A go-ahead reverted the blocks of a store that was mounted after the start](bug-1500-store-mounted-after-the-start.md) | fixed |
| 1501 | [Validators that refused a go-ahead signed the second chain anyway](bug-1501-refusers-sign-the-second-chain.md) | fixed |
| 1502 | [Any `--give-up` turned off the check of the cold store](bug-1502-any-give-up-covered-the-store.md) | fixed |
| 1503 | [An unmounted store passed for an empty one if the disk remembered none of its files](bug-1503-a-store-that-no-disk-remembers.md) | fixed |
| 1510 | [A switch, a protection or a shrink was called received, and no block carried it out](bug-1510-received-but-not-carried-out.md) | fixed |
| 1511 | [A pruning observer's list of orders had a silent hole](bug-1511-peers-vouch-for-pruned-orders.md) | fixed |
| 1512 | [After one wrong bit, a pruning observer refuses its lists](bug-1512-damage-is-not-referred.md) | **open** |
| 1600 | [An older copy of the cold store passes for the store](bug-1600-an-older-copy-of-the-store.md) | **open** |
| 1601 | [A stored file with no trailer was hidden by a lower one that was begun later](bug-1601-a-file-with-no-trailer-is-hidden.md) | fixed |
| 1602 | [A validator could sign at a height without having kept the commit before it](bug-1602-last-commit-not-kept.md) | fixed |
| 1603 | [A retired validator took a go-ahead, which counted for nothing](bug-1603-a-retired-validators-go-ahead.md) | fixed |
| 1604 | [A wiped validator said `Whole past: yes` at block 0](bug-1604-whole-past-at-block-0.md) | fixed |
| 1512 | [After one wrong bit, a pruning observer refuses its lists](bug-1512-damage-is-not-referred.md) | fixed |
| 1610 | [An index that was salvaged while its cold store was down kept a gap, and said `Whole past: yes`](bug-1610-salvage-without-the-store.md) | fixed |
| 1611 | [A thief who silenced the ledger after his withdrawal was neither locked out nor seen](bug-1611-batch-before-a-reading.md) | fixed |
| 1612 | [A few liars could decide the bridge's polls](bug-1612-a-few-liars-win-a-poll.md) | fixed |
| 1613 | [One validator's history could hide a refund that a forged batch left out](bug-1613-one-history-hides-a-refund.md) | fixed |
| 1614 | [The SDKs withdrew to a key that the same call granted](bug-1614-key-granted-in-the-same-call.md) | fixed |
| 1615 | [A snapshot of a market's orders showed them after its settlement](bug-1615-snapshot-of-a-settled-market.md) | fixed |
| 1616 | [`ListTrades` called a bankruptcy in a settled market a settlement](bug-1616-bankruptcy-called-a-settlement.md) | fixed |
| 1617 | [A split replacement that got `unknown_outcome` ended as `nonce_too_old`](bug-1617-split-replacement-called-too-old.md) | fixed |
| 1618 | [A polled price source that gave only old times kept its connection](bug-1618-frozen-polled-source.md) | fixed |
| 1619 | [A shrink that overtakes a stop's replacement ends both stops](bug-1619-shrink-ends-both-stops.md) | fixed |
| 1640 | [After a halt, withdrawn margins began, and then rose with no notice](bug-1640-margins-rise-after-a-halt.md) | fixed |
| 1641 | [A replacement beyond the message rate removed a stop, and placed none](bug-1641-stop-replaced-beyond-the-rate.md) | fixed |
| 1642 | [At the block that resets the book, nodes served the charter before](bug-1642-reset-serves-the-old-charter.md) | fixed |
| 1690 | [The Go client's `Terms` failed at a node that had jumped](bug-1690-terms-needs-an-old-block.md) | fixed |
| 1691 | [Beyond the message rate, a cancel of another client ID left a position with no stop](bug-1691-cancel-by-name-ends-a-stop.md) | fixed |
| 1650 | [`--wait spare` counted validators whose cold stores had lost files](bug-1650-spare-counts-lost-files.md) | fixed |
| 1651 | [A bucket that throttled was said for a day to have lost files](bug-1651-throttling-taken-for-loss.md) | fixed |
| 1702 | [A stored file that always gave 500 was not noticed, and hid all older blocks from a new disk](bug-1702-a-file-that-always-gives-500.md) | fixed |
| 1711 | [The only validator with a book offers cuts that nobody can witness](bug-1711-a-lone-book-offers-a-cut.md) | **open** |
| 1652 | [Mending the history from a cold store held up new fills, and a stop](bug-1652-mending-holds-up-new-fills.md) | fixed |
| 1653 | [A signer that hung was dropped after 5 s, and not 2](bug-1653-hung-signer.md) | fixed |
| 1654 | [A new disk filled more slowly than the chain grew, if its peers used a bucket](bug-1654-a-round-trip-for-each-value.md) | fixed |
| 1655 | [A node does not fetch again what its cold store has lost](bug-1655-lost-files-are-not-fetched.md) | **open** |
| 1656 | [A new disk fills slowly, or never, from peers with large blocks or very slow stores](bug-1656-large-blocks-from-a-slow-store.md) | **open** |
| 1657 | [A connection beyond an address's limit gets no 429](bug-1657-no-429-for-a-connection.md) | fixed |
| 1630 | [Validators that refused a go-ahead signed the second chain one block later](bug-1630-refusers-sign-after-a-kept-lock.md) | fixed |
| 1631 | [A search that failed was told to nobody](bug-1631-a-refusal-is-told-to-nobody.md) | fixed |
| 1632 | [One bad file hid the later blocks of a store's sound files](bug-1632-a-bad-file-hides-the-sound-ones.md) | fixed |
| 1660 | [At a gap in a node's history, a withdrawal to a subaccount's key was signed](bug-1660-payee-check-at-a-gap.md) | fixed |
| 1661 | [A withdrawal of all was not held to the bridge's cap](bug-1661-all-passes-the-cap.md) | fixed |
| 1662 | [A repeated send's "insufficient funds" was taken for proof that nothing was sent](bug-1662-want-of-funds-after-a-repeat.md) | fixed |
| 1663 | [`halyard order` exited with 4 when it could not tell whether anything was done](bug-1663-status-four-in-doubt.md) | fixed |
| 1664 | [An archive that was restored onto an empty disk stopped go-aheads](bug-1664-empty-replaced-archive.md) | fixed |
| 1658 | [What was passed over while a store had lost a block's record was never fetched](bug-1658-passed-over-for-a-lost-record.md) | fixed |
| 1680 | [One slow validator stopped the bridge's batches](bug-1680-slow-validator-stops-batches.md) | fixed |
| 1681 | [A store that was replaced while still empty got no mark](bug-1681-replaced-store-is-never-marked.md) | fixed |
| 1670 | [After a restart of all, every validator objected to the only cut that there was](bug-1670-all-object-and-none-can-carry.md) | fixed |
| 1671 | [A restarted validator objected to a cut from before the cancel](bug-1671-restart-objects-to-an-early-cut.md) | fixed |
| 1672 | [With f down, one validator whose connections for orders are cut makes every market stale](bug-1672-one-cut-lane-makes-markets-stale.md) | **open** |
| 1673 | [A holder gives up on a received cancel after a restart](bug-1673-holders-give-up.md) | **open** |
| 1674 | [An advert called a cancel saved that had only been taken over](bug-1674-taken-over-but-unsaved.md) | fixed |
| 1700 | [After one slow step, a gap in the history was never mended](bug-1700-gap-unmended-after-a-slow-step.md) | fixed |
| 1701 | [A restore after a start on an empty disk stopped go-aheads](bug-1701-set-aside-at-block-zero.md) | fixed |
| 1710 | [A TWAP's slice passes received cancels while blocks come and read nothing](bug-1710-slices-in-blocks-that-read-nothing.md) | **open** |

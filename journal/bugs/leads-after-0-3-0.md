# Leads from the first fixes after 0.3.0

The tests and the fixes left these, and nobody has followed them. A small number such as 05 names a find of the same test. [The older leads](open-leads.md) still stand.

## From the test of the core

- When all consensus links die in silence and new ones would work, no block comes for 12 to 13 s (2 of 2). The ping takes up to 18 s, where the meshes take 2.
- In cancel-only blocks a transfer from a subaccount and a reduce-only close are refused, and the first ordinary block liquidates. By reading; near 3023 and 05.
- An opening block skips `checkNotice` (`engine/timelines.go`), so one that ends a notice need not reach the floors. It takes a whole notice with no ordinary block. By reading.
- With blocks of 1 s, takers that were received just before short halts filled 9 s later, after the only cancel-only block (Q8). Seen in one record.
- In a pause, a post-only link of a chain of replacements overtakes a held limit one, and then no link is left (3 of 3). `order_unseen` is documented, but Q6 says that nothing is shed.
- In a pause an observer reordered one account's orders once, with both upstreams healthy (near K24).
- With 1,024 markets a report has no room for silent seats, so a validator that never votes is paid (P292). Only the journal says so. By reading.
- 01 by a bankruptcy in place of a sweep, and the reverse of 04.

## From the test of the clients and connectors

- `halyard withdraw --out FILE` writes over an earlier receipt in silence. By reading.
- Go's `Post` of an EIP-712 order would call it dead after 30 s, where a block can take it for 330 (`isTooOld`). By reading.
- A query has 2 s at each endpoint, once, and `--timeout` does not change that. On a very slow or distant link the command may never work. By reading.
- With a clock 4 to 5 s fast, which validators allow, each `Head` asks and demotes every endpoint. By reading.
- 05 should also follow an overload, since `offerAgain` goes on after any `overloaded`.
- Not reached: many subaccounts or holders, the follow port's limits, ACME, browsers, `bridge owed` with 15 validators hung, `keys lock` as root, and a counter beside a wallet that is over its rate.

## From the test of the operator's tools

- An empty `store.toml`, as a failed `aws configure export-credentials >` leaves, draws no warning from a running node. Its next start fails with `bad_config`, though "a node starts without" its store. Seen twice.
- A `backup` that begins during a restart takes the data's lock, and the node exits with "resource temporarily unavailable" for as long as that lasts. Seen once.
- `check` passes a config that no longer names the store to which blocks have moved. The node then never becomes ready, and `status` says why. Seen twice.
- `restore --past` prints no line about a cold store, even if the backup's old blocks are only there. By reading.
- A running backup takes the archive's checkpoint before the engine's. Transactions that are gathered and pruned in between are in neither. By reading, and a narrow window.
- `Set.AddFolder` takes a dangling link within a store for that folder being gone, and leaves out the rest of the folder in silence. Harmless for `wal`, which is last. By reading.
- To withdraw a rise of margins that also raised `--tiers`, by giving only the two rates, drafts a later rise and leaves the first. By reading.
- Not tried: a real cap on memory, ACME, keys in an SSH agent, failing over a signer, and a hung mount.

## From the test of restores (second)

- The automatic forgetting, like `--forget`, removes the link `data/engine/wal` (seen in its log). The votes then go back to the bulk disk with no word of that.
- The runbook says of an unreadable copy "Move it out of `data/`". On linked stores that moves only links, and the node deletes the blocks once the chain runs. The same goes for `history-aside-*`, whose loss `WhyNotWhole` does not weigh, and for a copy that was moved and linked back. By reading.
- After 03 with only the engine damaged, the advice is to give up 1,005 blocks that the set-aside archive has whole. Nothing says how to restore that folder.
- The search does not look at `data/NAME/data/archive`, as a backup unpacked by hand is laid out. By reading.
- Once in some 30 restores, with a sound store, the search still asked for `--give-up` up to a block "which an earlier restart gave up" (3914). It named the true block too, so it erred on the safe side. Perhaps a file with no block's record counts as unread.
- Not tried: a hung bucket (4146), 4104, changes of seats, a full disk, and going back with a large book.

## From the test of the ledger (second)

- **A shared margin can pay a leaver nothing.** If a market's only maker has used its margin on the withdrawal's earlier market, the first attempt covers 0 and no lesser fraction is tried. The rollback keeps that order, so each new request fails alike.
- **Small bids can starve a withdrawal.** Each market has only its part of the room for fills, so $1 bids at the top of one market now limit the fraction of all.
- A withdrawal to a subaccount that has closed passes `checkOutside`, which knows only open accounts.
- A builder gets nothing on an order's earlier fills if the rest, at the band's edge, would lack margin, even when the rest never fills. fees.md says so.
- An edit that crosses only a dead order, or one of its own account's, skips `reviewEdit`, and may then rest and be dropped with its old order gone.
- **Not run:** slow nonces, split moves, slots and funding, a retired seat's forfeited pay, a real bridge, and blocks large enough to use many cores.

## From the test of admission (second)

- In that pause the SDKs' `onFailover` fired 35 to 92 times, against 4 or 5 at 76b2f28f's validators, since waiting orders now get `unknown_outcome`. That could be heavy with 20,000 bots.
- In a halt of 9 s, `halyard order` now signs during it and ends with `unknown_outcome` after 30 s. 76b2f28f's signed afterwards, and ended with `not_taken` in 14 s.
- An envelope with an account action and an order is carried whole after 5 s (`shedStale`), and across restarts (`Inherit`). So its order may outlive a halt (read).
- The rule for a freeze (`Queue.dated`) is only at validators. A wallet's modification that lay at a frozen observer may pass for new (read).
- A block that is 2 s late resets the SDKs' `chainClock`, so a slow clock is slow again just after a halt (read).
- With 260 ms round trips, a payment's receipt took up to 1,227 of its 1,250 ms. At the brief's one block a second, many may be `unknown_outcome`.
- Not tried: liars, rollbacks (3007), mass quotes in an overload (3020), forgeries (3026), spent rates (3031), HTTP/1 proxies, slow clocks, and a program of 76b2f28f's Go SDK other than its command.

## From the test of consensus and observers (second)

- Find 3 with honest strangers only: several new observers that backfill from a slow cold store, or whose chunks are relayed.
- A damaged chunk at an observer's only upstream. The stalled download stays in `Using`, so the donor goes on offering it and the try is not given up until the loan ends (2,048 blocks).
- Loans are not counted for each peer. One stranger that names every height may keep all snapshots of 2,048 blocks on a disk.
- Under protocol 5, a lane with no report from after a halt (a slow clock, or a restart with no prices yet) may stretch every pause to 10 s.
- Forced orders while the book reopens, slow disks, and checkpoints on a busy host (3034) were only read. So were liars with unequal powers.

## From the test of the API (second)

- Only read, not run: 3061, 3930, 4080, 3076's screen, and the Go SDKs' sessions. The released Go SDK should lose the block of find 1 too.
- Not tried: observers, a network on protocol 4 or crossing to 5, and HTTP/2.
- All exempt callers share one line for room, so one large waiter may hold up the small ones behind it.
- A vault's stored drawdown after a rollback or `reindex`: does it keep a fall from blocks that were given up?
- `GetMarkets` now waits behind its address's long lists, and so might a client's start.

## From the test of the bridge and the command (second)

- 3010 to 3013, 3952, 4126, 4160, 4161, 3062 and 3065 were read and not run on their own. No validator of 76b2f28f was run.
- A given-up deposit that is held when it is vetted again is settled and unproved, so the guard may lock after each unlock for a day.
- A liar's `not_kept` makes a true paid withdrawal a stray in `suspectSince`, and so a false loss in `owed`.
- `--unbacked` does not go through the rule for typed numbers. The warning of `checkNumbers` ("would never pay") still comes after a rollback.

## From the fixes of restores

- history.Index.Run still replaces an unfit index with no pause. An archive that 76b2f28f spliced is named by the check, but not mended.
- A copy of an observer whose book is over 8 blocks behind has no resting orders (the check says so).
- A validator that is still catching up gives a backup that does not say so.

## From the fixes of the ledger

- HasForgotten does not take the signer: with two asking wallets, a lost order's answer can be late.
- An account with over 256 open orders has its edit reviewed alone. Hyperliquid's API refuses the cancel of a signer whose account has closed.
- A wallet's consent to be the backstop covers all its subaccounts and vaults. A distribution still waits for calm with no end.
- The storm still allows a wallet's IOC 330 s (crowd.mjs), and no real-process test has a `nonce:slow` wallet but the adapted bots/07.
- lab/judge/checker has neither the rule of payees, nor the builder's reserve, nor the holder's own allowance: its workloads do not reach them.
- A vote for a made-up block still earns pay, if it is signed and recent.

## From the fixes of admission

- One small order buys priority for a 128-action envelope; placing at one lane and cancelling at another escapes the account's debt.
- A liar's heard orders now cost about ten times the memory (bounded by maxHeardKeys between cuts).
- A counter's order at an observer that no upstream takes in 5 s is held until its window ends (330 s).

## From the fixes of consensus

- K9's rest: the pause does not wait for a silent lane (a ledger that takes longer than the pause to fetch), and a restart of all in under 5 s has no pause.
- TestTheChainResumesFromAnObserversArchive failed once (validator 3 went silent just after its start, with nothing logged) while three test processes shared one namespace; 13 of 13 alone. Perhaps a clash of ports. Not traced.
- Quotas and the budget's equal floor still go by seats, so many small liars get much of a block's guaranteed room.
- The simulated runtime never hands a mutex to a starving waiter, so other locks that are held across syncs can look far worse there.

## From the fixes of the API

- Memory within a turn is bounded only by the turns: OpenOrders copies 200,000 orders, and history.scan decodes a whole chunk.
- The feed encodes one topic's block whole (90 MB in a crash), on one goroutine.
- Hyperliquid's `apr` does not say when its sample is older than 30 days. The screen does not yet list stops in subaccounts for adoption (not checked).

## From the fixes of the bridge

- Attestations outlive a rollback. A replay of a refused deposit's or a return's is listed and locks. A replay of a give-back's, after a second rollback, shows only in the total. A cure needs attestations bound to a timeline.
- Protocol 3 stays by hand, but for refunded deposits.
- 3010: a node that advances while it trails by more than finality is judged by 32 probed numbers.
- `bridge owed` does not know of timelines settled by hand, and lists their displaced withdrawals as owed. `bridge follow` says that a given-up return waits for its account to be opened.
- Untouched leads of custody/README.md: Client.ask is serial; moving to a new contract with an item that never arrives; a closed subaccount's return; the empty credentials file; the untraced slow first withdrawal in custody/04 (not seen in my three runs).

Also passed (most of lab/crossing just before the first landing, the long ones after): all of lab/crossing (in parts), `bridge web`, internal/cli, staticcheck, and the tests of links and promises.

## From the fixes of the screen and the command

- "1.234" coins, or a price of "3.255", is still read as a decimal (journal/decisions/screen/typed-numbers.md).
- The screen trims spaces from both ends of a pasted payee, and so takes the table's rows that the others refuse for that.
- A validator's pay still goes by default to an operator key that may be in an SSH agent; `decree --pay/--payee` and `faucet` do not check for one.
- The command's transfer does not know the token's contract. History shows the signed size of a reduce-only order that was cut later, or sent by another client.
- Portfolio's profit leaves vaults out, and says so. `withdraw --out` overwrites a receipt (by the tester's reading).

## From the fixes of fetches and observers

- The salvage of a damaged index still rewinds orders only as far as outcomes (rewindFilled is used only by reindex).
- An observer still passes on a snapshot whose batches it lacks, so its follower waits one period.
- An observer's batches (12 s at most), and /seats, still have a deadline for the whole answer.
- kv/disk.go's compactions still rest twice. `halyard check` does not look at a certificate's dates.
- A trailing book's fetching of statements takes half of a tight link (seen in limits/04).
- The first 2 s of a burst still pull about 5 MB twice: bound the socket's unsent bytes, or skip what is in flight.
- After the gossip change only these ran: the gossip package (but for TestALiarsOrdersDoNotFillMemory...), limits/04 and 05, and 10 adversary seeds (halts, starved, siege, default). It landed at 18:44, AFTER the 18:40 CI snapshot. The slow tests of internal/node have not run on it. No test ran with -race.

## From the work on speed, and its three tests

- An attestation made by hand names no epoch, so it can still be sent again after a rollback, as in bug 4282. Nobody replayed an old attestation on real programs, or ran the bridge through many slow blocks.
- A new client looks at its other nodes once, and for 1 s. A distant one may still believe a given-up block. By reading.
- With over a third of the power's clocks stepped 14 s ahead, nothing filled for 15, 15 and 21 s. Seen on a busy machine, with no control.
- `TestEveryFounderIsReplacedWhileTradingGoesOn` once had 1,548 fills of 1,550 received pairs, on a full machine.
- `isFromTheHalt` keeps a cancel even if the shelf is full, and it is then refused (P50). By reading.
- `faults-in-brief.toml` on four validators once had no block for 17 s, and a restarted one was silent for 50. The machine was overloaded and its disk nearly full. It passed on quiet cores.
- `TestAStateThatCanNoLongerBeShownEndsTheSocket` failed once with "history is closed or being rebuilt", and passed 150 times afterwards.
- A lying validator that fails its clients only beside slow blocks gets them back after each calm. By reading.
- In every run of `crash-with-liars.toml`, old and new, 0.2% of messages count as not accepted for the rest of the run after the crash, with no refusal for load.
- Lighter tests: the lab's clients, the restless ones too, now send a cancel again later, and send no copies while the lab is late. Its liars that withhold votes show up for turns in which they have another lie to tell. The test of bug 3928 waits up to five minutes for the lock.
- The arguments that bugs 3906, 3911, 3924, 3960 and 4143 have no fix have had no second reader.
- Beside stalling liars on uneven hosts the new build's p99 was worse than 0.3.0's. [The runs](../runs/measurements/trouble-on-separate-machines.md#what-stands-in-the-way) name a suspect.
- The adversary did not catch undone fixes 3, 6 and 7 in 70 to 140 seeds, and needed far more seeds than before for 1 and 4.
- Not tried: unsynced writes lost around a block of over 256 KiB, a kill while a fetched book is made, protocol 3's donors, Hyperliquid's history while its index is put off, and changes of seats under the new rota.

# Bugs

`go run ./lab/journal` writes this index.

- [Leads from the first fixes after 0.3.0](leads-after-0-3-0.md)
- [Leads that nobody has followed](open-leads.md)
- [Bugs](unnumbered.md)

## open

- [Bug 67: a cut is committed long after it was witnessed](open/bug-67-kept-cut.md)
- [Bug 116: a richer taker drops tiny orders instead of filling them](open/bug-116-crumbs-are-dropped.md)
- [Bug 117: f liars and two lost disks reset the book](open/bug-117-liars-and-two-lost-disks.md)
- [Bug 127: On starved hosts an overload stops blocks, and then trading, for too long](open/bug-127-starved-hosts.md)
- [Bug 130: liars put off a needed reset one after another, each for as long as a copy takes](open/bug-130-liars-put-off-a-reset.md)
- [Bug 742: among laggards on slow hosts, liars that stop voting can hold up fills for 15 s](open/bug-742-liars-that-stop-voting.md)
- [Bug 923: liars or funded accounts can make blocks cancel-only](open/bug-923-forced-cancel-only.md)
- [Bug 924: a stranger can get in a trader's way for $10](open/bug-924-cheap-ways-to-block.md)
- [Bug 928: the first height of a large fault can take seconds](open/bug-928-first-height-of-a-fault.md)
- [Bug 934: liars with turns in a row stop fills for 5 to 15 s](open/bug-934-liars-in-a-row.md)
- [Bug 952: a crash that fills the matcher makes longer blocks than it did in the first release](open/bug-952-longer-blocks-in-a-crash.md)
- [Bug 1600: an older copy of the cold store passes for the store](open/bug-1600-an-older-copy-of-the-store.md)
- [Bug 2260: one block's work grows with the pools that its move bankrupts](open/bug-2260-a-block-grows-with-its-bankruptcies.md)
- [Bug 3905: confirmed fills can be reverted with no timeline](open/bug-3905-restored-second-marks.md)
- [Bug 3906: a plain copy of a running node can lose every resting order](open/bug-3906-a-plain-copy-loses-the-book.md)
- [Bug 3911: a vault's leader or a leaver can still gain a little at the others' cost](open/bug-3911-gains-at-a-vaults-cost.md)
- [Bug 3912: a holder can be kept in a vault by a position for which nobody bids](open/bug-3912-a-position-with-no-bids.md)
- [Bug 3916: a stop ends unfilled if no maker is back within 5 s](open/bug-3916-a-stop-ends-if-no-maker-is-back.md)
- [Bug 3924: an account's actions commit out of order across a failover](open/bug-3924-order-across-a-failover.md)
- [Bug 3925: a frozen source of prices can hold the index](open/bug-3925-a-frozen-price-service.md)
- [Bug 3932: a quorum of retired keys can fool a new client or node](open/bug-3932-retired-keys-fool-a-newcomer.md)
- [Bug 3944: a restart at the peak can take longer than is promised](open/bug-3944-a-restart-at-the-peak-is-slow.md)
- [Bug 3946: cancels get no early receipt while over f books trail](open/bug-3946-no-receipts-while-books-trail.md)
- [Bug 3949: hangs that nobody had traced, and no watchdog for an observer](open/bug-3949-no-watchdog-for-an-observer.md)
- [Bug 3960: a counting wallet's nonce says that its request is older than it is](open/bug-3960-a-counters-nonce-says-it-is-old.md)
- [Bug 4143: a rollback to a backup from before protocol 4 begins no timeline](open/bug-4143-a-rollback-to-protocol-3-is-silent.md)
- [Bug 4231: a second mark vouches for a snapshot after an older one has run](open/bug-4231-a-mark-outlives-an-older-snapshot.md)
- [Bug 4374: with one healthy endpoint that prunes early, tickets wait for up to 50 minutes](open/bug-4374-one-endpoint-that-prunes-early.md)

## fixed/api

- [Bug 17: A node that was behind said that there were no fills](fixed/api/bug-17-behind-node-says-no-fills.md)
- [Bug 18: an order that filled in part is reported as unfilled](fixed/api/bug-18-reset-hides-partial-fill.md)
- [Bug 19: An order that filled was called cancelled, when asked for by client ID](fixed/api/bug-19-filled-order-called-cancelled.md)
- [Bug 20: A `modify` that "changed nothing" had cancelled the old order](fixed/api/bug-20-modify-changed-nothing.md)
- [Bug 21: Hyperliquid's lists and snapshots left out fills, orders and payments in silence](fixed/api/bug-21-lists-with-silent-gaps.md)
- [Bug 22: A node answered about the present from old state](fixed/api/bug-22-stale-answers.md)
- [Bug 23: A page of history was called whole when it was not, and paging lost the fills of a busy block](fixed/api/bug-23-page-called-whole.md)
- [Bug 24: An observer repeated a liar's verdict as its own](fixed/api/bug-24-observer-repeats-verdicts.md)
- [Bug 26: An order that was said to be shed was placed](fixed/api/bug-26-shed-order-placed.md)
- [Bug 32: A socket skipped an order's update](fixed/api/bug-32-socket-skips-an-update.md)
- [Bug 34: Smaller answers that the documents admitted to be false](fixed/api/bug-34-smaller-false-answers.md)
- [Bug 42: Streams of old blocks took a node's memory and processor](fixed/api/bug-42-streams-hold-old-blocks.md)
- [Bug 46: An observer that read slowly held gigabytes at its upstream](fixed/api/bug-46-slow-observer-holds-ledgers.md)
- [Bug 52: One lying upstream kept an observer out of service](fixed/api/bug-52-observer-held-back.md)
- [Bug 54: a client never hears an outcome again](fixed/api/bug-54-session-stuck-at-pruned-block.md)
- [Bug 65: One address could take all subscriptions, query turns or bytes](fixed/api/bug-65-one-address-takes-all.md)
- [Bug 89: a replacement is called dropped while it can still be placed](fixed/api/bug-89-replacement-called-dropped.md)
- [Bug 92: an open socket is shown an old book while its node catches up](fixed/api/bug-92-stale-book-on-a-socket.md)
- [Bug 98: An upstream that answered about orders just in time was never shunned](fixed/api/bug-98-slow-upstream.md)
- [Bug 102: a liar can leave fills out of a list of everyone's](fixed/api/bug-102-hidden-past-fills.md)
- [Bug 103: In a halt an observer sat on a stream, and lost the cancels in it](fixed/api/bug-103-cancels-behind-a-halted-observer.md)
- [Bug 120: a liar could have an observer shun all its honest upstreams](fixed/api/bug-120-honest-upstreams-shunned.md)
- [Bug 121: a stream that was turned away could still take its orders](fixed/api/bug-121-stream-turned-away-takes-orders.md)
- [Bug 132: the command gave a wrong count for a cancel of many orders](fixed/api/bug-132-count-of-a-cancel-of-many.md)
- [Bug 139: a `cancelByCloid` was told that its order had ended, and then ended it](fixed/api/bug-139-cancel-by-cloid-called-too-late.md)
- [Bug 154: a `cancelByCloid` was answered `success` before any block had taken it](fixed/api/bug-154-cancel-by-cloid-answered-too-soon.md)
- [Bug 158: a repeat of a Hyperliquid request that took effect got a plain refusal](fixed/api/bug-158-repeat-refused.md)
- [Bug 167: the command called a stop armed that its block had dropped](fixed/api/bug-167-stop-called-armed.md)
- [Bug 176: a late `modify` hid the order that filled from its cloid](fixed/api/bug-176-late-modify-hides-a-fill.md)
- [Bug 177: a TWAP that its first block ended was called `running`](fixed/api/bug-177-ended-twap-called-running.md)
- [Bug 178: `historicalOrders` was short, or empty, and left out orders that filled](fixed/api/bug-178-short-lists.md)
- [Bug 179: a snapshot showed orders and TWAPs that then came again as events](fixed/api/bug-179-snapshot-repeats-events.md)
- [Bug 180: an aggregated fill was shown with part of its size](fixed/api/bug-180-cut-aggregated-fill.md)
- [Bug 181: one impossible oid had a whole batch called "already canceled"](fixed/api/bug-181-batch-called-already-canceled.md)
- [Bug 182: `halyard fills` stopped short without saying so](fixed/api/bug-182-fills-stop-short.md)
- [Bug 186: a modification of an `oid` in the future was called a replay](fixed/api/bug-186-early-modification-called-a-replay.md)
- [Bug 187: a stop that had fired was called `rejected`](fixed/api/bug-187-fired-stop-called-rejected.md)
- [Bug 193: a receipt's height could be past the outcome of what it received](fixed/api/bug-193-receipt-height-past-its-outcome.md)
- [Bug 194: a cancel waited while the refusal in a large request was confirmed](fixed/api/bug-194-cancel-behind-a-large-refusal.md)
- [Bug 197: a repeat by a forgotten API wallet was refused once that key had an account](fixed/api/bug-197-repeat-by-a-forgotten-wallet.md)
- [Bug 201: a cancel was refused as `replayed` if another waiting request had one of its IDs](fixed/api/bug-201-cancel-refused-for-a-shared-id.md)
- [Bug 202: a repeat got a plain refusal if its first ID had placed no order](fixed/api/bug-202-repeat-looked-up-by-its-first-id.md)
- [Bug 203: a modification under a used ID was told that it had changed nothing](fixed/api/bug-203-used-id-said-to-change-nothing.md)
- [Bug 204: an order that a cancel had overtaken was called `replayed`](fixed/api/bug-204-overtaken-order-called-replayed.md)
- [Bug 205: an order that had rested was called `rejected`](fixed/api/bug-205-crumb-called-rejected.md)
- [Bug 206: a reduce-only order that had been cut was listed with a size that was never signed](fixed/api/bug-206-size-of-a-cut-order.md)
- [Bug 207: a wallet's revocation that worked was reported as refused](fixed/api/bug-207-wallet-revocation-called-refused.md)
- [Bug 208: two wallet actions in one millisecond could share an ID, and one ticket never ended](fixed/api/bug-208-wallet-actions-share-an-id.md)
- [Bug 217: an observer forgot a received cancel if its other upstream was down just then](fixed/api/bug-217-observer-forgets-a-cancel.md)
- [Bug 224: a repeat of a modification of a stop got a plain refusal, though its cancel had run](fixed/api/bug-224-repeat-of-a-modified-exit.md)
- [Bug 225: ccxt showed the cut of a reduce-only order as a fill](fixed/api/bug-225-cut-shown-as-a-fill.md)
- [Bug 226: an observer lost the orders of an upstream that was cut off before it went down](fixed/api/bug-226-order-stranded-at-an-upstream.md)
- [Bug 230: a node refused so late in a halt that a new client could not connect](fixed/api/bug-230-late-refusal-in-a-halt.md)
- [Bug 238: `userRole` called a removed or expired API wallet an agent](fixed/api/bug-238-removed-wallet-called-an-agent.md)
- [Bug 248: a repeat of a request that had taken effect got a plain `rate_limited`](fixed/api/bug-248-repeat-refused-for-rate.md)
- [Bug 251: a transfer to a subaccount's subaccount lost the money](fixed/api/bug-251-subaccount-of-a-subaccount.md)
- [Bug 255: an observer lost the orders of an upstream that was restarted at once](fixed/api/bug-255-quick-restart-of-an-upstream.md)
- [Bug 257: a new order overtakes those that a quickly restarted upstream has lost](fixed/api/bug-257-order-overtakes-after-a-quick-restart.md)
- [Bug 280: one restart made an observer refuse order history](fixed/api/bug-280-observer-refuses-order-history.md)
- [Bug 302: an account that was over its rate could not close its position](fixed/api/bug-302-no-exit-over-the-rate.md)
- [Bug 303: batches cut the limit of open orders, and the error stated the whole limit](fixed/api/bug-303-batches-shrink-the-limit.md)
- [Bug 304: a busy account could not look up an order by its cloid](fixed/api/bug-304-busy-account-lookup.md)
- [Bug 306: an unknown key in a signed action was ignored](fixed/api/bug-306-unknown-keys.md)
- [Bug 400: an upgraded observer never got the finished orders that it had missed](fixed/api/bug-400-observer-gap-of-protocol-1.md)
- [Bug 838: a validator listed trades that are in no block](fixed/api/bug-838-trades-in-no-block.md)
- [Bug 840: funding and ledger lists with no start give the oldest 2,000](fixed/api/bug-840-lists-give-the-oldest.md)
- [Bug 841: a stop of the whole position that has traded shows nothing filled](fixed/api/bug-841-stop-shows-nothing-filled.md)
- [Bug 843: past 16,384 orders, an account's feeds freeze on a stale position](fixed/api/bug-843-frozen-account-feeds.md)
- [Bug 844: a validator that is a block behind denies a listed market for good](fixed/api/bug-844-market-denied.md)
- [Bug 849: `userFillsByTime` ignores `reversed`](fixed/api/bug-849-reversed-is-ignored.md)
- [Bug 850: a settlement is called a liquidation](fixed/api/bug-850-settlement-called-a-liquidation.md)
- [Bug 853: on Hyperliquid's socket a fill can come before its order](fixed/api/bug-853-fill-before-its-order.md)
- [Bug 862: after a short fault, Hyperliquid's stock clients never hear another fill](fixed/api/bug-862-deaf-after-a-fault.md)
- [Bug 863: sessions that resume after a short gap never catch up](fixed/api/bug-863-resumed-sessions-never-catch-up.md)
- [Bug 866: one large block stops a client on a slow link for good](fixed/api/bug-866-large-block-stops-a-slow-link.md)
- [Bug 867: one market order closes half of the sockets that keep pace](fixed/api/bug-867-one-sweep-closes-sockets.md)
- [Bug 872: a candle feed is accepted and then silent](fixed/api/bug-872-silent-candle-feed.md)
- [Bug 1009: an observer keeps parents that have retired, and passes on no order or cancel](fixed/api/bug-1009-an-observer-keeps-retired-parents.md)
- [Bug 1050: an envelope whose placements were shed is called replayed when it comes again](fixed/api/bug-1050-shed-envelope-called-replayed.md)
- [Bug 1061: `GetOrder` gives an open order as of a later block than its `height`](fixed/api/bug-1061-get-order-mixes-heights.md)
- [Bug 1062: `GetOrder` denies an order that a block has cancelled](fixed/api/bug-1062-cancelled-order-denied.md)
- [Bug 1063: an observer never follows a parent again once that has a new key](fixed/api/bug-1063-a-parent-with-a-new-key.md)
- [Bug 1073: an observer that prunes refuses `userFills` to new accounts](fixed/api/bug-1073-a-pruning-observer-refuses-fills.md)
- [Bug 1075: a node that is behind tells queries and streams that a decreed market does not exist](fixed/api/bug-1075-a-node-behind-denies-a-market.md)
- [Bug 1076: after a settlement, repeats of orders that filled are refused with `unknown_market`](fixed/api/bug-1076-a-repeat-after-a-settlement.md)
- [Bug 1112: one candle feed keeps a bot from hearing of its fills](fixed/api/bug-1112-candle-costs-order-updates.md)
- [Bug 1115: one refused feed keeps a ccxt bot from hearing of its orders](fixed/api/bug-1115-refused-feed-costs-the-others.md)
- [Bug 1152: after an outage, a pruning node answers `userFills` with an empty list](fixed/api/bug-1152-a-gap-empties-lists.md)
- [Bug 1223: a new observer that prunes refused `userFills` to new accounts again](fixed/api/bug-1223-a-new-observer-refuses-fills-again.md)
- [Bug 1280: a stock client forgets a feed that was refused for a gap](fixed/api/bug-1280-stock-client-forgets-a-refused-feed.md)
- [Bug 1281: after a reconnection, a bot with many feeds loses the last of them](fixed/api/bug-1281-a-round-trip-for-each-subscription.md)
- [Bug 1282: an observer keeps its place at a parent that it has left](fixed/api/bug-1282-left-link-keeps-its-place.md)
- [Bug 1452: a pruning node cut its lists at one gap, and refused them for good at another](fixed/api/bug-1452-lists-cut-at-a-gap.md)
- [Bug 1460: a socket that follows only its fills, at a node with a gap, misses most of them](fixed/api/bug-1460-gapped-feed-loses-most-fills.md)
- [Bug 1463: subscriptions behind slow snapshots go unanswered until a stock client forgets them](fixed/api/bug-1463-slow-snapshots-lose-feeds.md)
- [Bug 1464: Hyperliquid's clients cannot learn every tick and lot](fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md)
- [Bug 1615: a snapshot of a market's orders showed them after its settlement](fixed/api/bug-1615-snapshot-of-a-settled-market.md)
- [Bug 1616: `ListTrades` called a bankruptcy in a settled market a settlement](fixed/api/bug-1616-bankruptcy-called-a-settlement.md)
- [Bug 1617: a split replacement that got `unknown_outcome` ended as `nonce_too_old`](fixed/api/bug-1617-split-replacement-called-too-old.md)
- [Bug 1657: a connection beyond an address's limit gets no 429](fixed/api/bug-1657-no-429-for-a-connection.md)
- [Bug 1662: a repeated send's "insufficient funds" was taken for proof that nothing was sent](fixed/api/bug-1662-want-of-funds-after-a-repeat.md)
- [Bug 1880: a payment of a negative amount was called received](fixed/api/bug-1880-negative-payment-is-received.md)
- [Bug 1881: an order that was reported as failed rested afterwards](fixed/api/bug-1881-failed-order-rests.md)
- [Bug 1882: account states held up every socket's feed](fixed/api/bug-1882-states-hold-up-the-feed.md)
- [Bug 1883: subscribers of l4Book that came together never got a snapshot](fixed/api/bug-1883-snapshots-never-finish.md)
- [Bug 1940: in an overload, cancels waited for seconds behind their senders' orders](fixed/api/bug-1940-cancels-behind-their-senders-orders.md)
- [Bug 1942: an observer called cancels received on the word of an upstream of 0.2.0](fixed/api/bug-1942-an-upstream-of-the-second-release.md)
- [Bug 2203: a vault's leader could choose its returns](fixed/api/bug-2203-returns-that-a-leader-could-choose.md)
- [Bug 2780: among over 330 validators, a stream of refusals was answered `catching_up`](fixed/api/bug-2780-refusals-in-a-large-network.md)
- [Bug 3026: after a failover, cancels were refused as if they were forged](fixed/api/bug-3026-cancels-after-a-failover.md)
- [Bug 3031: an account that was over its rate could not cancel its open orders](fixed/api/bug-3031-over-its-rate-cannot-cancel.md)
- [Bug 3041: a dropped order's answer was held for 330 s](fixed/api/bug-3041-a-dropped-order-blocks-cancels.md)
- [Bug 3049: A bracket's stop hid its entry](fixed/api/bug-3049-an-exit-hides-its-entry.md)
- [Bug 3051: A vault's worst drawdown was 0.2% at one node, and 40% at another](fixed/api/bug-3051-a-hidden-drawdown.md)
- [Bug 3052: after a pause, a bot that counts its nonces could place nothing for minutes](fixed/api/bug-3052-a-counter-is-shut-out.md)
- [Bug 3053: Stops in subaccounts and vaults ended with a wallet, and the answer did not name them](fixed/api/bug-3053-stops-end-unnamed.md)
- [Bug 3058: funding was $10 or nothing, where the listed rate came to $3.75](fixed/api/bug-3058-funding-was-not-the-listed-rate.md)
- [Bug 3059: The node closed a socket on a held answer, and the order then rested](fixed/api/bug-3059-a-socket-is-closed-on-a-held-answer.md)
- [Bug 3061: A joined fill had one part's builder's fee, and a deposit in a vault was listed twice](fixed/api/bug-3061-a-builders-fee-and-a-deposit-twice.md)
- [Bug 3064: a vault was shown with money to withdraw](fixed/api/bug-3064-a-vault-had-money-to-withdraw.md)
- [Bug 3070: One address's sessions took a validator's memory](fixed/api/bug-3070-sessions-take-all-memory.md)
- [Bug 3071: After a crash, the winner's bot never learnt another outcome](fixed/api/bug-3071-the-winner-of-a-crash-is-stuck.md)
- [Bug 3072: Readers of a large block piled up outside the budget](fixed/api/bug-3072-readers-of-a-large-block.md)
- [Bug 3073: Idle sessions were sent the large makers' statements](fixed/api/bug-3073-idle-sessions-get-the-makers-statements.md)
- [Bug 3074: One list with no bound held up everybody's queries](fixed/api/bug-3074-one-list-holds-every-query.md)
- [Bug 3075: Slow readers of `l4Book` at one address held up all others](fixed/api/bug-3075-slow-readers-hold-every-snapshot.md)
- [Bug 3930: A stranger could block enquiries at a control port](fixed/api/bug-3930-a-stranger-blocks-enquiries.md)
- [Bug 4020: an observer could call an order received that its upstream then dropped](fixed/api/bug-4020-an-upstream-drops-an-order.md)
- [Bug 4021: an observer refused a cancel of an open order when the account was over its rate](fixed/api/bug-4021-an-observer-limits-useful-cancels.md)
- [Bug 4080: A node that was behind denied a receipt](fixed/api/bug-4080-a-node-that-is-behind-denies-a-receipt.md)
- [Bug 4122: A node that was stopped cut off its held answers](fixed/api/bug-4122-a-stop-cuts-held-answers.md)
- [Bug 4125: an observer brought back an order from a halt](fixed/api/bug-4125-an-observer-brings-back-an-order.md)
- [Bug 4127: the pages disagreed on what an emptied subaccount keeps](fixed/api/bug-4127-the-pages-disagreed-on-an-emptied-subaccount.md)
- [Bug 4243: three strangers stopped every other stranger from following a node](fixed/api/bug-4243-strangers-questions-hold-up-blocks.md)
- [Bug 4261: in protocol 4, a wallet's order from a halt filled long after it](fixed/api/bug-4261-a-wallets-order-outlives-a-halt.md)
- [Bug 4271: A released bot lost a block that it could have read](fixed/api/bug-4271-a-released-bot-loses-a-block.md)
- [Bug 4272: One slow reader kept out every other large answer](fixed/api/bug-4272-one-slow-reader-keeps-out-large-answers.md)
- [Bug 4273: Behind a proxy, two slow readers stopped everybody's ordinary answers](fixed/api/bug-4273-two-slow-readers-behind-a-proxy.md)
- [Bug 4312: a node that stalled for a moment shed the orders that had come meanwhile](fixed/api/bug-4312-a-stall-shed-orders.md)
- [Bug 4371: an observer called orders shed that then rested](fixed/api/bug-4371-shed-though-it-still-waits.md)
- [Bug 4373: a validator called orders shed that it was only holding back](fixed/api/bug-4373-shed-while-held-back.md)

## fixed/bridge

- [Bug 159: a receipt of a rehearsal was good against the real genesis](fixed/bridge/bug-159-receipt-of-a-rehearsal.md)
- [Bug 810: a second contract keeps deposits and credits none](fixed/bridge/bug-810-second-contract-swallows-deposits.md)
- [Bug 811: a low deposit base debits withdrawals and never pays them](fixed/bridge/bug-811-low-deposit-base.md)
- [Bug 815: the program replaces its operator's lock](fixed/bridge/bug-815-program-replaces-a-lock.md)
- [Bug 816: a program that restarts while finality stalls guards nothing](fixed/bridge/bug-816-restart-while-finality-stalls.md)
- [Bug 817: the guard keeps a dead connection](fixed/bridge/bug-817-dead-connection-to-the-evm-node.md)
- [Bug 818: one stale answer restarts the guard's clock](fixed/bridge/bug-818-stale-answer-restarts-the-guard.md)
- [Bug 820: a few refused sends stop a program's payments](fixed/bridge/bug-820-refused-sends-raise-the-fee.md)
- [Bug 821: a transaction that the endpoint refused counts as sent](fixed/bridge/bug-821-refused-send-counts-as-sent.md)
- [Bug 822: in a long queue the newest withdrawals are paid, and the oldest starve](fixed/bridge/bug-822-newest-payments-starve-the-oldest.md)
- [Bug 823: a recipient that the token blocks holds up others](fixed/bridge/bug-823-blocked-payee-holds-up-others.md)
- [Bug 824: after a void, paid withdrawals count as owed](fixed/bridge/bug-824-void-counts-paid-as-owed.md)
- [Bug 828: a deposit to an API wallet that was never used is credited to it](fixed/bridge/bug-828-deposit-to-an-unused-api-wallet.md)
- [Bug 917: the bridge's guard can fail to lock](fixed/bridge/bug-917-guard-fails-to-lock.md)
- [Bug 918: honest custodians lock the bridge for no cause](fixed/bridge/bug-918-locks-without-cause.md)
- [Bug 919: a stranger can hold up the bridge](fixed/bridge/bug-919-stranger-holds-up-the-bridge.md)
- [Bug 1001: a credit that is older than the validators' history is never found](fixed/bridge/bug-1001-credits-older-than-history.md)
- [Bug 1003: one lying validator makes an honest custodian lock the bridge](fixed/bridge/bug-1003-one-liar-makes-the-bridge-lock.md)
- [Bug 1006: a bridge's command exits with 1 although its transaction is mined](fixed/bridge/bug-1006-mined-transaction-exits-1.md)
- [Bug 1030: the bridge's commands believe a block that is not final](fixed/bridge/bug-1030-commands-believe-blocks-that-are-not-final.md)
- [Bug 1141: a restart just before a payment is due locks the bridge](fixed/bridge/bug-1141-restart-locks-the-bridge.md)
- [Bug 1142: two commands both report one deposit as theirs](fixed/bridge/bug-1142-two-commands-one-deposit.md)
- [Bug 1143: an EVM node that is a minute behind locks the bridge](fixed/bridge/bug-1143-trailing-node-locks-the-bridge.md)
- [Bug 1144: a contract deployed with too high a --paid never pays some withdrawals](fixed/bridge/bug-1144-paid-too-high.md)
- [Bug 1145: a command believes a revert that is not final](fixed/bridge/bug-1145-revert-believed-too-soon.md)
- [Bug 1230: a program that starts late pays a thief before it locks](fixed/bridge/bug-1230-program-claims-unbacked-money.md)
- [Bug 1231: a brief pause of the token returns withdrawals that wait for the cap](fixed/bridge/bug-1231-pause-returns-waiting-withdrawals.md)
- [Bug 1232: a program locks if it starts just before a payment is due and its first validators hang](fixed/bridge/bug-1232-hanging-validators-cause-a-lock.md)
- [Bug 1233: `order send --decree` takes an order for done after a lock](fixed/bridge/bug-1233-order-taken-for-done-after-a-lock.md)
- [Bug 1234: `bridge deploy` names a contract that is not final](fixed/bridge/bug-1234-deploy-is-not-final.md)
- [Bug 1235: a deposit that a forged batch passes over is lost if no program sees that](fixed/bridge/bug-1235-deposit-passed-over-unseen.md)
- [Bug 1236: a restarted program never gets through a long queue if calls fail](fixed/bridge/bug-1236-long-queue-is-never-read.md)
- [Bug 1241: free credits to the refund account hide a theft](fixed/bridge/bug-1241-refund-credits-hide-a-theft.md)
- [Bug 1242: liars win two polls in a row, and a program that started late pays an unbacked withdrawal](fixed/bridge/bug-1242-liars-win-two-polls.md)
- [Bug 1243: a restart shortly before a large batch is due locks the bridge](fixed/bridge/bug-1243-restart-before-a-full-batch-locks.md)
- [Bug 1244: with a fee on withdrawals, the steps to a new contract left it short](fixed/bridge/bug-1244-move-leaves-out-the-fee.md)
- [Bug 1246: one liar hides a passed-over deposit from the check of settled deposits](fixed/bridge/bug-1246-one-liar-hides-a-passed-over-deposit.md)
- [Bug 1611: a thief who silenced the ledger after his withdrawal was neither locked out nor seen](fixed/bridge/bug-1611-batch-before-a-reading.md)
- [Bug 1612: a few liars could decide the bridge's polls](fixed/bridge/bug-1612-a-few-liars-win-a-poll.md)
- [Bug 1613: one validator's history could hide a refund that a forged batch left out](fixed/bridge/bug-1613-one-history-hides-a-refund.md)
- [Bug 1680: one slow validator stopped the bridge's batches](fixed/bridge/bug-1680-slow-validator-stops-batches.md)
- [Bug 1900: batches are sized for gas prices that Ethereum replaces](fixed/bridge/bug-1900-batches-sized-for-old-gas.md)
- [Bug 2723: an idle bridge did not hear of the first rollback](fixed/bridge/bug-2723-an-idle-bridge-hears-of-no-rollback.md)
- [Bug 3006: after a rollback a refunded deposit, or a given-up return, was credited](fixed/bridge/bug-3006-credited-again-after-a-rollback.md)
- [Bug 3010: a held deposit made an honest program lock the bridge](fixed/bridge/bug-3010-a-held-deposit-locks-the-bridge.md)
- [Bug 3011: a program that restarted in a halt locked the bridge](fixed/bridge/bug-3011-a-restart-in-a-halt-locks.md)
- [Bug 3012: with keys in tokens, a backlog of deposits was never credited](fixed/bridge/bug-3012-a-token-never-attests-a-backlog.md)
- [Bug 3013: a program that was late for a restart never signed again](fixed/bridge/bug-3013-a-late-program-never-signs.md)
- [Bug 3904: a rollback paid a withdrawal twice, and a later one never](fixed/bridge/bug-3904-a-rollback-pays-twice-or-never.md)
- [Bug 3928: a refund that a forged batch left out was found only while history lasted](fixed/bridge/bug-3928-a-refund-left-out-beyond-history.md)
- [Bug 3952: a start just before many payments fell due could lock the bridge](fixed/bridge/bug-3952-a-start-just-before-payments-are-due.md)
- [Bug 4126: a refund above a lowered cap was never paid](fixed/bridge/bug-4126-a-refund-above-a-lowered-cap.md)
- [Bug 4160: a deposit that was credited already got `unknown_outcome`](fixed/bridge/bug-4160-a-credited-deposit-was-not-called-replayed.md)
- [Bug 4161: a deposit to a wallet of the payer's own subaccount was held for a day](fixed/bridge/bug-4161-a-subaccounts-wallet-is-held.md)
- [Bug 4281: after a rollback, `bridge owed` left out the deposits that were given up](fixed/bridge/bug-4281-owed-leaves-out-given-up-deposits.md)
- [Bug 4282: a give-back could be credited after its withdrawal was undone](fixed/bridge/bug-4282-a-give-back-outlives-its-withdrawal.md)
- [Bug 4283: a withdrawal of everything, made again after a rollback, was neither paid nor returned](fixed/bridge/bug-4283-a-repeated-withdrawal-of-everything.md)
- [Bug 4284: programs that were upgraded after a rollback gave no displaced withdrawal back](fixed/bridge/bug-4284-upgraded-programs-never-give-back.md)
- [Bug 4285: `bridge follow` spoke of the give-back in the wrong message](fixed/bridge/bug-4285-follow-hides-the-give-back.md)
- [Bug 4370: after a rollback, an old attestation could credit a refunded deposit](fixed/bridge/bug-4370-an-old-word-credits-a-refunded-deposit.md)

## fixed/clients

- [Bug 16: a payment that was made is reported as refused](fixed/clients/bug-16-false-refusal.md)
- [Bug 28: `PastFills` repeats fills, or asks for ever](fixed/clients/bug-28-past-fills-repeat-and-loop.md)
- [Bug 29: a ticket ends while its order rests](fixed/clients/bug-29-ticket-ends-while-order-rests.md)
- [Bug 30: an envelope that is posted twice is reported as refused](fixed/clients/bug-30-post-again.md)
- [Bug 31: the command signs another order than was typed](fixed/clients/bug-31-misread-orders.md)
- [Bug 53: one answer kills a bot](fixed/clients/bug-53-one-answer-kills-client.md)
- [Bug 97: The command exited with status 1 after its action had taken effect](fixed/clients/bug-97-status-one-after-an-effect.md)
- [Bug 138: a client cancelled a stop that it did not know, when a replacement went stale](fixed/clients/bug-138-client-cancels-an-unknown-stop.md)
- [Bug 156: `halyard order` exited with 1 after it had removed the trader's own order](fixed/clients/bug-156-status-one-after-a-self-trade.md)
- [Bug 157: a node that was a block behind refused for good what that block allowed](fixed/clients/bug-157-stale-refusal.md)
- [Bug 160: a stranger's gifts kept a deposit's outcome unknown for good](fixed/clients/bug-160-gifts-hide-a-deposit.md)
- [Bug 169: the screen showed no stop behind a hundred older orders](fixed/clients/bug-169-stop-behind-a-hundred-orders.md)
- [Bug 188: the command exited with 1 after a position's stop had removed the trader's own order](fixed/clients/bug-188-status-one-after-an-exits-self-trade.md)
- [Bug 195: a TWAP was refused for good by an old index](fixed/clients/bug-195-twap-refused-by-an-old-index.md)
- [Bug 196: the command exited with 1 after a TWAP had removed the trader's own order](fixed/clients/bug-196-status-one-after-a-twaps-self-trade.md)
- [Bug 209: `halyard faucet` exited with 1, and the money arrived](fixed/clients/bug-209-faucet-status-one.md)
- [Bug 235: the TypeScript client called a cancel refused that had worked](fixed/clients/bug-235-bigint-id-in-a-cancel.md)
- [Bug 236: `order --with-stop --wait` named a stop that had ended](fixed/clients/bug-236-stop-named-after-its-end.md)
- [Bug 237: a transfer to a subaccount of a mistyped address was not refused](fixed/clients/bug-237-mistyped-owner-of-a-subaccount.md)
- [Bug 241: an observer lost received orders if the upstream to which it sent them again refused once](fixed/clients/bug-241-refused-resend-is-lost.md)
- [Bug 242: an observer sent an account's envelopes again in random order](fixed/clients/bug-242-resent-out-of-order.md)
- [Bug 250: cancelling on the screen hid a partial fill in Activity](fixed/clients/bug-250-cancel-hid-a-fill.md)
- [Bug 254: an observer sent an order again without its cancel](fixed/clients/bug-254-order-resent-without-its-cancel.md)
- [Bug 730: a peer could swap a handover in a node's file](fixed/clients/bug-730-a-swapped-handover.md)
- [Bug 731: a client could forget a retirement that it had seen](fixed/clients/bug-731-a-forgotten-retirement.md)
- [Bug 732: old charters passed for the present](fixed/clients/bug-732-charters-of-the-retired.md)
- [Bug 812: the screen withdraws to the trader's own trading key](fixed/clients/bug-812-withdrawal-to-a-trading-key.md)
- [Bug 814: "$500" in Size buys 500 coins](fixed/clients/bug-814-dollars-read-as-coins.md)
- [Bug 845: the command exits with 1 after it removed an order, and with 0 for an order that was never placed](fixed/clients/bug-845-exit-statuses-of-order.md)
- [Bug 848: `history --to DAY` leaves out that day](fixed/clients/bug-848-history-leaves-out-the-last-day.md)
- [Bug 874: a market order in a decreed market panics](fixed/clients/bug-874-market-order-in-decreed-market-panics.md)
- [Bug 875: a height from a query, passed to a stream, ends the bot's process](fixed/clients/bug-875-bigint-height-ends-the-process.md)
- [Bug 876: a withdrawal of "all" is refused while money is withdrawable](fixed/clients/bug-876-withdraw-all.md)
- [Bug 1000: a fast clock or a trailing EVM node turns the check of backing off](fixed/clients/bug-1000-old-block-turns-backing-off.md)
- [Bug 1002: after a fast clock is put right, an old cancel of all is signed again over later orders](fixed/clients/bug-1002-cancel-all-signed-over-later-order.md)
- [Bug 1004: a client never leaves a liar that blames the request](fixed/clients/bug-1004-liar-that-blames-is-never-left.md)
- [Bug 1005: one update with a false height freezes an account's feed](fixed/clients/bug-1005-false-height-freezes-a-feed.md)
- [Bug 1007: at Ctrl-C the example desk keeps its quotes alive for 10 s, and exits without cancelling them](fixed/clients/bug-1007-desk-leaves-its-quotes.md)
- [Bug 1008: a replacement that is lost and then overtaken leaves the old order open](fixed/clients/bug-1008-lost-replacement-leaves-old-order.md)
- [Bug 1066: a decree pays an address with a wrong checksum](fixed/clients/bug-1066-payout-checksum.md)
- [Bug 1074: a client whose clock is slow gives up a cancel in a short cut-off](fixed/clients/bug-1074-slow-clock-gives-up-a-cancel.md)
- [Bug 1091: a busy account cannot export a statement over a slow link](fixed/clients/bug-1091-statement-fails-on-a-slow-link.md)
- [Bug 1092: `shrink` can read a size in another market's lots](fixed/clients/bug-1092-shrink-reads-only-the-first-page.md)
- [Bug 1113: a stock client stays deaf in a decreed market after its node has caught up](fixed/clients/bug-1113-deaf-in-a-decreed-market.md)
- [Bug 1146: the command withdraws to the trader's own trading key, across a subaccount](fixed/clients/bug-1146-withdrawal-to-a-key-across-a-subaccount.md)
- [Bug 1162: a cancel of all is done, and an order that was sent before it rests](fixed/clients/bug-1162-renumbered-cancel-misses-an-order.md)
- [Bug 1238: the SDKs withdraw to the owner's own keys, and every client to another subaccount's](fixed/clients/bug-1238-sdks-withdraw-to-a-trading-key.md)
- [Bug 1245: an owner of many subaccounts timed out on a withdrawal](fixed/clients/bug-1245-many-subaccounts-cannot-withdraw.md)
- [Bug 1283: a node that is behind says that the validators have never changed](fixed/clients/bug-1283-stale-list-of-handovers.md)
- [Bug 1293: the command reports success for an order of another account](fixed/clients/bug-1293-cancel-in-the-wrong-account.md)
- [Bug 1294: a cancel of all that is signed after the clock was put back misses the client's own orders](fixed/clients/bug-1294-cancel-of-all-after-a-clock-step.md)
- [Bug 1295: after an outage of 8 s, a busy TypeScript client drowns in its own retries](fixed/clients/bug-1295-client-drowns-in-its-retries.md)
- [Bug 1296: the TypeScript client sends a switch's deadline in milliseconds, which guards nothing](fixed/clients/bug-1296-deadline-in-milliseconds.md)
- [Bug 1297: calls with a deadline under 2 s never leave a silent validator](fixed/clients/bug-1297-short-deadlines-keep-a-silent-validator.md)
- [Bug 1461: a withdrawal holds back the cancel that is sent with it](fixed/clients/bug-1461-withdrawal-holds-back-a-cancel.md)
- [Bug 1462: after a fast clock is put right, every cancel of many fails](fixed/clients/bug-1462-cancels-fail-after-a-clock-step.md)
- [Bug 1614: the SDKs withdrew to a key that the same call granted](fixed/clients/bug-1614-key-granted-in-the-same-call.md)
- [Bug 1660: at a gap in a node's history, a withdrawal to a subaccount's key was signed](fixed/clients/bug-1660-payee-check-at-a-gap.md)
- [Bug 1661: a withdrawal of all was not held to the bridge's cap](fixed/clients/bug-1661-all-passes-the-cap.md)
- [Bug 1663: `halyard order` exited with 4 when it could not tell whether anything was done](fixed/clients/bug-1663-status-four-in-doubt.md)
- [Bug 1690: the Go client's `Terms` failed at a node that had jumped](fixed/clients/bug-1690-terms-needs-an-old-block.md)
- [Bug 1991: the command left out fills from before the first outcome that it was shown](fixed/clients/bug-1991-fills-before-a-hidden-outcome.md)
- [Bug 2520: a vault's action that no block could take had an unknown outcome](fixed/clients/bug-2520-a-hopeless-vault-action-had-an-unknown-outcome.md)
- [Bug 2666: one lying node could crash a Go client that knew of a change of seats](fixed/clients/bug-2666-a-header-with-no-hash.md)
- [Bug 3007: clients that watch or poll missed a rollback](fixed/clients/bug-3007-watchers-miss-a-rollback.md)
- [Bug 3024: after a power cut, fills took quotes that their makers had cancelled](fixed/clients/bug-3024-cancels-lost-in-two-halts.md)
- [Bug 3045: the clients paid addresses that nobody could spend from](fixed/clients/bug-3045-the-clients-paid-what-nobody-could-spend.md)
- [Bug 3050: the TypeScript client placed an order 20 s after `send`](fixed/clients/bug-3050-stale-order-after-a-slow-start.md)
- [Bug 3062: `halyard order` exited with 1, and the old order was gone](fixed/clients/bug-3062-not-taken-after-an-edit-was-placed.md)
- [Bug 3063: the Go client was blind for 25 s after an outage of 1 s](fixed/clients/bug-3063-go-keeps-a-dead-connection.md)
- [Bug 3065: two statements left out an hour between them](fixed/clients/bug-3065-an-hour-between-two-statements.md)
- [Bug 3076: The TypeScript client called a large true block a forgery](fixed/clients/bug-3076-a-large-block-is-called-a-forgery.md)
- [Bug 3918: a new client proved a given-up block from one stale node](fixed/clients/bug-3918-a-new-client-proves-a-given-up-block.md)
- [Bug 4121: two liars at the head of its list locked a client out](fixed/clients/bug-4121-two-liars-lock-a-client-out.md)
- [Bug 4123: the Go client and the command failed behind a proxy with only HTTP/1.1](fixed/clients/bug-4123-no-go-client-behind-a-plain-proxy.md)
- [Bug 4124: the quoting example in the TypeScript README bid at old prices](fixed/clients/bug-4124-the-readmes-bot-quotes-old-prices.md)
- [Bug 4128: from a slow clock, a cancel of all spared orders and said that it was done](fixed/clients/bug-4128-a-slow-clock-spares-orders.md)
- [Bug 4129: 5,000 separate cancels froze the TypeScript client](fixed/clients/bug-4129-five-thousand-cancels-stall-typescript.md)
- [Bug 4130: in a halt the command could not cancel in a listed market, nor shrink](fixed/clients/bug-4130-no-cancel-of-a-listed-market-in-a-halt.md)
- [Bug 4131: with one healthy endpoint, a client that was long away heard no more outcomes](fixed/clients/bug-4131-one-healthy-endpoint.md)
- [Bug 4262: both SDKs held back a cancel that no validator had, and its order filled](fixed/clients/bug-4262-a-resting-cancel-lets-its-order-fill.md)
- [Bug 4263: with a very long `staleAfterMs`, the TypeScript client failed its first order](fixed/clients/bug-4263-a-long-stale-after.md)
- [Bug 4265: three silent endpoints failed a new client's first order](fixed/clients/bug-4265-silent-endpoints-fail-a-first-order.md)
- [Bug 4286: the command transferred to the token's contract, and to a subaccount of the bridge's](fixed/clients/bug-4286-a-transfer-to-the-tokens-contract.md)
- [Bug 4287: in a halt, a shrink that named the wrong market took effect](fixed/clients/bug-4287-a-shrink-in-a-halt-names-the-wrong-market.md)
- [Bug 4330: after any stall, clients stayed at far validators](fixed/clients/bug-4330-clients-never-went-back.md)
- [Bug 4372: a new client's first look left out the node that it had asked](fixed/clients/bug-4372-the-first-look-skipped-its-source.md)
- [Bug 4401: a swallowed order went stale in a test](fixed/clients/bug-4401-a-swallowed-order-went-stale-in-a-test.md)

## fixed/consensus

- [Bug 01: validators on old or empty disks forked the chain](fixed/consensus/bug-01-lost-disks-fork.md)
- [Bug 02: a power cut tears a block that clients have seen](fixed/consensus/bug-02-torn-block.md)
- [Bug 03: a validator with an intact disk forgot its lock](fixed/consensus/bug-03-forgotten-lock.md)
- [Bug 04: a wiped validator signed two votes](fixed/consensus/bug-04-wiped-validator-signs-twice.md)
- [Bug 05: liars that answer pulls slowly have every order dropped](fixed/consensus/bug-05-dripped-block.md)
- [Bug 37: a restart after a lock on a liar's second vote halted the chain](fixed/consensus/bug-37-unreplayed-polka.md)
- [Bug 40: a cut dated in the future stops trading, and erases history](fixed/consensus/bug-40-postdated-cut.md)
- [Bug 41: padded votes run every validator out of memory](fixed/consensus/bug-41-padded-votes.md)
- [Bug 44: liars in a row stop trading for minutes, and can have honest proposers passed over](fixed/consensus/bug-44-turns-in-a-row.md)
- [Bug 51: a validator or a client stays broken after its clock is right again](fixed/consensus/bug-51-clock-step.md)
- [Bug 55: a skipped propose step stalled a restarted validator](fixed/consensus/bug-55-skipped-propose-step.md)
- [Bug 80: a witness no longer checked a block as a voter does](fixed/consensus/bug-80-witness-checks-as-voter.md)
- [Bug 87: a replaced validator with a remote signer halted the chain](fixed/consensus/bug-87-unheard-signature.md)
- [Bug 105: after a joint start the first proposer was passed over](fixed/consensus/bug-105-first-proposer-blamed.md)
- [Bug 107: a clock that stepped back during a commit halted its validator](fixed/consensus/bug-107-clock-steps-back-in-a-commit.md)
- [Bug 122: a lock whose block had gone with the disk halted the chain for good](fixed/consensus/bug-122-lock-without-its-block.md)
- [Bug 133: After a step of its clock, a validator misjudged whether a quorum was silent](fixed/consensus/bug-133-silence-after-a-clock-step.md)
- [Bug 136: validators that are back from lost disks stop again if one peer falls silent](fixed/consensus/bug-136-second-height-in-doubt.md)
- [Bug 137: a validator with a lost record counted as heard before its remote signer had shown its lock](fixed/consensus/bug-137-heard-before-its-signer.md)
- [Bug 162: lowering `follow.strangers` dropped nobody](fixed/consensus/bug-162-strangers-stay.md)
- [Bug 165: a quorum stayed halted because a skipped round's vote was lost](fixed/consensus/bug-165-lost-vote-of-a-skipped-round.md)
- [Bug 166: a wiped validator kept back the precommit that would decide its lost block again](fixed/consensus/bug-166-recorded-precommit-kept-back.md)
- [Bug 210: clocks that were ahead for a moment put every observer out of service](fixed/consensus/bug-210-postdated-votes.md)
- [Bug 215: the record that `enrol` makes was believed for any key](fixed/consensus/bug-215-record-believed-for-another-key.md)
- [Bug 316: a proposer spun, and leaked goroutines, once it had stopped waiting for signatures](fixed/consensus/bug-316-proposer-spins.md)
- [Bug 320: under faults at the peak, rounds can fail one after another](fixed/consensus/bug-320-rounds-fail-in-a-row.md)
- [Bug 401: an upgraded signer said that its machine had restarted](fixed/consensus/bug-401-signer-blames-a-reboot.md)
- [Bug 632: voters held a certificate against the founders, whoever sat](fixed/consensus/bug-632-certificates-of-the-founders.md)
- [Bug 680: a validator on an old disk waited for a retired seat](fixed/consensus/bug-680-waiting-for-a-retired-seat.md)
- [Bug 740: a niced validator on a shared host never saw its cores as full](fixed/consensus/bug-740-niced-validator.md)
- [Bug 804: two signers ran on one folder, and the key signed twice](fixed/consensus/bug-804-two-signers-on-one-folder.md)
- [Bug 1010: one intact validator that missed a handover lets the rest of its set sign a second chain](fixed/consensus/bug-1010-witness-missed-the-handover.md)
- [Bug 1071: an observer with one parent waited for its vacant place](fixed/consensus/bug-1071-a-vacant-place-is-waited-for.md)
- [Bug 1205: liars and laggards pass for witnesses, and the chain forks](fixed/consensus/bug-1205-liars-pass-for-witnesses.md)
- [Bug 1602: a validator could sign at a height without having kept the commit before it](fixed/consensus/bug-1602-last-commit-not-kept.md)
- [Bug 1653: a signer that hung was dropped after 5 s, and not 2](fixed/consensus/bug-1653-hung-signer.md)
- [Bug 1711: the only validator with a book offers cuts that nobody can witness](fixed/consensus/bug-1711-a-lone-book-offers-a-cut.md)
- [Bug 1943: a key that moved under 0.2.0 could leave a trusted record behind](fixed/consensus/bug-1943-marks-of-the-second-release.md)
- [Bug 1944: orders filled long after their deadlines, in a block from before a halt](fixed/consensus/bug-1944-an-old-block-after-a-halt.md)
- [Bug 3021: a large block failed round after round](fixed/consensus/bug-3021-a-large-block-fails-every-round.md)
- [Bug 3022: when syncs became slow, a height lost over f rounds](fixed/consensus/bug-3022-slow-syncs-lose-f-rounds.md)
- [Bug 3028: with unequal powers, small liars got the long timeouts](fixed/consensus/bug-3028-small-liars-get-long-turns.md)
- [Bug 3032: one clock that was 7 s ahead stopped trading](fixed/consensus/bug-3032-a-fast-clock-stops-trading.md)
- [Bug 3033: after a power cut of all, no block came for 17 s](fixed/consensus/bug-3033-declined-rounds-after-a-power-cut.md)
- [Bug 3936: a seat could be paid for forged or very late votes](fixed/consensus/bug-3936-a-seat-was-paid-for-worthless-votes.md)
- [Bug 4242: a clock that was 10 to 15 s ahead still stopped trading](fixed/consensus/bug-4242-a-fast-clock-loses-its-prices.md)
- [Bug 4244: two of four clocks that drift ahead stop trading](fixed/consensus/bug-4244-clocks-that-drift-ahead.md)
- [Bug 4320: a proposer's next request made its own block seem to miss the floors](fixed/consensus/bug-4320-the-next-request-hides-a-cuts-age.md)
- [Bug 4321: one honest strike gave every resting liar another turn](fixed/consensus/bug-4321-an-honest-strike-brings-liars-back.md)
- [Bug 4322: in an overload, liars' rests ended by accident](fixed/consensus/bug-4322-a-moment-of-lag-ends-a-rest.md)
- [Bug 4323: careful cuts went on for minutes or hours with no cause](fixed/consensus/bug-4323-careful-cuts-with-no-cause.md)
- [Bug 4324: in a crash, hosts that were about to fail a turn found no place to rest](fixed/consensus/bug-4324-slow-turns-crowd-out-slow-hosts.md)
- [Bug 4325: a proposer with two turns in a row got no time for its second match](fixed/consensus/bug-4325-no-time-for-a-second-height.md)
- [Bug 4402: two tests of the engine failed on a full machine](fixed/consensus/bug-4402-two-engine-tests-on-a-full-machine.md)

## fixed/ledger

- [Bug 27: a funded trader's orders filled in a stranger's account](fixed/ledger/bug-27-orders-in-a-strangers-account.md)
- [Bug 33: Funding that was not paid was listed as paid](fixed/ledger/bug-33-funding-not-paid.md)
- [Bug 64: an index that was wrong for one block, or stale, was cashed at a bystander's expense](fixed/ledger/bug-64-wrong-index-cashed.md)
- [Bug 66: a liar chooses the price limit of a market order](fixed/ledger/bug-66-false-index.md)
- [Bug 74: money that is only held buys every validator's memory](fixed/ledger/bug-74-memory-for-little-money.md)
- [Bug 75: voters let a freed wallet's order fill a second time](fixed/ledger/bug-75-freed-wallet-fills-twice.md)
- [Bug 76: Signatures for Hyperliquid's mainnet were good here, and ours there](fixed/ledger/bug-76-mainnet-signatures.md)
- [Bug 77: a genesis may name keys for which anyone can sign, and attestations outlive their network](fixed/ledger/bug-77-weak-genesis-keys.md)
- [Bug 79: a bid that nobody could reach set the funding rate](fixed/ledger/bug-79-funding-at-the-cap.md)
- [Bug 81: a destination could write to a terminal, a gift spoiled a withdrawal of everything, and dead orders stayed in the depth](fixed/ledger/bug-81-three-nuisances.md)
- [Bug 96: A deposit that was credited was called refused](fixed/ledger/bug-96-stolen-deposit.md)
- [Bug 100: a chain of bankrupt pools, or a backlog of dead orders, held up every block](fixed/ledger/bug-100-unbounded-plans-and-counts.md)
- [Bug 101: a pool with a stale position lost its other positions' margin to a friend](fixed/ledger/bug-101-stale-pool-closes-at-a-loss.md)
- [Bug 115: a gap that bankrupts very many pools stops blocks for over 10 s](fixed/ledger/bug-115-one-plan-for-all-pools.md)
- [Bug 129: some blocks still go through every account, and millions of them would take over 10 s](fixed/ledger/bug-129-passes-over-all-accounts.md)
- [Bug 145: at the cap on open interest, anyone can hold the funding premium at 0](fixed/ledger/bug-145-premium-held-at-the-cap.md)
- [Bug 282: an account's profit differed at a node that had been away](fixed/ledger/bug-282-profit-differs-by-node.md)
- [Bug 305: a withdrawal that was signed on Hyperliquid's testnet moved real money](fixed/ledger/bug-305-testnet-signatures.md)
- [Bug 380: forged decrees cost their sender nothing](fixed/ledger/bug-380-forged-decrees-were-free.md)
- [Bug 445: a gap that bankrupts tens of thousands stops trading for over 15 s on small hosts](fixed/ledger/bug-445-mass-bankruptcy-stops-trading.md)
- [Bug 504: withdrawals cost a trader nothing, and custodians gas](fixed/ledger/bug-504-free-withdrawals.md)
- [Bug 825: with USDT, an interrupted deposit blocks every larger one](fixed/ledger/bug-825-allowance-blocks-deposits.md)
- [Bug 829: a transfer to the treasury's address opens an account that nobody can spend](fixed/ledger/bug-829-treasury-address.md)
- [Bug 833: a large settlement liquidates and charges the holders that it has yet to reach](fixed/ledger/bug-833-settlement-liquidates.md)
- [Bug 835: two payments are both `done`, and one is made](fixed/ledger/bug-835-two-payments-one-envelope.md)
- [Bug 839: decreeing the present margins does not withdraw a rise](fixed/ledger/bug-839-rise-not-withdrawn.md)
- [Bug 873: a revoked trading key keeps its owner from quoting for an hour](fixed/ledger/bug-873-pause-outlives-its-key.md)
- [Bug 936: nobody trades while a very large bankruptcy is planned](fixed/ledger/bug-936-planning-stops-trading.md)
- [Bug 1043: trades that tiers make free earn volume](fixed/ledger/bug-1043-free-volume.md)
- [Bug 1045: a change of seats can leave too few to sign any decree](fixed/ledger/bug-1045-seats-end-decrees.md)
- [Bug 1060: in empty blocks, nodes serve the old charter's terms](fixed/ledger/bug-1060-old-terms-in-empty-blocks.md)
- [Bug 1090: two equal requests to a wallet in one millisecond are one action](fixed/ledger/bug-1090-two-wallet-requests-one-envelope.md)
- [Bug 1110: a reset under protocol 2 splits the root when protocol 3 begins](fixed/ledger/bug-1110-reset-splits-the-root-at-protocol-3.md)
- [Bug 1240: a decreed market whose symbol is taken leaves other decreed markets unpriced](fixed/ledger/bug-1240-decreed-market-takes-a-symbol.md)
- [Bug 1640: after a halt, withdrawn margins began, and then rose with no notice](fixed/ledger/bug-1640-margins-rise-after-a-halt.md)
- [Bug 1642: at the block that resets the book, nodes served the charter before](fixed/ledger/bug-1642-reset-serves-the-old-charter.md)
- [Bug 1884: a lower isolated leverage was refused with $9,000 free](fixed/ledger/bug-1884-isolated-leverage-ignores-free-money.md)
- [Bug 2200: a backstop in a market that was being settled left shorts with no longs](fixed/ledger/bug-2200-a-backstop-in-a-settled-market.md)
- [Bug 2201: a leader could take any share of its vault within the cost limit](fixed/ledger/bug-2201-the-cost-limit-added-percentages.md)
- [Bug 2202: A request to a vault ended with no record](fixed/ledger/bug-2202-request-ends-in-silence.md)
- [Bug 2204: a leader could keep a holder from ever leaving its vault](fixed/ledger/bug-2204-a-leader-could-keep-a-holder-in.md)
- [Bug 2205: a request to a vault could wait for calm prices for ever](fixed/ledger/bug-2205-a-wait-for-calm-with-no-end.md)
- [Bug 2440: a vault's withdrawal was shown as a liquidation](fixed/ledger/bug-2440-a-withdrawal-shown-as-a-liquidation.md)
- [Bug 2441: one lot in a stale market kept every holder in a vault](fixed/ledger/bug-2441-a-stale-lot-kept-every-holder-in.md)
- [Bug 2700: a vault's leader could call a withdrawal off, or choose its moment](fixed/ledger/bug-2700-a-leader-could-time-a-withdrawal.md)
- [Bug 2701: a withdrawal to a vault's address was paid](fixed/ledger/bug-2701-a-withdrawal-to-a-vaults-address.md)
- [Bug 3042: a vault's leaver who was paid nothing still closed its hedge](fixed/ledger/bug-3042-an-unpaid-leaver-closed-the-hedge.md)
- [Bug 3043: a vault that was set to always close paid a leaver in full and closed nothing](fixed/ledger/bug-3043-always-close-closed-nothing.md)
- [Bug 3044: a distribution paid by address, or ten times its amount, or spared the leader](fixed/ledger/bug-3044-a-distribution-paid-by-address.md)
- [Bug 3045: the ledger paid addresses that nobody could spend from](fixed/ledger/bug-3045-the-ledger-paid-what-nobody-could-spend.md)
- [Bug 3046: a decree could pay a vault, and a seat's pay could be held for ever](fixed/ledger/bug-3046-a-decree-could-pay-a-vault.md)
- [Bug 3055: for $10 a stranger kept every wallet's vault from being the backstop](fixed/ledger/bug-3055-a-stranger-could-block-the-backstop.md)
- [Bug 3056: a deposit that waited took the leader below 5%](fixed/ledger/bug-3056-a-waiting-deposit-diluted-the-leader.md)
- [Bug 3057: a builder's fee stopped the next fill of its order](fixed/ledger/bug-3057-a-builders-fee-stopped-the-next-fill.md)
- [Bug 3060: two wallets of a subaccount shared a slot, and lost orders](fixed/ledger/bug-3060-two-wallets-of-a-subaccount-shared-a-slot.md)
- [Bug 3913: withdrawals could name trading keys, and an ended vault's address was paid](fixed/ledger/bug-3913-keys-and-ended-vaults-were-paid.md)
- [Bug 4060: a distribution that took several blocks looked like a loss](fixed/ledger/bug-4060-a-long-distribution-looked-like-a-loss.md)
- [Bug 4252: a leaver's positions were sold although the spare margin would have paid it more](fixed/ledger/bug-4252-closing-pays-less-than-the-spare-margin.md)
- [Bug 4253: a deposit to a vault that had ended was credited, and nobody could spend it](fixed/ledger/bug-4253-a-deposit-to-an-ended-vault.md)

## fixed/matching

- [Bug 13: a reset disarmed every dead-man switch](fixed/matching/bug-13-dead-man-after-a-reset.md)
- [Bug 63: a stop was kept from the book until its owner was liquidated](fixed/matching/bug-63-stop-kept-from-the-book.md)
- [Bug 68: every TWAP was starved, and wash trades shut out ordinary takers](fixed/matching/bug-68-starved-slices-and-takers.md)
- [Bug 69: a replacement was turned into a cancel, which could end a stop](fixed/matching/bug-69-replacement-into-a-cancel.md)
- [Bug 70: a cancel by client id lost to a fill of its own block](fixed/matching/bug-70-cancel-by-name-under-a-used-id.md)
- [Bug 99: orders that had ended were still shown](fixed/matching/bug-99-dead-orders-shown.md)
- [Bug 112: a poorer taker dropped a richer maker's quotes](fixed/matching/bug-112-poorer-taker-drops-quotes.md)
- [Bug 119: a stop waits while another market of its pool is stale](fixed/matching/bug-119-stop-waits-in-a-stale-pool.md)
- [Bug 140: an expired replacement ended a stop that was on its way](fixed/matching/bug-140-expired-replacement-ends-a-stop.md)
- [Bug 143: both exits of a bracket filled, if one taker met both](fixed/matching/bug-143-both-exits-fill.md)
- [Bug 146: after a short halt, a stop was sold to a stranger's far bid, or was ended](fixed/matching/bug-146-stop-after-a-short-halt.md)
- [Bug 155: a `cancelByCloid` called an order closed that rested under a higher ID](fixed/matching/bug-155-cancel-by-cloid-spares-a-later-id.md)
- [Bug 170: a cancel that was refused as too new acted when it was replayed](fixed/matching/bug-170-refused-cancel-acts-later.md)
- [Bug 171: a shed replacement ended a stop with a higher ID that was on its way](fixed/matching/bug-171-shed-replacement-higher-id.md)
- [Bug 183: `--exit-slippage` was ignored on an order with no exits](fixed/matching/bug-183-exit-slippage-ignored.md)
- [Bug 184: an order that expires in an empty block is still shown](fixed/matching/bug-184-expiry-in-an-empty-block.md)
- [Bug 185: a cancel from a very slow clock did nothing](fixed/matching/bug-185-cancel-from-a-slow-clock.md)
- [Bug 198: a cancel that comes long before its order is received, and not kept](fixed/matching/bug-198-early-cancel-is-not-kept.md)
- [Bug 199: funding counted both exits of a bracket, though only one can fill](fixed/matching/bug-199-funding-counts-both-exits.md)
- [Bug 200: the depth shows both exits of a bracket, though only one can fill](fixed/matching/bug-200-depth-shows-both-exits.md)
- [Bug 212: the TypeScript client passed over a liquidation in a block that it did not mark lost](fixed/matching/bug-212-forced-fill-passed-over.md)
- [Bug 213: a modification that a noop had voided cancelled its old order later](fixed/matching/bug-213-voided-modification-cancels-later.md)
- [Bug 214: a revocation that was refused beyond the message rate acted when it was replayed](fixed/matching/bug-214-refused-revocation-acts.md)
- [Bug 228: a noop of another nonce kept a late modification from cancelling](fixed/matching/bug-228-another-noop-voids-a-late-modification.md)
- [Bug 229: a new wallet's replacement was dropped with `block_full`, and cancelled its old order later](fixed/matching/bug-229-dropped-replacement-cancels-later.md)
- [Bug 247: the depth of a skipped block was never fetched if the block had no outcomes](fixed/matching/bug-247-depth-of-a-quiet-block.md)
- [Bug 300: two modifications by cloid in one block destroyed the quote](fixed/matching/bug-300-two-modifications.md)
- [Bug 301: a cancel of an order that the account never had said `success`](fixed/matching/bug-301-cancel-of-nothing.md)
- [Bug 485: a sweep could delete a volume of outcomes that was still in use](fixed/matching/bug-485-sweep-misses-a-moving-reference.md)
- [Bug 830: two moves in one block fill more than the order had left](fixed/matching/bug-830-second-move.md)
- [Bug 831: an order fills after its committed cancel, across a reset](fixed/matching/bug-831-cancel-across-a-reset.md)
- [Bug 832: a stop fires on a new market's guessed price](fixed/matching/bug-832-stop-on-a-guess.md)
- [Bug 834: a shrink is `done`, and its order fills at its full size](fixed/matching/bug-834-shrink-called-done.md)
- [Bug 851: a settled market still shows depth](fixed/matching/bug-851-settled-depth.md)
- [Bug 940: a TWAP's slices wait while other orders trade](fixed/matching/bug-940-slices-wait.md)
- [Bug 1040: a stop that is replaced every few seconds never gets past its hold](fixed/matching/bug-1040-hold-begins-again.md)
- [Bug 1041: an order that is shrunk to below the minimum on its way is dropped, and not cancelled](fixed/matching/bug-1041-shrink-below-minimum.md)
- [Bug 1042: the gate refuses a stop for margin](fixed/matching/bug-1042-gate-tests-a-stop.md)
- [Bug 1044: a cancel that was refused acts once its market is listed](fixed/matching/bug-1044-refused-cancel-acts.md)
- [Bug 1111: an order fills after its cancel if protocol 3's first block is a reset](fixed/matching/bug-1111-reset-as-protocol-3-begins.md)
- [Bug 1114: a shrink in the block of an entry's replacement ends the bracket](fixed/matching/bug-1114-shrink-ends-a-bracket.md)
- [Bug 1161: a replacement that is refused and then overtaken leaves both quotes open](fixed/matching/bug-1161-refused-replacement-leaves-two-quotes.md)
- [Bug 1163: a halt of a few seconds leaves a bot with two stops, and both fire](fixed/matching/bug-1163-short-halt-doubles-a-stop.md)
- [Bug 1265: in a settlement's first empty blocks, the market still shows orders](fixed/matching/bug-1265-depth-in-a-settlements-empty-blocks.md)
- [Bug 1290: an order that filled in full is replaced, and the trader buys twice](fixed/matching/bug-1290-replacement-of-an-unseen-order.md)
- [Bug 1291: a moved entry loses its stop, and opens an unguarded position](fixed/matching/bug-1291-moved-entry-loses-its-stop.md)
- [Bug 1292: an outage of over 30 s leaves a trailing stop doubled](fixed/matching/bug-1292-long-outage-doubles-a-stop.md)
- [Bug 1619: a shrink that overtakes a stop's replacement ends both stops](fixed/matching/bug-1619-shrink-ends-both-stops.md)
- [Bug 1691: beyond the message rate, a cancel of another client ID left a position with no stop](fixed/matching/bug-1691-cancel-by-name-ends-a-stop.md)
- [Bug 2020: the book could forget IDs that a late request had just used](fixed/matching/bug-2020-ids-below-a-new-hold.md)
- [Bug 2360: a late request could make a restored book drift](fixed/matching/bug-2360-a-hold-over-an-unnoted-id.md)
- [Bug 2640: under protocols 1 to 3, the book's digest could differ from the release's](fixed/matching/bug-2640-a-party-with-no-orders-keeps-its-deadline.md)
- [Bug 3054: a vault's edit lost the old order and its stop](fixed/matching/bug-3054-a-vaults-edit-lost-its-order.md)
- [Bug 4101: an emptied account forgot its cancel](fixed/matching/bug-4101-an-emptied-account-forgot-its-cancel.md)
- [Bug 4102: a short pause destroyed the orders that were moved during it](fixed/matching/bug-4102-a-split-move-lost-both-orders.md)
- [Bug 4103: an observer with one faulty upstream destroyed the quotes that were moved through it](fixed/matching/bug-4103-an-observer-split-moves.md)
- [Bug 4251: a withdrawal from a vault went through a maker's protection](fixed/matching/bug-4251-a-withdrawal-passes-protection.md)
- [Bug 4360: in an overload the book freed no order's memory](fixed/matching/bug-4360-no-order-is-freed-between-checkpoints.md)
- [Bug 4362: each crash left a whole old ledger in memory](fixed/matching/bug-4362-a-walk-kept-old-ledgers.md)

## fixed/operations

- [Bug 57: a home of another format is taken for damaged, and a genesis that cannot trade is accepted](fixed/operations/bug-57-formats.md)
- [Bug 151: `status --home` answered for another node](fixed/operations/bug-151-status-of-another-node.md)
- [Bug 152: the guide's way back from an upgrade destroyed the old binary](fixed/operations/bug-152-rollback-destroys-the-old-binary.md)
- [Bug 153: a backup that failed destroyed the last one](fixed/operations/bug-153-backup-destroys-the-last.md)
- [Bug 163: `halyard check` passed a home whose data was of another network](fixed/operations/bug-163-check-passes-another-networks-data.md)
- [Bug 164: `halyard reindex` as root left a validator that could not start](fixed/operations/bug-164-reindex-as-root.md)
- [Bug 245: a rollback that was run again brought the bad binary back](fixed/operations/bug-245-repeated-rollback-undoes-itself.md)
- [Bug 330: a field left out of the genesis became 0](fixed/operations/bug-330-genesis-field-left-out.md)
- [Bug 331: wrong assumptions about price venues and other signers](fixed/operations/bug-331-prices-and-signers.md)
- [Bug 803: `upgrade agree` vouched for a restored volume, and the chain forked](fixed/operations/bug-803-agree-vouches.md)
- [Bug 806: a restart ended the warning that finished orders are missing](fixed/operations/bug-806-a-restart-ends-the-warning.md)
- [Bug 819: a price source keeps a dead connection](fixed/operations/bug-819-dead-connection-to-a-price-source.md)
- [Bug 846: `config.toml` is misread if a key comes again in another letter case](fixed/operations/bug-846-key-in-another-case.md)
- [Bug 847: `halyard check` passed a home that cannot start](fixed/operations/bug-847-check-passes-a-home-that-cannot-start.md)
- [Bug 878: a TLS file with a byte order mark is refused, with a false reason](fixed/operations/bug-878-tls-byte-order-mark.md)
- [Bug 1065: `prices check` knows nothing of decrees](fixed/operations/bug-1065-prices-check-ignores-decrees.md)
- [Bug 1067: `decree show` calls a decree sendable that validators refuse](fixed/operations/bug-1067-unsendable-decree.md)
- [Bug 1068: `decree draft` drops or misapplies repeated flags](fixed/operations/bug-1068-repeated-flags.md)
- [Bug 1070: `--wait spare` passed though a pending charter needed the validator](fixed/operations/bug-1070-spare-ignores-a-pending-charter.md)
- [Bug 1133: an upgrade after going back is taken for a snapshot](fixed/operations/bug-1133-second-upgrade.md)
- [Bug 1239: a streamed price source that sends only old times is never dialled again](fixed/operations/bug-1239-frozen-stream-is-kept.md)
- [Bug 1471: a network that is founded with over 359 equal validators can pass no decree](fixed/operations/bug-1471-too-many-founders-for-a-decree.md)
- [Bug 1472: a network that was founded by the guide did not begin](fixed/operations/bug-1472-enrolled-as-root.md)
- [Bug 1618: a polled price source that gave only old times kept its connection](fixed/operations/bug-1618-frozen-polled-source.md)
- [Bug 1650: `--wait spare` counted validators whose cold stores had lost files](fixed/operations/bug-1650-spare-counts-lost-files.md)
- [Bug 1901: `May stop` approves a stop that makes every market stale](fixed/operations/bug-1901-may-stop-ignores-prices.md)
- [Bug 1902: a quiet book is dropped, and a frozen one counts for ever](fixed/operations/bug-1902-quiet-and-frozen-books.md)
- [Bug 1903: a validator whose clock is wrong is ready, and blames nonces](fixed/operations/bug-1903-wrong-clock-is-ready.md)
- [Bug 1904: SIGHUP stops a service for good, and observers page for the wrong thing](fixed/operations/bug-1904-sighup-and-observers-alerts.md)
- [Bug 1905: a founding takes what a decree refuses](fixed/operations/bug-1905-a-founding-takes-what-a-decree-refuses.md)
- [Bug 1906: notes stand in for safe defaults](fixed/operations/bug-1906-notes-in-place-of-safe-defaults.md)
- [Bug 1971: `halyard backup` replaced any file that it was given](fixed/operations/bug-1971-backup-replaces-any-file.md)
- [Bug 2420: the admin port gave no execution trace of a busy node](fixed/operations/bug-2420-no-execution-trace.md)
- [Bug 2460: mismatches with the outside, and a status that misled](fixed/operations/bug-2460-mismatches-with-the-outside.md)
- [Bug 2720: a backup replaced the only good one](fixed/operations/bug-2720-a-backup-replaces-a-better-one.md)
- [Bug 2721: a backup claimed blocks that it lacked](fixed/operations/bug-2721-a-backup-claims-blocks-that-it-lacks.md)
- [Bug 2722: a restore of keys removed a running signer's record](fixed/operations/bug-2722-keys-restored-under-a-running-signer.md)
- [Bug 2724: `halyard recover` reported on another home's node](fixed/operations/bug-2724-recover-on-the-wrong-home.md)
- [Bug 2725: `bridge key --lock` left a key in the clear](fixed/operations/bug-2725-lock-leaves-a-key-in-the-clear.md)
- [Bug 2726: a signature that was saved on Windows was called false](fixed/operations/bug-2726-signatures-saved-on-windows.md)
- [Bug 2727: commands that root ran left files that stopped the node](fixed/operations/bug-2727-root-leaves-files-that-stop-the-node.md)
- [Bug 2728: `receipt verify --via` told a custodian to pay a given-up withdrawal](fixed/operations/bug-2728-a-given-up-receipt-verifies.md)
- [Bug 2729: a whole backup was taken for a foreign archive](fixed/operations/bug-2729-a-whole-backup-is-taken-for-an-archive.md)
- [Bug 2740: a devnet never resumes once a decree has retired one of its validators](fixed/operations/bug-2740-a-devnet-with-a-retired-seat.md)
- [Bug 3004: going back to a55afadd in one stop dropped every resting order](fixed/operations/bug-3004-going-back-together-drops-the-book.md)
- [Bug 3008: `recover --forget` failed on a remote signer's folder](fixed/operations/bug-3008-forget-fails-on-a-signer.md)
- [Bug 3018: `check` passed a home that could not start, and a stopped node's backup hid a gap](fixed/operations/bug-3018-check-passes-a-home-that-cannot-start.md)
- [Bug 3019: the `enrol` step of a55afadd's guide failed](fixed/operations/bug-3019-the-old-enrol-step-fails.md)
- [Bug 3921: nothing told a network that its old protocol keeps fixed bugs](fixed/operations/bug-3921-an-old-protocol-keeps-its-bugs-in-silence.md)
- [Bug 4144: losing the disk for the votes stopped every start](fixed/operations/bug-4144-a-lost-disk-for-the-votes.md)
- [Bug 4145: an expired certificate took the place of a good one](fixed/operations/bug-4145-an-expired-certificate-replaces-a-good-one.md)

## fixed/ordering

- [Bug 25: An observer said "received" of a cancel that nobody had](fixed/ordering/bug-25-cancel-in-doubt.md)
- [Bug 35: one block that is too slow to match stops trading for good](fixed/ordering/bug-35-slow-block.md)
- [Bug 36: liars that spend their credit stop trading for good](fixed/ordering/bug-36-spent-credit.md)
- [Bug 43: a backlog that came in conflicting orders blocks every cut](fixed/ordering/bug-43-crossed-backlog.md)
- [Bug 45: memory grows without bound while no cut commits](fixed/ordering/bug-45-heard-orders.md)
- [Bug 61: a network stayed slow after its faults had ended](fixed/ordering/bug-61-stays-slow.md)
- [Bug 62: after a pause, stops were sold to a stranger's far bid, or were ended](fixed/ordering/bug-62-stops-after-a-pause.md)
- [Bug 71: a cancel is forgotten as a halt ends, or refused by a node that is not current](fixed/ordering/bug-71-cancel-after-halt.md)
- [Bug 72: backdated stamps go first in every block](fixed/ordering/bug-72-backdated-stamps.md)
- [Bug 73: A stranger spent an account's allowance for cancels](fixed/ordering/bug-73-copies-spend-allowance.md)
- [Bug 78: cheap work raises the budget beyond what blocks carry](fixed/ordering/bug-78-cheap-work.md)
- [Bug 90: A cancel waited behind a question on its socket](fixed/ordering/bug-90-cancel-behind-a-question.md)
- [Bug 95: liars that do not relay a block have honest proposers passed over](fixed/ordering/bug-95-silent-relays.md)
- [Bug 104: A cancel that had ended its order was called refused](fixed/ordering/bug-104-cancel-refused-by-its-own-copy.md)
- [Bug 109: a validator with no book could not pull a batch that it had parked](fixed/ordering/bug-109-parked-batch-cannot-be-pulled.md)
- [Bug 113: Blocks that keep taking over 5 s stay cancel-only](fixed/ordering/bug-113-slow-blocks-never-trade.md)
- [Bug 114: a lying relay lets a proposer hide a cancel for over 1.25 s](fixed/ordering/bug-114-relay-hides-a-cancel.md)
- [Bug 118: if only f+1 have timely gossip, a block waits for a laggard to get its orders](fixed/ordering/bug-118-laggards-are-waited-for.md)
- [Bug 124: lanes that place orders only to cancel them crowd out everybody's placements](fixed/ordering/bug-124-churn-crowds-out-orders.md)
- [Bug 125: A restarted validator threw away the cancels that waited in its sockets](fixed/ordering/bug-125-restart-drops-waiting-cancels.md)
- [Bug 126: liars that pretend to lag keep every cut 4 s old](fixed/ordering/bug-126-pretended-lag.md)
- [Bug 128: on thin uplinks, one failed round keeps rounds failing](fixed/ordering/bug-128-thin-uplinks.md)
- [Bug 131: a witness that verifies late lets a taker pass an old cancel](fixed/ordering/bug-131-late-witness.md)
- [Bug 134: after a halt, trading resumes while one lane's cancels are still backed up](fixed/ordering/bug-134-one-lanes-backlog.md)
- [Bug 135: Cancels of open orders were refused once they had grown old on the way](fixed/ordering/bug-135-late-cancels.md)
- [Bug 142: replays of wide cancels counted as a backlog](fixed/ordering/bug-142-replays-as-a-backlog.md)
- [Bug 147: a cancel that was received in a halt was kept back, and its quote was taken](fixed/ordering/bug-147-cancel-shelved-in-a-halt.md)
- [Bug 149: an observer that jumped threw away the cancels that it had received](fixed/ordering/bug-149-jump-drops-cancels.md)
- [Bug 223: on hosts that are short of processors, the defences against liars kept a network slow](fixed/ordering/bug-223-starved-hosts-collapse.md)
- [Bug 233: a validator's own threads could make its host count as starved](fixed/ordering/bug-233-flood-looks-like-starvation.md)
- [Bug 234: an honest proposer was passed over for a careful cut that it took as a row ended](fixed/ordering/bug-234-careful-cut-after-a-row.md)
- [Bug 252: after a crash loop in a halt, cancels were called received and then waited a block for each restart](fixed/ordering/bug-252-crash-loop-delays-cancels.md)
- [Bug 253: a validator let an account's later envelopes overtake one that it held](fixed/ordering/bug-253-held-envelope-is-overtaken.md)
- [Bug 256: on a starved host, dials piled up until none could finish](fixed/ordering/bug-256-dials-pile-up.md)
- [Bug 633: after a short stall, a TWAP's slice took quotes whose cancels were waiting](fixed/ordering/bug-633-slices-passed-cancels.md)
- [Bug 681: a proposer panics if its early cut has a lane that gossip lacks](fixed/ordering/bug-681-early-cut-with-a-new-lane.md)
- [Bug 682: retired keys can insert a detour among a client's handovers](fixed/ordering/bug-682-a-forged-detour.md)
- [Bug 700: after dozens of restarts of most validators, their lanes drain slowly](fixed/ordering/bug-700-many-restarts-drain-slowly.md)
- [Bug 741: a cut that waits for laggards makes a slow block count as a halt](fixed/ordering/bug-741-a-lagging-cut-prolongs-a-halt.md)
- [Bug 750: a validator that reconnects and then jumps loses cancels that it has just received](fixed/ordering/bug-750-a-state-sync-drops-received-cancels.md)
- [Bug 836: a healthy validator holds a received cancel until a later taker has filled the quote](fixed/ordering/bug-836-held-cancel.md)
- [Bug 837: a validator whose lane is cut off calls cancels received](fixed/ordering/bug-837-received-while-cut-off.md)
- [Bug 854: a received cancel is lost if its validator is killed at once](fixed/ordering/bug-854-received-cancel-dies-with-its-validator.md)
- [Bug 864: one misconfigured bot stops another trader's cancels](fixed/ordering/bug-864-one-bot-shuts-out-cancels.md)
- [Bug 909: after a short split, a taker passes a cancel that a cut-off validator received](fixed/ordering/bug-909-short-split.md)
- [Bug 912: a lying proposer can leave out a received cancel on which no witness insists](fixed/ordering/bug-912-cancels-that-no-witness-insists-on.md)
- [Bug 925: with f down and over a third lagging, nothing fills](fixed/ordering/bug-925-laggards-stop-fills.md)
- [Bug 933: while over a third lag, a liar's lane can have them refuse honest cuts](fixed/ordering/bug-933-liars-lane-among-laggards.md)
- [Bug 937: many restarts in one halt stop fills for 15 to 20 s](fixed/ordering/bug-937-one-incarnation-a-block.md)
- [Bug 1164: f+1 validators whose links for orders are cut call a cancel received, while the rest trade past it](fixed/ordering/bug-1164-a-third-assures-a-cancel.md)
- [Bug 1250: a laggard that relays a lane has timely witnesses refuse honest cuts](fixed/ordering/bug-1250-laggards-as-relays.md)
- [Bug 1251: fills stop for 18 s if f crash just as a third get their orders again](fixed/ordering/bug-1251-crash-as-a-cut-off-ends.md)
- [Bug 1305: a reduce-only or triggered replacement was called received on one process's word](fixed/ordering/bug-1305-replacement-of-a-guard-not-assured.md)
- [Bug 1306: `placements_shed` called a cancel received that no block would carry out](fixed/ordering/bug-1306-shed-replacement-of-a-guard.md)
- [Bug 1307: an overload fired the dead-man switch of a bot that kept renewing it](fixed/ordering/bug-1307-overload-fires-a-renewed-switch.md)
- [Bug 1308: a restart of all validators kept a quote and lost its received cancel](fixed/ordering/bug-1308-restart-of-all-loses-a-cancel.md)
- [Bug 1309: a received cancel was passed over in the block that ended its key](fixed/ordering/bug-1309-cancel-of-a-key-that-ends.md)
- [Bug 1310: a received cancel is passed over if its key's revocation commits a block ahead of it](fixed/ordering/bug-1310-revocation-overtakes-a-cancel.md)
- [Bug 1311: the setting of a switch or a protection was called received when no block would heed it](fixed/ordering/bug-1311-void-setting-called-received.md)
- [Bug 1312: a cancel that a block took too soon to act counted as committed](fixed/ordering/bug-1312-cancel-committed-too-soon.md)
- [Bug 1440: trading reopened before the saved cancels of an absent validator had been carried](fixed/ordering/bug-1440-trading-reopens-before-saved-cancels.md)
- [Bug 1441: the replacement of a guard was called received, and a halt left the old order to fill](fixed/ordering/bug-1441-late-replacement-of-a-guard.md)
- [Bug 1442: a received cancel was ignored, since its key expired during a restart of all](fixed/ordering/bug-1442-key-expires-in-a-halt.md)
- [Bug 1443: a slow block traded on reports up to 5 s old, which narrowed P52](fixed/ordering/bug-1443-slow-blocks-on-older-reports.md)
- [Bug 1470: a taker can pass a received cancel whose holders were all killed](fixed/ordering/bug-1470-cancel-only-on-its-origins-disk.md)
- [Bug 1490: with a `halt_gap_us` of 0, a taker can pass a saved cancel after a restart](fixed/ordering/bug-1490-saved-cancels-with-no-halt-gap.md)
- [Bug 1491: a restart of a cancel's origin releases its holders](fixed/ordering/bug-1491-origins-restart-releases-holders.md)
- [Bug 1492: a holder that has restarted votes for takers past a cancel on its disk](fixed/ordering/bug-1492-restarted-holder-gives-its-word.md)
- [Bug 1510: a switch, a protection or a shrink was called received, and no block carried it out](fixed/ordering/bug-1510-received-but-not-carried-out.md)
- [Bug 1641: a replacement beyond the message rate removed a stop, and placed none](fixed/ordering/bug-1641-stop-replaced-beyond-the-rate.md)
- [Bug 1670: after a restart of all, every validator objected to the only cut that there was](fixed/ordering/bug-1670-all-object-and-none-can-carry.md)
- [Bug 1671: a restarted validator objected to a cut from before the cancel](fixed/ordering/bug-1671-restart-objects-to-an-early-cut.md)
- [Bug 1672: with f down, one validator whose connections for orders are cut makes every market stale](fixed/ordering/bug-1672-one-cut-lane-makes-markets-stale.md)
- [Bug 1673: a holder gives up on a received cancel after a restart](fixed/ordering/bug-1673-holders-give-up.md)
- [Bug 1674: an advert called a cancel saved that had only been taken over](fixed/ordering/bug-1674-taken-over-but-unsaved.md)
- [Bug 1710: a TWAP's slice passes received cancels while blocks come and read nothing](fixed/ordering/bug-1710-slices-in-blocks-that-read-nothing.md)
- [Bug 1800: a retiring validator loses cancels that it called received](fixed/ordering/bug-1800-a-leaver-loses-received-cancels.md)
- [Bug 1941: a validator with no book took orders that a reset then voided](fixed/ordering/bug-1941-orders-taken-before-a-reset.md)
- [Bug 1970: floors called a cancel received that its block could find too soon](fixed/ordering/bug-1970-received-cancel-found-too-soon.md)
- [Bug 1990: two rare ways past a floor](fixed/ordering/bug-1990-two-ways-past-a-floor.md)
- [Bug 2100: trading stops when f come back beside a few books that trail](fixed/ordering/bug-2100-witnesses-abstain-for-returners.md)
- [Bug 2120: trading resumed before a halt's cancels were read](fixed/ordering/bug-2120-a-pause-shorter-than-the-lag.md)
- [Bug 2230: a validator that had restarted took the orders of a halt](fixed/ordering/bug-2230-a-restart-forgets-a-halt.md)
- [Bug 2400: one slow block could stop every cancel's receipt](fixed/ordering/bug-2400-one-slow-block-stopped-receipts.md)
- [Bug 2480: slow clocks could date a block too early for a received cancel](fixed/ordering/bug-2480-slow-clocks-backdate-a-cut.md)
- [Bug 2665: a healthy validator dropped payments that it had called received](fixed/ordering/bug-2665-received-payments-are-dropped.md)
- [Bug 3020: mass quotes in an overload stopped all trading](fixed/ordering/bug-3020-mass-quotes-stop-trading.md)
- [Bug 3023: after a halt, a liquidation went to a stranger's low bid](fixed/ordering/bug-3023-a-pause-empties-the-book.md)
- [Bug 3025: a living validator dropped payments that it had called received](fixed/ordering/bug-3025-received-payments-were-dropped.md)
- [Bug 3027: two small validators' orders were first in every block](fixed/ordering/bug-3027-small-liars-are-always-first.md)
- [Bug 3029: after a burst had filled the links between validators, they stayed full](fixed/ordering/bug-3029-a-full-link-stays-full.md)
- [Bug 3040: an idle key kept another key's dead order alive](fixed/ordering/bug-3040-an-idle-key-kept-old-orders-alive.md)
- [Bug 3908: a crash lost payments that were called received](fixed/ordering/bug-3908-a-crash-loses-received-payments.md)
- [Bug 3909: after a halt, cancels got too little time, and forced orders met far bids](fixed/ordering/bug-3909-cancels-get-too-little-time-after-a-halt.md)
- [Bug 3922: a wallet's order could fill 330 s late](fixed/ordering/bug-3922-a-wallets-order-could-fill-330-s-late.md)
- [Bug 4105: a short pause held a deposit until its account was liquidated](fixed/ordering/bug-4105-a-pause-holds-a-deposit.md)
- [Bug 4106: a stranger's burst held a deposit until its account was liquidated](fixed/ordering/bug-4106-a-burst-holds-a-deposit.md)
- [Bug 4264: a burst still held a deposit if its account had an order waiting](fixed/ordering/bug-4264-a-burst-holds-a-deposit-behind-its-own-order.md)
- [Bug 4310: every lane stopped at once, eight seconds into an overload](fixed/ordering/bug-4310-every-lane-stopped-at-once.md)
- [Bug 4311: the verification of batches waited for the validator's traders](fixed/ordering/bug-4311-verification-waited-for-traders.md)
- [Bug 4313: the window shed a crash that blocks were carrying](fixed/ordering/bug-4313-a-crash-that-fitted-was-shed.md)
- [Bug 4314: a busy validator's gate served one stream in each turn of the lane's lock](fixed/ordering/bug-4314-one-stream-a-turn.md)
- [Bug 4315: a few liars that were probed in a row made answers count as slow](fixed/ordering/bug-4315-liars-probed-in-a-row.md)
- [Bug 4340: after a restart of all, every cancel from the outage was urgent](fixed/ordering/bug-4340-every-cancel-from-an-outage-was-urgent.md)
- [Bug 4363: a book that replayed kept its last blocks decoded for admission](fixed/ordering/bug-4363-news-for-admission-counted-in-blocks.md)

## fixed/recovery

- [Bug 06: validators that are one block behind throw away their books](fixed/recovery/bug-06-needless-jump.md)
- [Bug 07: replacing disks one at a time erases old blocks, transfers and signed orders](fixed/recovery/bug-07-replaced-disks.md)
- [Bug 09: a restart dropped every resting order, stop and TWAP](fixed/recovery/bug-09-restart-drops-orders.md)
- [Bug 10: committed outcomes were lost, even one that a client was told](fixed/recovery/bug-10-outcomes-lost.md)
- [Bug 11: the only honest holder of a block's batches prunes them](fixed/recovery/bug-11-sole-holder-prunes.md)
- [Bug 12: a cut that was asked for again and again pushed committed ones off the disk](fixed/recovery/bug-12-repeated-cut.md)
- [Bug 14: the book is reset although most honest validators hold it](fixed/recovery/bug-14-liars-and-a-lost-disk.md)
- [Bug 38: trading stops for as long as too few books are in touch](fixed/recovery/bug-38-too-few-books.md)
- [Bug 39: an empty book from a replayed reset stops trading for ten minutes](fixed/recovery/bug-39-empty-book.md)
- [Bug 48: the chain stays halted beside a survivor that has the whole ledger](fixed/recovery/bug-48-only-survivor.md)
- [Bug 56: a jump takes longer as the chain ages](fixed/recovery/bug-56-slow-jump.md)
- [Bug 58: rationing of checkpoints stops trading](fixed/recovery/bug-58-rationed-checkpoints.md)
- [Bug 91: outcomes are lost if every validator crashes and loses its saved book](fixed/recovery/bug-91-outcomes-lost-with-every-book.md)
- [Bug 106: one block that no peer has hides all older ones from a replaced disk](fixed/recovery/bug-106-lost-block-hides-older.md)
- [Bug 123: a liar that offered its ledger first kept an empty disk from ever catching up](fixed/recovery/bug-123-liar-offers-its-ledger-first.md)
- [Bug 141: liars held up a lone survivor's ledger, one after another](fixed/recovery/bug-141-liars-hold-up-a-survivors-ledger.md)
- [Bug 144: an interrupted go-ahead was called "not taken", though it was](fixed/recovery/bug-144-interrupted-go-ahead.md)
- [Bug 148: history listed the fills of blocks that had been given up](fixed/recovery/bug-148-history-of-given-up-blocks.md)
- [Bug 150: damage that showed during a replay kept a validator from ever starting](fixed/recovery/bug-150-damage-during-a-replay.md)
- [Bug 161: an observer that was killed in its first start never started again](fixed/recovery/bug-161-observer-killed-in-its-first-start.md)
- [Bug 172: the outcomes of given-up blocks were served as those of the new ones](fixed/recovery/bug-172-outcomes-of-given-up-blocks.md)
- [Bug 173: `status --wait ready` ended before a replaced disk had its old outcomes](fixed/recovery/bug-173-ready-before-the-past-is-whole.md)
- [Bug 174: a copy of a running validator's data was set aside as damaged](fixed/recovery/bug-174-copy-of-running-data.md)
- [Bug 175: blocks that only an observer had could not be restored](fixed/recovery/bug-175-observers-blocks.md)
- [Bug 189: a validator with an older `data/engine` never got the blocks between](fixed/recovery/bug-189-older-engine-leaves-a-hole.md)
- [Bug 190: after an archive was restored, a new disk got none of the older blocks](fixed/recovery/bug-190-restore-discards-old-blocks.md)
- [Bug 219: an old `data/damaged-*` folder made a start delete `data/engine`](fixed/recovery/bug-219-old-damaged-folder-deletes-the-engine.md)
- [Bug 220: on a chain over three hours old, a new disk did not list old finished orders](fixed/recovery/bug-220-new-disk-withholds-finished-orders.md)
- [Bug 221: fetched finished orders wait until unfilled ones of their age are pruned](fixed/recovery/bug-221-finished-orders-wait-for-pruning.md)
- [Bug 222: finished orders that few validators keep are lost when those replace their disks](fixed/recovery/bug-222-finished-orders-need-a-third.md)
- [Bug 231: the guide's steps restored no archive on a disk that had none](fixed/recovery/bug-231-restore-on-a-new-disk.md)
- [Bug 239: restoring an archive took away the blocks that a validator had jumped over](fixed/recovery/bug-239-restore-takes-jumped-blocks.md)
- [Bug 240: after an archive was restored, trading never resumed while one validator stayed down](fixed/recovery/bug-240-restored-books-wait-for-ever.md)
- [Bug 243: the guide restored a running validator's copy without its newest blocks](fixed/recovery/bug-243-copy-restored-without-its-newest-blocks.md)
- [Bug 244: the guide's copy of a linked `data/` held only the link](fixed/recovery/bug-244-copy-holds-only-a-link.md)
- [Bug 246: after a restore from a running validator's copy, the book was reset though one validator held all of it](fixed/recovery/bug-246-copy-of-the-book-needs-transactions.md)
- [Bug 270: volumes restored from snapshots forked the chain](fixed/recovery/bug-270-rolled-back-volumes.md)
- [Bug 281: a restored archive's older records were served unchecked](fixed/recovery/bug-281-restored-records-unchecked.md)
- [Bug 315: a book with nothing in it was held on to for 20 s](fixed/recovery/bug-315-blank-book-waits.md)
- [Bug 410: a validator waited 20 s for a checkpoint whose donors had all gone](fixed/recovery/bug-410-download-from-vanished-donors.md)
- [Bug 733: retired keys could vouch for an observer's book](fixed/recovery/bug-733-a-book-on-retired-keys.md)
- [Bug 734: retired keys could give a validator a false book](fixed/recovery/bug-734-a-validators-book-on-retired-keys.md)
- [Bug 751: when one disk of four survives, the first block can take over 10 s](fixed/recovery/bug-751-slow-start-after-one-survives.md)
- [Bug 800: founders that lost their disks signed a second chain](fixed/recovery/bug-800-founders-begin-a-second-chain.md)
- [Bug 801: founders that went back to before a decree reverted fills](fixed/recovery/bug-801-restored-founders-go-on.md)
- [Bug 802: a snapshot from before a move was trusted, and the chain forked](fixed/recovery/bug-802-snapshot-from-before-a-move.md)
- [Bug 807: a node said that it was whole before its history was](fixed/recovery/bug-807-ready-before-its-history.md)
- [Bug 808: a restore from a copy of a running validator drops every resting order](fixed/recovery/bug-808-a-torn-copy-drops-the-book.md)
- [Bug 809: a torn copy's newest blocks were given up in silence](fixed/recovery/bug-809-a-torn-copys-newest-blocks.md)
- [Bug 860: once the other founders had left, a wiped validator or a newcomer never caught up](fixed/recovery/bug-860-no-founder-left-to-ask.md)
- [Bug 861: the chain stayed halted if only a newcomer had the blocks](fixed/recovery/bug-861-only-a-newcomer-has-the-blocks.md)
- [Bug 871: with blocks of 20 ms or less, a wiped validator never got a book](fixed/recovery/bug-871-no-book-at-the-fastest-blocks.md)
- [Bug 901: finished orders were lost when one disk survived](fixed/recovery/bug-901-finished-orders-come-last.md)
- [Bug 902: a wiped validator voted before it had the past](fixed/recovery/bug-902-vote-before-the-past.md)
- [Bug 903: a cold store alone gave nothing back](fixed/recovery/bug-903-a-cold-store-alone.md)
- [Bug 904: a rollback of every validator reverted fills that an observer held](fixed/recovery/bug-904-rollback-of-all.md)
- [Bug 906: with a small `keep_blocks`, the book was dropped though one disk had it](fixed/recovery/bug-906-small-keep-blocks-drops-the-book.md)
- [Bug 907: a receipt of protocol 1 could become impossible to prove](fixed/recovery/bug-907-receipts-of-protocol-1.md)
- [Bug 908: candles vanished when pruning validators got new disks in turn](fixed/recovery/bug-908-replaced-disks-lose-candles.md)
- [Bug 916: a copy's old blocks could be believed on their commits alone](fixed/recovery/bug-916-a-copys-past-on-commits-alone.md)
- [Bug 1011: a rollback of every validator to young snapshots reverts fills](fixed/recovery/bug-1011-young-snapshots-of-all.md)
- [Bug 1012: the last copy of the book is refused if it needs a leaver's signature](fixed/recovery/bug-1012-last-copy-that-a-leaver-signed.md)
- [Bug 1020: the chain took over 10 s to resume from one surviving disk](fixed/recovery/bug-1020-a-slow-return-from-one-survivor.md)
- [Bug 1064: after a restore, validators withheld old blocks that they had, and those were lost](fixed/recovery/bug-1064-blocks-withheld-after-a-restore.md)
- [Bug 1072: the restore of a whole copy emptied `data/` and restored nothing, if a store was a mount](fixed/recovery/bug-1072-no-restore-beside-a-mount.md)
- [Bug 1131: blocks with a handover cannot be given up](fixed/recovery/bug-1131-given-up-seats-come-back.md)
- [Bug 1132: a backup made during a notice seats validators that the restored chain never decreed](fixed/recovery/bug-1132-backup-with-a-pending-decree.md)
- [Bug 1134: a backup from before blocks were given up stops the validator that is restored from it](fixed/recovery/bug-1134-backup-with-given-up-seats.md)
- [Bug 1135: a restarted observer with seeds showed its commit to nobody, and the chain forked beside it](fixed/recovery/bug-1135-seeded-observer-shows-no-commit.md)
- [Bug 1136: a retiring validator's go-ahead resumes the chain for only one block](fixed/recovery/bug-1136-leavers-go-ahead.md)
- [Bug 1153: what a mounted store has set aside breaks the manual's copy and restore](fixed/recovery/bug-1153-set-aside-data-breaks-copies.md)
- [Bug 1200: an observer beyond a handover did not stop founders that had gone back](fixed/recovery/bug-1200-observer-beyond-a-handover.md)
- [Bug 1201: a go-ahead reverted blocks that an archive's copy or the cold store held](fixed/recovery/bug-1201-go-ahead-beside-later-blocks.md)
- [Bug 1202: a validator from a snapshot with memory ignored an observer that held its own later signature](fixed/recovery/bug-1202-snapshot-with-memory-ignores-observers.md)
- [Bug 1203: a newcomer fetched no proof of the seats, and gave no status while it waited](fixed/recovery/bug-1203-newcomer-has-no-proof-and-no-status.md)
- [Bug 1204: after state sync, blocks with a change of seats could not be given up](fixed/recovery/bug-1204-state-sync-buries-given-up-seats.md)
- [Bug 1206: with the documented key for a bucket, every go-ahead was refused](fixed/recovery/bug-1206-bucket-key-refuses-go-aheads.md)
- [Bug 1207: a validator at block 218 refused a go-ahead because its store had block 144](fixed/recovery/bug-1207-store-doubt-outlasts-catching-up.md)
- [Bug 1215: an observer that prunes got no old candles](fixed/recovery/bug-1215-observers-get-no-old-candles.md)
- [Bug 1219: finished orders that a node had got back stayed `missed`](fixed/recovery/bug-1219-finished-orders-stay-missed.md)
- [Bug 1224: a validator that was slow to vouch dropped the next question](fixed/recovery/bug-1224-a-slow-voucher-drops-a-question.md)
- [Bug 1430: one damaged or unfinished file hid a whole cold store from a go-ahead](fixed/recovery/bug-1430-go-ahead-beside-an-unreadable-file.md)
- [Bug 1431: a go-ahead was taken beside a copy or a store that had told nothing](fixed/recovery/bug-1431-go-ahead-where-it-cannot-tell.md)
- [Bug 1500: a go-ahead reverted the blocks of a store that was mounted after the start](fixed/recovery/bug-1500-store-mounted-after-the-start.md)
- [Bug 1501: validators that refused a go-ahead signed the second chain anyway](fixed/recovery/bug-1501-refusers-sign-the-second-chain.md)
- [Bug 1502: any `--give-up` turned off the check of the cold store](fixed/recovery/bug-1502-any-give-up-covered-the-store.md)
- [Bug 1503: an unmounted store passed for an empty one if the disk remembered none of its files](fixed/recovery/bug-1503-a-store-that-no-disk-remembers.md)
- [Bug 1511: a pruning observer's list of orders had a silent hole](fixed/recovery/bug-1511-peers-vouch-for-pruned-orders.md)
- [Bug 1601: a stored file with no trailer was hidden by a lower one that was begun later](fixed/recovery/bug-1601-a-file-with-no-trailer-is-hidden.md)
- [Bug 1603: a retired validator took a go-ahead, which counted for nothing](fixed/recovery/bug-1603-a-retired-validators-go-ahead.md)
- [Bug 1604: a wiped validator said `Whole past: yes` at block 0](fixed/recovery/bug-1604-whole-past-at-block-0.md)
- [Bug 1630: validators that refused a go-ahead signed the second chain one block later](fixed/recovery/bug-1630-refusers-sign-after-a-kept-lock.md)
- [Bug 1631: a search that failed was told to nobody](fixed/recovery/bug-1631-a-refusal-is-told-to-nobody.md)
- [Bug 1632: one bad file hid the later blocks of a store's sound files](fixed/recovery/bug-1632-a-bad-file-hides-the-sound-ones.md)
- [Bug 1658: what was passed over while a store had lost a block's record was never fetched](fixed/recovery/bug-1658-passed-over-for-a-lost-record.md)
- [Bug 1664: an archive that was restored onto an empty disk stopped go-aheads](fixed/recovery/bug-1664-empty-replaced-archive.md)
- [Bug 1701: a restore after a start on an empty disk stopped go-aheads](fixed/recovery/bug-1701-set-aside-at-block-zero.md)
- [Bug 1862: a new disk, and a rebuilt book, synced once for each block](fixed/recovery/bug-1862-a-sync-for-each-block.md)
- [Bug 2261: a survey of the old store could count for an adopted one](fixed/recovery/bug-2261-a-survey-of-the-old-store.md)
- [Bug 2320: an import of a given-up block was taken in a second round](fixed/recovery/bug-2320-importing-a-given-up-block.md)
- [Bug 2321: a copy that the node was lending stopped a go-ahead](fixed/recovery/bug-2321-a-lent-copy-stops-a-go-ahead.md)
- [Bug 2340: a long replay waited for its own checkpoints](fixed/recovery/bug-2340-replay-waits-for-checkpoints.md)
- [Bug 2500: a go-ahead on a given-up backup reverted a later timeline, and said that nothing later existed](fixed/recovery/bug-2500-a-go-ahead-on-a-given-up-backup.md)
- [Bug 2501: `restore --archive` kept given-up blocks, if they were higher than the backup's](fixed/recovery/bug-2501-an-archive-of-a-later-timeline.md)
- [Bug 2502: a validator that came back after a rollback was told to have the whole network stopped](fixed/recovery/bug-2502-advice-to-a-validator-that-returns.md)
- [Bug 2503: after a rollback across a change of seats, clients never worked again](fixed/recovery/bug-2503-clients-keep-a-given-up-handover.md)
- [Bug 2504: a validator learnt a given-up handover again, and could then never start](fixed/recovery/bug-2504-a-given-up-handover-comes-back.md)
- [Bug 2540: liars could have nearly every ledger written](fixed/recovery/bug-2540-liars-have-every-ledger-written.md)
- [Bug 2660: an observer or a cold store with lower blocks of a later timeline stopped no go-ahead](fixed/recovery/bug-2660-lower-blocks-of-a-later-timeline.md)
- [Bug 2661: a validator that had just fallen into doubt took a go-ahead with no search](fixed/recovery/bug-2661-a-go-ahead-with-no-search.md)
- [Bug 2662: a node whose newest block was an opening block never gave it up](fixed/recovery/bug-2662-a-given-up-opening-block.md)
- [Bug 2663: a validator that fetched the chain took given-up blocks from a peer that still had them](fixed/recovery/bug-2663-given-up-blocks-are-fetched.md)
- [Bug 2664: nodes that held a given-up change of seats never heard of the rollback](fixed/recovery/bug-2664-a-given-up-seat.md)
- [Bug 2667: after the loss of every disk, the empty book of the genesis held up the true one for 5 s](fixed/recovery/bug-2667-the-empty-book-goes-first.md)
- [Bug 2668: a backup of the data took in any file that lay in `data/`, even a backup of the keys](fixed/recovery/bug-2668-a-backup-in-a-backup.md)
- [Bug 2669: given-up blocks in a cold store hid the true later ones from `halyard recover`](fixed/recovery/bug-2669-given-up-files-hide-true-ones.md)
- [Bug 2781: one old disk put off a reset by 25 s](fixed/recovery/bug-2781-an-old-snapshot-puts-off-a-reset.md)
- [Bug 3000: a go-ahead for one block counted for an earlier one](fixed/recovery/bug-3000-a-go-ahead-passes-to-an-older-block.md)
- [Bug 3001: `restore --archive` joined two timelines](fixed/recovery/bug-3001-a-restore-splices-two-timelines.md)
- [Bug 3003: a snapshot of an observer's disk restored with no resting order](fixed/recovery/bug-3003-a-checkpoint-ahead-of-the-archive.md)
- [Bug 3005: a second mark that was switched off vouched for an old record](fixed/recovery/bug-3005-a-second-mark-left-behind.md)
- [Bug 3009: after `restore --archive`, the printed go-ahead was refused](fixed/recovery/bug-3009-a-folder-with-only-a-book-stops-the-go-ahead.md)
- [Bug 3014: an observer with one upstream waited for its book for ever](fixed/recovery/bug-3014-an-observer-waits-for-its-book.md)
- [Bug 3015: honest upstreams gave an observer false batches](fixed/recovery/bug-3015-honest-upstreams-give-false-batches.md)
- [Bug 3016: an observer that lost its disk never caught up, if a decree had seated its upstream](fixed/recovery/bug-3016-an-observer-forgets-its-upstream.md)
- [Bug 3030: on a slow link, a validator with a new disk never got a book](fixed/recovery/bug-3030-a-snapshot-never-arrives.md)
- [Bug 3903: `recover` advised a go-ahead from block 0 while a peer had the backup](fixed/recovery/bug-3903-a-go-ahead-from-block-0.md)
- [Bug 3914: `--give-up` could revert true blocks that the operator was never shown](fixed/recovery/bug-3914-give-up-reverts-blocks-that-were-never-shown.md)
- [Bug 3951: recovery had traps that needed a person](fixed/recovery/bug-3951-recovery-has-traps-that-need-a-person.md)
- [Bug 4000: an observer saved a block before its batches](fixed/recovery/bug-4000-an-observer-saves-a-block-before-its-batches.md)
- [Bug 4001: a copy that was moved out of `data/` and back was not searched](fixed/recovery/bug-4001-a-copy-that-was-moved-back-is-not-searched.md)
- [Bug 4104: the first founder of a network that had grown never healed a damaged disk](fixed/recovery/bug-4104-the-first-founder-never-heals.md)
- [Bug 4146: a bucket that hung held `halyard recover`](fixed/recovery/bug-4146-a-hung-bucket-holds-the-go-ahead.md)
- [Bug 4200: a retired seat's key passed for an upstream, and was sent orders](fixed/recovery/bug-4200-a-retired-key-passes-for-an-upstream.md)
- [Bug 4232: keys that lacked the cold store's ID let a node adopt a bare mount point](fixed/recovery/bug-4232-keys-without-the-stores-id.md)
- [Bug 4233: a restore over a damaged store kept a useless book](fixed/recovery/bug-4233-a-restore-kept-a-useless-book.md)
- [Bug 4234: a backup with a damaged volume was called verified](fixed/recovery/bug-4234-a-verified-backup-with-a-damaged-volume.md)
- [Bug 4235: a killed restore by root locked the node out of a linked store](fixed/recovery/bug-4235-a-killed-restore-by-root-on-a-linked-store.md)
- [Bug 4236: in a halt, a validator that returned after a rollback was given wrong advice](fixed/recovery/bug-4236-wrong-advice-to-a-returning-validator.md)
- [Bug 4237: forgetting removed the link to the engine's log](fixed/recovery/bug-4237-forgetting-removed-the-link-to-the-log.md)
- [Bug 4241: an observer stopped sending orders to a validator once its retirement was announced](fixed/recovery/bug-4241-an-observer-retires-its-upstream-early.md)
- [Bug 4290: with a small `keep_blocks`, a newcomer never got a book](fixed/recovery/bug-4290-a-spare-proved-no-step.md)
- [Bug 4350: a trailing book could take the slower of replaying and fetching](fixed/recovery/bug-4350-the-slower-of-replaying-and-fetching.md)
- [Bug 4351: a trailing book pinned ledgers that it never used](fixed/recovery/bug-4351-a-trailing-book-pins-ledgers-that-it-never-uses.md)

## fixed/screen

- [Bug 168: the screen signed by an old index after its tab was hidden](fixed/screen/bug-168-old-index-after-a-hidden-tab.md)
- [Bug 216: the screen's dialog could send a payment again while its outcome was unknown](fixed/screen/bug-216-dialog-repeats-a-lost-payment.md)
- [Bug 249: after a save that failed in part, the Exits dialog worked from the old orders](fixed/screen/bug-249-exits-dialog-stale.md)
- [Bug 332: slips on the screen cost money](fixed/screen/bug-332-slips-on-the-screen.md)
- [Bug 813: after the wallet changes account, Deposit charges one and credits the other](fixed/screen/bug-813-deposit-from-another-account.md)
- [Bug 826: the screen hides a paid deposit, waits for ever for one that was sped up, and shows an old one as new](fixed/screen/bug-826-screen-loses-a-deposit.md)
- [Bug 827: Edit moves an entry past its own stop](fixed/screen/bug-827-edit-passes-its-own-stop.md)
- [Bug 852: the screen shows a shrunk order as filled at its old size, and gives false reasons and estimates](fixed/screen/bug-852-false-words-on-the-screen.md)
- [Bug 1147: the screen withdraws to the address of the trader's own subaccount](fixed/screen/bug-1147-screen-pays-a-subaccount.md)
- [Bug 1237: the screen waits for ever if the wallet cancels the approval](fixed/screen/bug-1237-screen-waits-for-a-cancelled-approval.md)
- [Bug 1920: the screen pays twice after a reload](fixed/screen/bug-1920-paid-twice-after-a-reload.md)
- [Bug 1921: a withdrawal goes to an address that nobody can spend from](fixed/screen/bug-1921-withdrawal-to-nobody.md)
- [Bug 1922: an edit ends the order that it cannot change](fixed/screen/bug-1922-edit-loses-the-order.md)
- [Bug 1923: a refused order is called unknown for 30 s](fixed/screen/bug-1923-refusal-called-unknown.md)
- [Bug 1924: the screen promises a payment, hides a liquidation and takes a mistyped key](fixed/screen/bug-1924-screen-misleads.md)
- [Bug 3047: "60.000" armed a stop at $60, and `--closing-cost 0.5` signed 50%](fixed/screen/bug-3047-numbers-with-two-readings.md)
- [Bug 3048: adding a stop turned a partial take-profit into a market order for everything](fixed/screen/bug-3048-a-stop-changed-the-take-profit.md)
- [Bug 3066: the screen gave wrong sizes, sums and fees, and never said how a vault's request ended](fixed/screen/bug-3066-wrong-sizes-sums-and-fees.md)
- [Bug 3067: the screen's messages named no cause, or a wrong one](fixed/screen/bug-3067-messages-with-no-cause.md)
- [Bug 4180: the screen's histories left out an hour between two days](fixed/screen/bug-4180-a-day-with-its-last-hour-twice.md)
- [Bug 4254: the screen said that a deposit had gone back, when nearly all of it had bought shares](fixed/screen/bug-4254-a-cut-deposit-is-said-to-have-gone-back.md)

## fixed/storage

- [Bug 08: `keep_blocks` destroys the receipts of withdrawals](fixed/storage/bug-08-pruned-receipts.md)
- [Bug 15: `reindex`, or damage to the index, deletes history that cannot be rebuilt](fixed/storage/bug-15-reindex-deletes-history.md)
- [Bug 47: the disk fills although `keep_blocks` is set](fixed/storage/bug-47-disk-fills.md)
- [Bug 49: one flipped bit in the block store, and a validator never starts again](fixed/storage/bug-49-flipped-journal.md)
- [Bug 50: one flipped bit silenced a validator that said that it voted](fixed/storage/bug-50-flipped-record.md)
- [Bug 59: A panic in serving clients ended the validator, and a replay that hung did so at every start](fixed/storage/bug-59-panics-and-hung-replays.md)
- [Bug 60: repair never resent a vote in a network of four, and a start on a full disk could hang](fixed/storage/bug-60-repair-and-full-disk.md)
- [Bug 85: a kill during a rebuild hides history, and one missing file makes the archive delete its tables](fixed/storage/bug-85-killed-rebuild.md)
- [Bug 86: receipts, the genesis and configs are empty after a power cut](fixed/storage/bug-86-unsynced-files.md)
- [Bug 88: a kill while data is set aside parts its two stores](fixed/storage/bug-88-killed-move.md)
- [Bug 94: A validator with an empty disk never caught up where peers prune their blocks](fixed/storage/bug-94-ledger-of-a-pruned-block.md)
- [Bug 110: Outcomes went with their blocks, sooner than a node said](fixed/storage/bug-110-outcomes-pruned-with-blocks.md)
- [Bug 111: Where all prune, replacing disks erased payments that were to be kept](fixed/storage/bug-111-history-outlasts-blocks.md)
- [Bug 191: what a damaged log took from the outcomes' store was not fetched again](fixed/storage/bug-191-damaged-outcomes-log.md)
- [Bug 192: fills whose transactions nobody has cannot be given to a new disk](fixed/storage/bug-192-fills-without-transactions.md)
- [Bug 211: a disk that was full for a moment left a validator that never voted again](fixed/storage/bug-211-mute-after-a-full-disk.md)
- [Bug 218: a node that started with its clock ahead dropped all its outcomes](fixed/storage/bug-218-start-with-clock-ahead-drops-outcomes.md)
- [Bug 232: outcomes that were written while the clock was behind were dropped early](fixed/storage/bug-232-clock-behind-drops-outcomes.md)
- [Bug 271: one flipped bit in a database's log silently dropped synced writes](fixed/storage/bug-271-flipped-bit-in-a-log.md)
- [Bug 272: a full disk deadlocked a validator, or left it unable to prune](fixed/storage/bug-272-full-disk.md)
- [Bug 805: a hole in a cold store kept a node from every older block](fixed/storage/bug-805-a-hole-in-a-cold-store.md)
- [Bug 842: with its cold store down, a node fetched and gave no receipts](fixed/storage/bug-842-no-receipts-while-the-store-is-down.md)
- [Bug 865: a slow cold store stops recent answers, and `halyard cancel`](fixed/storage/bug-865-a-slow-store-stalls-recent-answers.md)
- [Bug 868: a node could not start with an empty `data/archive`, or with damage in a store that is a mount](fixed/storage/bug-868-stores-that-are-mounts.md)
- [Bug 869: one wrong bit in a volume kept a validator down](fixed/storage/bug-869-one-bit-passes-for-a-later-release.md)
- [Bug 870: a reindex that failed emptied the history, and it failed on relative paths](fixed/storage/bug-870-a-failed-reindex-empties-the-history.md)
- [Bug 877: a bucket with Object Lock took no volume](fixed/storage/bug-877-object-lock.md)
- [Bug 880: after a power cut, a sound database is taken for damaged](fixed/storage/bug-880-power-cut-taken-for-damage.md)
- [Bug 1069: a new observer cannot start while its upstream's cold store fails](fixed/storage/bug-1069-an-observer-waits-for-a-failing-store.md)
- [Bug 1151: a pruning observer that was killed, and was down for long, set its history aside](fixed/storage/bug-1151-killed-observer-drops-its-history.md)
- [Bug 1154: a new disk could not get candles that all its peers had](fixed/storage/bug-1154-borrowed-candles-are-not-lent.md)
- [Bug 1155: going back to 0.2.0 counted borrowed candles twice](fixed/storage/bug-1155-going-back-doubles-candles.md)
- [Bug 1216: a kill left a gap in the history of a node that keeps few blocks](fixed/storage/bug-1216-a-gap-after-a-kill.md)
- [Bug 1217: a node said `Whole past: yes` though its cold store had lost a file](fixed/storage/bug-1217-whole-past-with-a-lost-file.md)
- [Bug 1218: a check for a replay could wait for a slow cold store in an ordinary turn](fixed/storage/bug-1218-a-replay-check-waits-for-the-store.md)
- [Bug 1220: after the archive's disk filled, lowering `keep_blocks` pruned nothing](fixed/storage/bug-1220-a-full-archive-is-not-pruned.md)
- [Bug 1221: on a full disk, lowering `history.keep` freed none of the history's volumes](fixed/storage/bug-1221-history-volumes-on-a-full-disk.md)
- [Bug 1222: after a rescue, candles under an hour left out trades and named no gap](fixed/storage/bug-1222-minutes-after-a-loan-of-hours.md)
- [Bug 1450: one wrong bit took a pruning node's old candles, and it said `Whole past: yes`](fixed/storage/bug-1450-damage-takes-old-candles.md)
- [Bug 1451: a node said `Whole past: yes` though a file of its cold store was cut short](fixed/storage/bug-1451-whole-past-with-a-cut-file.md)
- [Bug 1485: one wrong bit in a cold store's file loses every block of it](fixed/storage/bug-1485-reclaim-drops-a-whole-volume.md)
- [Bug 1512: after one wrong bit, a pruning observer refuses its lists](fixed/storage/bug-1512-damage-is-not-referred.md)
- [Bug 1610: an index that was salvaged while its cold store was down kept a gap, and said `Whole past: yes`](fixed/storage/bug-1610-salvage-without-the-store.md)
- [Bug 1651: a bucket that throttled was said for a day to have lost files](fixed/storage/bug-1651-throttling-taken-for-loss.md)
- [Bug 1652: mending the history from a cold store held up new fills, and a stop](fixed/storage/bug-1652-mending-holds-up-new-fills.md)
- [Bug 1654: a new disk filled more slowly than the chain grew, if its peers used a bucket](fixed/storage/bug-1654-a-round-trip-for-each-value.md)
- [Bug 1655: a node does not fetch again what its cold store has lost](fixed/storage/bug-1655-lost-files-are-not-fetched.md)
- [Bug 1656: a new disk fills slowly, or never, from peers with large blocks or very slow stores](fixed/storage/bug-1656-large-blocks-from-a-slow-store.md)
- [Bug 1681: a store that was replaced while still empty got no mark](fixed/storage/bug-1681-replaced-store-is-never-marked.md)
- [Bug 1700: after one slow step, a gap in the history was never mended](fixed/storage/bug-1700-gap-unmended-after-a-slow-step.md)
- [Bug 1702: a stored file that always gave 500 was not noticed, and hid all older blocks from a new disk](fixed/storage/bug-1702-a-file-that-always-gives-500.md)
- [Bug 1840: on an ordinary cloud volume the chain stops for seconds](fixed/storage/bug-1840-twins-stop-the-chain-on-a-capped-disk.md)
- [Bug 1841: a start syncs every saved cut in turn](fixed/storage/bug-1841-a-start-syncs-every-cut.md)
- [Bug 1860: volumes moved to a bare mount point](fixed/storage/bug-1860-volumes-move-to-a-bare-mount-point.md)
- [Bug 1861: a bucket that could not be read got the same volume every second](fixed/storage/bug-1861-the-same-volume-every-second.md)
- [Bug 1863: the whole history waited for the cold store, to check one old valuation](fixed/storage/bug-1863-an-old-valuation-waits-for-the-store.md)
- [Bug 2300: a verified backup could have a database that does not open](fixed/storage/bug-2300-a-backup-with-an-empty-database.md)
- [Bug 3002: `restore --check` passed a backup whose old blocks were gone](fixed/storage/bug-3002-the-check-passes-a-damaged-backup.md)
- [Bug 3017: data that was set aside stayed on a mounted store for ever](fixed/storage/bug-3017-set-aside-data-stays-on-a-mount.md)
- [Bug 3034: a busy validator took up to 130 s to save its book](fixed/storage/bug-3034-a-busy-validator-cannot-save-its-book.md)
- [Bug 3907: a node with no data adopted a bare mount point as its cold store](fixed/storage/bug-3907-a-node-with-no-data-adopts-a-bare-mount-point.md)
- [Bug 3910: `backup` said "verified" after checking only hashes](fixed/storage/bug-3910-verified-meant-only-hashes.md)
- [Bug 4040: the saving of floors could keep a witness from the log of batches](fixed/storage/bug-4040-floors-keep-a-witness-from-the-log.md)
- [Bug 4141: a disk that filled while its store was down stayed full when that was back](fixed/storage/bug-4141-a-full-disk-never-reaches-its-store.md)
- [Bug 4142: reindex could not mend the orders' history after a store had lost a file](fixed/storage/bug-4142-reindex-never-mends-orders.md)
- [Bug 4341: a replay from a cold disk read its batches one at a time](fixed/storage/bug-4341-a-cold-replay-read-batch-by-batch.md)

## fixed/testing

- [Bug 82: `make model` failed on 8% of its seeds](fixed/testing/bug-82-model-fails.md)
- [Bug 83: checks that are weaker than their promises](fixed/testing/bug-83-weak-checks.md)
- [Bug 84: false alarms, and tests that need a quiet machine](fixed/testing/bug-84-false-alarms.md)
- [Bug 93: The lab took minutes to read the accounts after a run](fixed/testing/bug-93-lab-reads-accounts-slowly.md)
- [Bug 227: the thief's referee asked more for a stop than its account's share](fixed/testing/bug-227-referee-asks-more-than-a-share.md)
- [Bug 879: a parallel make installs the screen's packages twice at once](fixed/testing/bug-879-parallel-make-races.md)
- [Bug 1400: a lab run failed if a lie found no chance](fixed/testing/bug-1400-lies-left-to-chance.md)
- [Bug 1410: the storm never ran its rule that healthy nodes call cancels received](fixed/testing/bug-1410-a-rule-that-never-ran.md)
- [Bug 2140: The lab's preload waited for requests that a failed connection had lost](fixed/testing/bug-2140-the-preload-waits-for-lost-requests.md)
- [Bug 4181: the screen's test of forgeries could fail on a busy machine](fixed/testing/bug-4181-forged-was-shown-for-a-second.md)
- [Bug 4300: The lab's tables blamed a queue for the votes that liars withheld](fixed/testing/bug-4300-withheld-votes-counted-as-a-queue.md)
- [Bug 4331: the lab could not finish `power-loss.toml`](fixed/testing/bug-4331-the-lab-could-not-resume-after-a-power-cut.md)
- [Bug 4332: the lab's clients sent cancels again sooner than the SDKs do](fixed/testing/bug-4332-the-lab-kept-an-overload-going.md)
- [Bug 4333: the lab could not collect a block of over 65,536 fills](fixed/testing/bug-4333-the-lab-could-not-collect-a-large-block.md)
- [Bug 4361: the lab's liars were slow even while they were honest](fixed/testing/bug-4361-liars-ran-untuned.md)
- [Bug 4390: the patch that undoes the rule of one encoding undid only part of it](fixed/testing/bug-4390-half-of-a-fix-undone.md)
- [Bug 4400: a test of mending counted blocks while the index rested](fixed/testing/bug-4400-a-test-of-mending-counted-blocks-while-the-index-rested.md)

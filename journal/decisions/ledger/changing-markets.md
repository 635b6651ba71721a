# Listing, changing and settling markets

Status: current.

**The problem.** Nothing could change after genesis. No market could be listed, fees could not be paid out, and a position of $45 in a coin that had lost its price locked an account of $100,000.
[Decrees](../operations/decrees.md) existed, but could only begin a protocol. Options that have no figure here were turned down by reading, and were not built.

## How any part asks for the terms

About 250 lines outside tests read `genesis.Markets`, `Rules` or `Custodians`.

| Option | Verdict |
|---|---|
| A new `Terms` type, passed everywhere | Every signature changes, and seats would change them again |
| Amend the genesis in place | Its hash is the network's identity in five stores, and old blocks need old terms |
| **A copy of the genesis for each charter, which keeps the founding hash** | Whatever judged by a genesis judges by a charter. The flow pays one comparison a block |

The cost is that the compiler cannot tell the two apart, so a reader of the founding markets is found only by review or by a test.

Most readers want a name, a tick or a lot, which never change. So the APIs and history use the newest terms, pending ones included, and need no height.

## A batch of a charter that is not known yet

A verdict must be the same on every node, whenever its batch came. A request in a new market and a deposit by new custodians are void under one charter and sound under the next.

| Option | Verdict |
|---|---|
| Hold the batch back until its charter is known | A liar names charter 1,000, and it is held for ever. Protocol 1's void batches name any charter at all |
| Drop it | The same batches are in committed cuts, so a late node could not replay them |
| Verify the held ones when a charter commits | Races with a jump, and with pools that are being verified |
| **Call it void but undecided, and verify it when a block reads it** | One place, `Span.Under`, which every matcher passes. A caller may verify with any old history, as observers do |

An author must agree with its peers too. Its gate may be a block behind or ahead of its writer, and it takes its own batches for sound. So the writer leaves out an envelope that its charter would void.
The sender gets no outcome and must send it again. Once custodians have been replaced, that checks each deposit's attestations a second time at its first validator.

A batch may still name the old charter and carry the retired custodians' deposits. The ledger refuses them, but the matcher used to share out room on gossip's word. It now checks them itself when a block has such a batch.
Numbering custodians for ever, as seats will be, would have made that check free, but an attestation has one byte for the number.

## A day's notice of higher margins

| Option | Verdict |
|---|---|
| Notice by publishing the file | Nothing enforces it |
| A charter that is pending for a day | Only one may be pending, so a leaked key could not be replaced meanwhile |
| Let a later decree withdraw it | Charters would no longer only grow, and a batch's verdict could change |
| Announce, then enact by a second decree | Two rounds of 41 offline signatures |
| **The charter begins as usual, and schedules the margins for a time** | One signing, and it holds up nothing |

The time is in the decree, so an operator who is offline sees it. It counts from the expiry, since the decree may be sent at any moment before that.

## Settlement

The index moves to the price like any other move. So the proof that bankruptcies can always be covered holds unchanged, and the positions that remain are solvent and close with no change of equity.

- **The price is known in advance.** For a minute two accounts could open a sure winner against a sure bankrupt, or a loser could withdraw. So the market counts as stale from the commit, which already forbids both.
  Before the commit, only the operators can close that gap, by not reporting the price.
- **No new fill kind or refusal code.** db3998e8's clients would refuse the fill, and might not read the statement. So the fills are deleveragings, and orders get `unknown_market`.
- **A fixed price is no sign of life.** "Withdrawals stop if every market is stale" had to leave settled markets out, or one settlement would have turned it off for good.
- **A gate refuses a whole envelope for one bad order.** That would have stopped a maker's quotes in 39 markets because one was settled. Such an envelope now passes, and the block drops the one order.
- Who pays into insurance uses an address, and not a new action, for the same clients' sake. It also works from a wallet.

A bankruptcy's plan assumes that margins, prices and balances stand still. Holding back the whole charter would have made the custodians and the seats of a height depend on the ledger.
So only the terms of markets that exist, and payouts, wait.

## Which rules can change

Five. The block interval, the nonce window, lifetimes and the domains give meaning to signatures that are already resting. History derives past rates from the funding interval.
A higher least order would evict resting orders as they filled, and the least deposit and the limits per dollar of equity would trim accounts that had done nothing. None of those was asked for.

## Prices

Settings already reloaded. But a stream subscribes once, so a listing has to reconnect every source, on all validators in the same second. The new reader starts with the old one's quotes, or every market would go stale.
`symbols` refuses a name that is no market, to catch slips, and the config is read before any ledger. So `more_markets` names the others.

## Measured

`workloads/changing-network.toml` ran with 10 validators, 3 of them liars, at scale 0.02 (2,400 messages a second, 60,000 resting orders), on 14 cores of a machine whose load was over 100.
Every promise that it exercised was kept over 779 heights, with 19,763 sums and balances exact to the micro.

| Charter | From height | Fault as it began | Seen |
|---|---|---|---|
| A listing, and a margin that triples | 114 | Lies | The new market had 1,529 trades |
| New fees | 338 | Three validators paused | Every fee was the charter's |
| A payout | 458 | All ten killed at 457 | |
| The busiest market is settled | 588 | Lies | 355 fills closed its positions, and its 17,710 orders were dropped |

Two validators then came back on old disks. The lab calls the load "not sustained" from the kill on: its traders go on sending to the settled market, and those orders never fill.
A first run, with 13 validators and 256 blocks of notice, was void. Liars slowed the blocks so much that no charter began while its fault was due, so the workload now has 48.

Nothing was run at 60 validators, and the cost to a network with no decrees was not measured. The storm settles only a market that its crowd does not trade, and the thief's games list none.

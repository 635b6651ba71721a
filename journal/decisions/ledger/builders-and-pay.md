# Builders' fees, referrals and validators' pay

Status: current. The rules are in [the manual](../../../docs/trading/fees.md#builders).

## The problem

Nothing paid a front end or a validator. An approval of a builder was even answered `ok`, and never recorded.

## How a native order names its builder

| Option | Verdict |
|---|---|
| A new field of the order | Released clients decode the orders behind a fill, and would refuse every block that had one |
| Spare bits of the expiry | Too few for an address, and released clients would show a false expiry |
| A sibling action in the envelope | Each filled order would carry a second leaf and its path |
| **An approval that binds a builder and a rate to one trading key** | Taken. It adds no byte to an order. A front end has a key of its own anyway. It cannot vary its fee by order |

An EIP-712 order names its builder as on Hyperliquid, since a block carries its whole request already.

## Where the money comes from

- A builder's fee is taken after the fill has passed, from what the account can spare. So the book's margin checks, its depth and its digests know nothing of builders, and no order is dropped for one. A trader at the brim pays less.
- The shares of referrers and validators come from the treasury's part of the same fill, after any rebate. They are taken out of what a market has paid in, or the insurance fund would pay them back a second time. So a ring gains nothing.
- Rewards are held until they are claimed. Paying them at each fill would make a builder's account a party to every block, and could change its margin between two fills.
- A vault pays no builder and has no referrer, since its leader could be both.

## Who is at work

| Option | Verdict |
|---|---|
| The votes in the last commit | The ledger does not see them, since witnesses fix a header before any proposer has a commit. A proposer also chooses which votes beyond two thirds to include, so far validators would go unpaid |
| The witnesses in the certificate | The proposer picks f + 1 of them |
| A recent signed price report | The first version. A validator that reported prices and never voted was paid |
| That, and the report's own flag that it is unready | It is the validator's own word |
| A precommit of its own in its report | It can be signed after the block |
| **A recent report, and not over half of the power naming it as silent** | Taken |

Every validator sends its votes straight to every other, so each knows whose it gets. Its signed report names the seats from which it has had none for 5 s, and any proposer of the last ten seconds could have brought that.
A third that lies can neither take a seat's pay nor shield it. An absent seat's share stays in the treasury, so nobody gains by leaving a rival out or by naming it.

Released clients refuse a report with a new field, so the seats follow the prices as negative ones. That costs a byte or two for each silent seat, and nothing while all vote. With 1,024 markets there is no room, and pay then follows reports alone.

**What it does not catch.** A vote counts if it comes on the seat's own connection, however late, and its signature is not checked for this. A changed program that follows the chain could send a worthless vote every few seconds.
Counting only votes that were in time would stop that, and would also stop the pay of an honest validator that is far from a close two thirds. The storm's schedule `mute` has a validator that reports prices and does not vote, and requires that it earn nothing.

## Cost

The target is 5% of a validator's CPU at the peak, with a builder on every order and 10,000 vaults. **The median of four pairs is 4.1%, and the worst 9.8%.** So it is met narrowly, and within the noise of the machine.

The method is `halyard-lab rig workloads/short-peak.toml --cores 8`, with and without `--builders`, on an idle AMD EPYC of 32 cores: 120,000 messages and 2,300 fills a second, for 20 s.
Each of 20,000 accounts pays one of 100 builders and has one of 1,000 referrers. The vaults do not trade, and validators have no share.

| | Cores without | With | More by |
|---|---|---|---|
| Each block rewrites its earners' records; the runs alternate | 1.66, 1.45, 1.55 | 1.67, 1.57, 1.73 | 7.7%, of the medians |
| With the tab; each pair runs at once, on the two halves of the machine | 1.51, 1.40, 1.52, 1.22 | 1.54, 1.45, 1.59, 1.34 | 2.0%, 3.6%, 4.6%, 9.8% |

In the worst pair the checking of signatures, which is the same work in both, took 21% more. Two further pairs are left out, since the host kept their cores waiting for over 400 s in all: one did not carry the load, and the other gave 14% with a quarter of its vaults.
The two rows differ in method and in other changes to the validator, so the tab's own gain is not measured well. The extra allocation fell from 12 to 7 MB a second.

**The tab** is one flat record of the last minute's earnings, in order of address. A block merges its own into that, and no longer rewrites some 800 records in a cold trie. A referrer who is on it is known to exist, which saves loading that account.
Claims and views add the tab to the record, so nothing that a user sees has changed.

`BenchmarkPhases/builders-and-busy-vaults` also has a tenth of the accounts trade for their vaults. Its first profile had 16 ms a block for two prices in big integers on each order of a vault.
Comparing products instead took allocation from 31 to 23 MB a block. No whole validator has been timed with busy vaults.

**What stands in the way** is one cold lookup in the registry for each party to a block's fills, about 2 µs each, and the collector's walk over the registry's pointers.
The roofline is one cache miss for each side of a fill. An account's builder and referrer, kept beside its flat record, would come near it.

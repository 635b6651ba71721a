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
| The votes in the last commit | The ledger does not see them. A proposer chooses which votes beyond two thirds to include |
| The witnesses in the certificate | The proposer picks f + 1 of them |
| **A recent signed price report** | Taken. Any proposer of the last ten seconds could have brought it, and each voter checks it already |

An absent seat's share stays in the treasury. If it went to the others, leaving a rival out would pay.
**So pay does not follow votes:** a validator that reports prices and never votes is paid, and `GetPay` counts missed reports.

## Cost

The target is 5% of a validator's CPU at the peak, with a builder on every order and 10,000 vaults. **It is not shown.** No whole validator was timed with them.

`BenchmarkPhases` matches a quarter of a second of the peak in each block, with 715 fills. In `builders` each of 20,000 accounts pays a builder and has a referrer, validators have a share, and there are 10,000 vaults.
In `builders-and-busy-vaults` a tenth of the accounts also trade for their vaults, and each block has 10 deposits. These are three runs of 100 blocks, each on one core of a very busy machine:

| | CPU, ms a block | MB allocated a block |
|---|---|---|
| `peak` | 58, 75, 76 | 20.1 |
| `builders` | 71, 71, 85 | 22.2 |
| `builders-and-busy-vaults` | 74, 137, 139 | 22.4 |

The noise is larger than the effect. In a profile of the last, the functions of vaults and rewards come to about 13 ms a block. That is an eighth of the matcher, and 0.05 cores: under 4% of the 1.4 cores that a validator took at the peak before this round.
A validator that has since got cheaper would see more.

The first profile had another 16 ms, for two prices in big integers on each order of a vault. Comparing products instead took allocation from 31 to 23 MB a block.

**What stands in the way** is the registry's trie, whose nodes are cold: about 3.5 ms a block in lookups, and 4 ms in saving and hashing the records of up to 1,100 earners.
The roofline is one cache miss for each side of a fill, which is under 0.5 ms. A flag in the account, or earnings that are saved once a minute, would come near it.

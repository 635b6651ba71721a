# Decrees, and upgrades that roll

Status: current.

**The problem.** A release that changed a rule of matching dropped every resting order, even if all validators took it together. A validator that
took it alone died, and blamed the others. The first upgrade needs one stop of all. Later ones should need none, and markets, rules and seats
should later change by the same means. [The manual](../../../docs/operating/decrees.md) says how it is used.

## Where a block carries a decree

A decree must be an action in a lane, because saved books and copies rebuild blocks from batches alone. It must also be in the body, because voters have no lanes.
But db3998e8's Go client decodes a whole body for `SignedFill` and `AccountActions`, and calls the validator a liar if it meets an unknown action.
Only the last option was built; the others were turned down by reading.

| Option | Verdict |
|---|---|
| A new kind in `actions` | Old clients could never prove the orders or deposits of that block |
| The same, in a block with no fills or deposits | Stops trading for a block, and `AccountActions` still fails |
| Dress it as deposits with the number 0 | Decodes, but a custodian's program would see deposits that are none |
| In the certificate | The header does not cover it, and the old `block.Decode` fails |
| **At the end of the `closed` byte string** | Old decoders take it for more bits, which mean nothing to a client |

The bits never end in a zero byte, so a trailing zero marks the decree. The string has 32 KiB, and a decree may have half. A block whose bits need more than the
other half refuses a decree with `block_full`; that takes over 16 million records of orders. No new refusal code was added.

A program built on db3998e8's client followed all outcomes across a decree and its height. In the decree's block, which had 140 fills, it proved a signed fill, the actions and the index.

## A batch's charter

A verdict must not change when the charter does, or two books split. A batch's contents began with a flag for its report, 0 or 1. They now begin with twice the
charter's number plus that flag. So db3998e8's batches are those of charter 0, byte for byte, and need no second decoder. Any other batch was malformed to db3998e8, and so void.
That is also the new rule for a batch in a block before its charter begins.

`lane.Verify` does not know which block will read a batch, so that rule is applied to the span, which is merged again if any batch is early. Our first plan applied it only
in the matcher. The replica would then have told admission that a void batch's cancels had been carried, so it is applied there too.

A node that lags with an old binary could find an honest batch of the next charter void, and keep it as proof of a lie. So a void batch of a charter that has not begun
is no evidence. **The cost:** a liar can send void batches without leaving proof, by naming a charter to come. They still carry nothing and use its credit.

All charters from 1 on have the same operators and custodians, so `Verify` needs no table of them. Decrees can now change those: see [changing markets](../ledger/changing-markets.md).

## Charters in the ledger

A charter is the terms in which it differs from the last, each as a kind and a byte string. A new kind of term needs no new format, and an old reader can skip it.
They are one record apart from the head, which every block rewrites: 60 operator keys alone are 1.9 KB.

An old binary cannot work out the root of a newer ledger. If it believed the protocol number in a fetched one, any liar could stop it. So a fetched ledger begins with the proof of its charters,
in a layout that is frozen. A node does believe its own disk.

## What counts as unsafe

A block's verdict cannot depend on which protocols a binary has, or old and new would disagree on the decree's own block. So a block allows only the next number,
a gate takes only a protocol that its own binary has, and the command waits for five sixths of the power. Readiness is not tallied in the ledger: price reports are in the body and cannot grow.
So whoever holds a quorum's signatures and one upgraded node can begin the protocol, and operators should sign only after they have upgraded.
A minute is little warning, so the alert fires as soon as a quorum has a protocol that the node lacks.

## Measured

`TestANewProtocolIsRolledOutWhileTradingGoesOn` runs seven validators and an observer on three cores of a shared machine, with 1,000 orders a second. Its protocol 3 doubles the taker's fee, and is
laid over the source by `go build -overlay`. A build tag would have left a hook in the released code.

| Run | Longest gap between blocks with fills | Fills at the old fee | At the new |
|---|---|---|---|
| 1 | 883 ms | 34,920 | 11,040 |
| 2 | 318 ms | 35,060 | 11,020 |
| 3 | 323 ms | 37,060 | 11,040 |
| 4 | 679 ms | 35,540 | 12,000 |

In a trial by script, all four validators of a devnet lacked the protocol. All stopped before the height, and the new release went on from there with its resting order.

| Validators | Signatures | Bytes in the block | To enact (`BenchmarkEnact`) |
|---|---|---|---|
| 4 | 3 | 349 | 0.15 ms |
| 60 | 41 | 2,819 | 0.8 ms |
| 359 | 240 | 15,867 | 3.6 ms |

240 signatures fill an envelope, so a network of over 359 equal validators cannot pass a decree.

We expected the test's wiped validator to meet the protocol through state sync. It applied its 285 blocks in 2.7 s, before any ledger came. The observer does fetch one,
and `TestStateSyncStopsAValidatorThatLacksTheNextProtocol` covers the validator's way.

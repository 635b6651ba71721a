# Checking a block while it is matched

Status: current.

## The problem

Since [bug 80](../../bugs/fixed/consensus/bug-80-witness-checks-as-voter.md), a validator that had matched a block checked it again from its bytes: every trade once more, and then
all the hashing of the ledger once more. In the profile of a crash day the check was 7.9 µs of a fill's 40, and sealing, done twice, 9.8.
Both are serial, and the vote waited for one after the other. On the rig with 18,000 fills a second, on a busy machine, 74 ms passed from *matched* to *checked*.

## Options

| Option | Verdict |
|---|---|
| Trust the match | That was bug 80 |
| Read ahead by shard in the check | A prototype saved a tenth of the check, which is near the noise, and reserved memory by a count that the proposer gives |
| Stream the check, and seal both drafts | It saves the wait and no CPU |
| Check, compare the two drafts' accounts and records, and reuse the matcher's hashes | Every new field of the ledger would have to join the comparison, and one that was forgotten would be taken on the matcher's word |
| **Stream the check, and seal only the voter's draft** | Chosen. The ledger in the header is the voter's by construction, so there is nothing to compare |

## What was built

`Draft.BeginShadow` starts a second draft from the parent and the *encoded* opening of the body. After each 128 trades that can no longer be rolled back,
the shadow is offered the body's orders and matches, and takes the steps of `State.execute` on them. It sees no account of the matcher's draft. The two share only the survey of accounts,
which is a function of the parent and the marks, and the marks are compared. If the shadow refuses a step or makes another fill, the matcher's draft is sealed
and meets the whole check, as before.

`State.CheckMatched` then decodes the block's real bytes, requires them to be the very steps that the shadow took, and checks the signatures. A proposer's block that differs in any byte never
reaches that shortcut. A voter without a book reserves room only by what it has decoded, and the decoder by the bytes that came.

A book that only follows committed blocks has no shadow. It needs no verdict.

[Later](../../tests/heavy-blocks.md), the two came to share the closing of bankrupt pools too, and only the shadow deleverages.

## What it gains by itself

On the rig, on a busy machine, one run each of `unit-costs.toml`:

| | Before (84fc50bf) | After, with [the reading ahead](../ordering/cheaper-messages.md) |
|---|---|---|
| *Matched* to *checked* at 18,000 fills a second, ms | 191 (db3998e8 in a quieter minute: 74) | 13 |
| The same at 500,000 messages and 33,000 fills | not carried | 21 |
| Trie and sealing, µs a fill | 10.8 | 4.8 |

The last row also has the accounts' move into pages, which landed in between.

## What it costs

*Matched* now includes the shadow. In the loop of trades it keeps up, since it does half the work. But it opens the block after the matcher has, so a block whose opening is long,
such as one of a mass bankruptcy, is proposed later by that long. Its vote comes no later. With one core, the proposal waits for the whole check, where only the vote did.

## Wrong guesses

- I first meant to hand each order to the shadow as bytes. Comparing the decoded block with the steps afterwards proves the same, and takes the decoding off the path.
- A block whose only trades were rolled back had an empty list of fills in one draft and none in the other. The matcher's model found that at once.

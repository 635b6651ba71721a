# A pool is paid its deficit and no more

Status: current.

## The problem

[The search for thefts](../testing/thief.md) found a hedged pool that had $171,593 at the index and fell $262,385 short of a haircut. It collected $2.1 million
from other winners, and kept $1.84 million.

The cause was a rule that we had [chosen on purpose](risk-rules.md). Two hedged pools can pass one small deficit back and forth, a few lots
at a time. To stop that, a pool that could not pay a haircut closed *all* its losing lots at once. It then had to collect for its winning lots
too, in case those were haircut later. If they were not, nothing gave the money back, because each fill was final as soon as it was made.

**The class was much larger than we thought.** The referee objected only if the pool had been solvent at the index, and it excused a surplus of
one lot as rounding. We made it require that any pool which is paid anything ends with no equity. On the old rules, seeds 1306000 to 1306399
then failed 168 games of 400, where they had failed one.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Close all losing lots only in a second turn | The surplus is rarer, but a gang can arrange a second turn |
| Put the surplus in the insurance fund | The thief gains nothing, but honest winners still give back eight times the deficit |
| Route each deficit to a pool that can pay, as in a maximum flow | It changes who is deleveraged. Lots are whole, so each step leaves a surplus of part of a lot, and those can circle too |
| Net a ring when a deficit comes back to its start | The same rounding, once for each ring, and it adds up |
| Pay the surplus back when the settlement ends | It needs a payment that is not a fill, which every client and the history would have to learn |
| **Plan all the fills first, take the surpluses out of the plan, and then make the fills** | Chosen |

The planner is the old rule on scratch figures, with the first option added so that fewer lots are closed. Its result is what the theory of flows calls
a preflow: some pools have received more than they need. Refunds turn that into a flow, by lowering payments along paths and round rings. They move
money and no lots, so nothing is rounded, and the promise is exact: **a pool that is paid anything ends with an equity of 0.**

A plan can be longer than a block. Its remaining fills then wait in a table of the ledger. Planning again in each block would have been simpler, but
a surplus from an earlier block could not then be refunded, and $33,000 of tiny positions buys a second block.

## What it costs

- A pool's second turn still closes all its losing lots, even if the refunds then bring those fills' haircuts down to nothing. Their counterparties lose
  a position, at the index, and no money.
- A refund walks a path of payments. A gang that built one chain of n hedged pools could make the block that plans it take time in proportion
  to n². It would need a real gap in the price. We did not measure that.

## How it is checked

The ledger's model and the lab's checker each state the plan again. The checker used to take the counterparties on trust, and now ranks them itself.
`audit/` does not judge bankruptcies. The same person wrote all three statements.

The model's ordinary worlds had 3 second turns and no ring in 30,000 blocks, so they would not have tested the refunds. A second test starts from
thinly backed, hedged pools, and has 716 second turns and 280 rings in 300 worlds. `TestNoPoolIsPaidMoreThanItsDeficit` checks the promise itself, and
`TestASurplusIsGivenBackWhenASettlementTakesTwoBlocks` takes a plan across two blocks and a reload.

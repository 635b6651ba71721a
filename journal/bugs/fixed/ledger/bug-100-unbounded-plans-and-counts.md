# Bug 100: a chain of bankrupt pools, or a backlog of dead orders, held up every block

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

- 20,000 pools of $8 were arranged so that a gap bankrupted them in a chain, each paid last by the next and each with a small surplus. The block's plan took 20 s, and the time grew with the square of their number.
  Every witness and every voter makes that plan, so $1.6 million and one real gap would have stopped the exchange for over half an hour.
- Each block went through all the dead orders that were still waiting, to count them. And it swept a large account whole, on one core: 1.0 to 1.5 s of CPU for each 200,000 orders.
  On starved cores nothing then traded for a minute.

## Cause

Each refund walked the whole path of latest payments. A sweep's count was not kept from block to block.

## Fix

**The plan** keeps the latest payments in a link-cut tree (`ledger/forest.go`), so a refund takes logarithmic time. No rule changed: the model and `lab/judge/checker` still walk each path, and get the same amounts.

**Dead orders** are counted in the block in which they die, and the count waits with the sweep. A block sweeps at most 32,768 orders of one account, and such an account uses up its room.

## Cost

The same chain now takes 0.3 s. A block that works off a backlog of a million dead orders takes about 0.25 s of CPU, and there are 31 such blocks where there were five.
An account with over 32,768 orders that cancels them all gets its outcomes over several blocks, and they count against its limit meanwhile.

A plan is still made in one block, at about 10 to 20 µs for each bankrupt pool on a busy machine. It comes once for each real gap, and a turn gets the [overtime](../ordering/bug-35-slow-block.md) that it needs.
A million pools, which take $1 million or more to hold, so delay one block by over 10 s. That is [bug 115](bug-115-one-plan-for-all-pools.md), whose fix spreads the plan over several blocks.

## Tests

`TestAPlansWorkGrowsInProportionToItsPools`, `TestTheForestAgreesWithWalkingEachPath`, `TestABlockLooksOnlyAtTheDeadOrdersThatItSweeps`, `TestABlockSweepsOnlyAPartOfALargeAccount` and `TestAnAccountCanBeSweptInParts`.

## Attempts to break the fix

The count that waits with a sweep was read for a way to be too low, or to differ in a restored book, and none was found. It is saved and undone with the sweep. The tree of payments was not attacked.

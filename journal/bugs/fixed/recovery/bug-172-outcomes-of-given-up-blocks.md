# Bug 172: the outcomes of given-up blocks were served as those of the new ones

**Status: fixed.**

## How it showed

A tester of the operator's tools restored every validator from a copy whose outcomes were 10 s newer than its blocks, and [gave up](../../../../docs/operating/runbook.md#giving-up-blocks) the blocks that nobody had.
Of 569 outcomes that a validator then streamed, 187 were not the chain's. Its history kept them for good, and called orders filled that no block had filled. That breaks P19, P20 and P73.

## Cause

Outcomes are stored by height alone, apart from the blocks. Those above the newest block were taken for the next blocks' own. [Bug 148](bug-148-history-of-given-up-blocks.md) is the same fault in the history.

## Fix

Before the archive shows a block, it compares the header with any outcomes that were stored for that height before the start (`archive/givenup.go`). At the first difference it drops those and all later ones.

## Cost

A start reads and hashes the outcomes of the few blocks that it replays. That was not measured. Blocks that a node jumps over are not compared; the guide has such a node move its `data/` away if blocks were given up.

## Tests

`TestTheOutcomesOfGivenUpBlocksAreNotServedAsThoseOfTheNewOnes` in `internal/store/archive`, with the control `TestOutcomesThatAreAheadAreKeptIfTheSameBlocksCome`. The tester's script now finds no false or missing order.

## Attempts to break the fix

A tester undid the fix, and its test failed. On four real validators, the first script was run with the book copied last as well. None of 545 streamed outcomes was false. In three more runs the validator's blocks were older than the others', and in two of them it jumped.
It dropped the given-up outcomes each time, and listed nothing false. In 24 rounds of ordinary kills, no outcomes were dropped.

A jump over replaced blocks, which the cost names, was not brought about.

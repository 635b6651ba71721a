# Bug 58: rationing of checkpoints stops trading

**Status: fixed.**

## How it showed

It was found by our review of the project's own records.

By reading, and then in a test of the ration: a validator that had fetched two books waited up to 512 blocks for a third. If trading needed that book, those were empty blocks of seconds each.

## Cause

The ration made no exception for a chain on which trading has stopped.

## Fix

After two empty blocks in a row no debt counts. A checkpoint is written within two blocks, and after three of those within eight (`recovery/ration.go`).

## Cost

While trading has stopped, liars can have a checkpoint written every eight blocks.

## Tests

`TestADebtorDoesNotWaitWhileTradingHasStopped`. It was not run on whole validators, since the debt takes millions of orders.

## Attempts to break the fix

By reading only. Liars that ask all through a stall can put donors of a large book out of step, but trading stops for want of books only when too few are left to vouch anyway, and a copy is not rationed.

# Bug 56: a jump takes longer as the chain ages

**Status: fixed.**

## How it showed

It was found by our review of clocks.

With powers like stakes, a jump took 2.6 s on a chain of four days, and so would take four minutes after a year.

## Cause

CometBFT's state holds the proposers' priorities, which no header commits to. They can only be had by stepping from genesis until they repeat, and with such powers they never do.

## Fix

A genesis is refused if its total power, over the powers' greatest common divisor, is above 50,000. The priorities then repeat within that many turns.

## Cost

Powers are no finer than one part in 50,000. A genesis with finer ones no longer loads, and its error says to scale them down.

## Tests

`TestAJumpIsQuickOnAnOldChainWhateverThePowers`, which passes because that genesis is refused, and `TestAJumpStepsThroughFewTurnsWithTheFinestPowersAllowed`, which jumps to height 2^50.

## Attempts to break the fix

The rotation was stepped for 150 random sets of 2 to 61 powers, some scaled and some lopsided, from random orders of turns. Its repeat was always found within three times the bound's measure, the total power over the common scale.

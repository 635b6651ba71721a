# Bug 3047: "60.000" armed a stop at $60, and `--closing-cost 0.5` signed 50%

**Status: fixed.** The tests of the screen and of the clients found it.

## Cause

The screen had a guard against such figures, but only amounts went through it. The vault's flags used the decrees' reader of shares, which took a bare number for a fraction. The command had no guard for a point at all.

## Fix

The screen and the command each have one file through which every typed number goes, with [one rule](../../../decisions/screen/typed-numbers.md). The refusal gives both readings. `vault open` also prints the terms that it signed.

## What it cost

A script that prints exactly three decimals must print four, or drop the last zeros. A decree's flags need `%` on a share.

## Tests

`client/testdata/numbers.json` is read by `TestTheCommandReadsNumbersAsTheScreenDoes` and by `numbers.spec.ts`, which also types its doubtful rows into each field in a browser. `TestNoFlagTakesANumberThatHasTwoReadings` walks the flags.

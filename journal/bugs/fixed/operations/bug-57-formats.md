# Bug 57: a home of another format is taken for damaged, and a genesis that cannot trade is accepted

**Status: fixed.**

## How it showed

It was found by our review of clocks.

`halyard check` said that a home of an older binary was in order. The validator then called its data damaged, and set it aside.
A genesis whose `halt_gap_us` was below its `block_interval_us` was accepted, and every block was cancel-only.

## Cause

The data had no version, so bytes that did not decode could only be damage. No rule tied the two settings together.

## Fix

The empty file `data/format-2` names the format of the whole folder. A start, `check` and `reindex` refuse any other with `other_format`, before they open or write anything.
A folder that has an archive and no marker is of format 1. `halt_gap_us` must be 0, or at least two block intervals.

## Cost

Data from before this change does not load, and there is no conversion.

## Tests

`TestDataOfAnotherFormatIsRefusedAndLeftAlone`, and a case of `TestValidateNamesTheMistake`.

## Attempts to break the fix

The loss of the marker alone made intact data look like format 1, and the validator never started again. The archive's folder now has a second marker, and a start makes
whichever is missing (`TestTheLossOfOneMarkerDoesNotChangeTheFormat`).

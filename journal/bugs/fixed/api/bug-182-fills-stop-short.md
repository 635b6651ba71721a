# Bug 182: `halyard fills` stopped short without saying so

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and a test confirmed it. Without `--from`, the command searches about 131,000 blocks. A list that was short for that reason looked whole.

## Cause

Only the text for an empty list named the height at which the search had stopped.

## Fix

A list that is shorter than `--limit`, from a search that did not reach the first block, ends with a line that says so. Its JSON has `more_may_exist` and `searched_from`.

## Cost

None.

## Tests

`TestAListOfFillsThatStopsShortSaysSo` in `internal/cli/trader` fails without the fix. It searches fewer blocks than the command does.

## Attempts to break the fix

A second tester read the fix, and saw its test fail with the fix undone. Nothing was found. It was not tried on real nodes.

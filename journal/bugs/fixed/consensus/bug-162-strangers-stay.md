# Bug 162: lowering `follow.strangers` dropped nobody

**Status: fixed.**

## How it showed

A tester of the operator's tools set `follow.strangers` to 0 on a running node. A stranger went on following it, although the setting is said to be read again.

## Cause

The limit was checked only when a new stranger came.

## Fix

It is checked at each of a stranger's calls and blocks, and those beyond it lose their places.

## Cost

A count of the followers at each such call, which was not measured.

## Tests

`TestStrangersLoseTheirPlacesWhenFewerAreAllowed` in `internal/serve/follow`. The tester's stranger is now dropped.

## Attempts to break the fix

A tester undid the fix, and its test failed. The first script was run again on real nodes, and the stranger was dropped. Nothing more was found by reading.

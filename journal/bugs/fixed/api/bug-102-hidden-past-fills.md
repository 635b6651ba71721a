# Bug 102: a liar can leave fills out of a list of everyone's

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

`PastFills` with no account gave 12 of 16 fills, and no error, when a lying validator left out a block's. The TypeScript client's README says that no fill is hidden
if there is no filter, and `halyard fills` warns only of one account's list.

## Cause

Both clients read `ListFills`, which passes over blocks with no proof that they have no fills, and neither counted a block's fills against its header.

## Fix

With no filter, both read the stream of fills, which gives every height with its header and is counted against it.

A list of one account's fills can still be short if the validator lies, as the clients' documents say. A block's fills are not sorted by account, so the only proof is to read them all.

## Cost

A list of everyone's fills now checks the commit of every block in its range, even of those with no fill. So `halyard fills --all` is slower on a chain that has long been idle. That was not timed.

## Tests

`TestALiarCannotHideAFillFromAListOfEveryones` and `client/typescript/test/hidden-fills.test.ts` failed, and pass.

## Attempts to break the fix

Both clients' loops were read for an end without an error before the last height, and none was found.

Against the Go client, a liar then left out the last fill, left out all, or repeated one, at each height of a range in turn, with and without an honest validator beside it. The list was whole or the call failed.

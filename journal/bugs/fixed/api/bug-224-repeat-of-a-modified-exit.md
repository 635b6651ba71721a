# Bug 224: a repeat of a modification of a stop got a plain refusal, though its cancel had run

**Status: fixed.**

## How it showed

A tester of the fix of [bug 202](bug-202-repeat-looked-up-by-its-first-id.md) modified an order to one with a trigger, on four validators with no fault.
A cancel overtook the new order, and the modification still ended the old one. The same bytes, 30 s later, got `nonce_too_old`, which says that nothing happened.
That breaks P85. It showed in two tries of two, and a random check under faults met such a refusal once. With a plain new order the answer was `unknown_outcome`.

## Cause

The server knew a modification by `HasCancel`. That says what an overloaded validator may carry alone, and leaves out a new order that has a trigger or is reduce-only.

## Fix

It goes by the request's type (`findFirstCopy` in `hlapi/replay.go`).

## Cost

That of bug 202, now for every modification.

## Tests

`TestARepeatOfAModificationOfAnExitIsNotRefused` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and gave `unknown_outcome` in all four of its cases.

## Attempts to break the fix

A tester of fixes ran the first script again on real validators. All four repeats got `unknown_outcome`. The test fails with the fix undone.
By reading, the fix also covers `batchModify`, and a modification by client ID. No hole was found.

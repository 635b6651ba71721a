# Bug 144: an interrupted go-ahead was called "not taken", though it was

**Status: fixed.**

## How it showed

A tester of the operator's tools pressed Ctrl-C 200 ms into `halyard go-ahead`. The command said that the go-ahead was not taken, and exited with status 1. The validator had taken it, and the chain went on.
That breaks P99. A wrong go-ahead forks the chain, so an operator who has second thoughts must be told the truth.

## Cause

When its time ran out, the command assumed that nobody had read its request. Two commands also shared one file for the verdict, so by reading, one could have been given the other's.

## Fix

Each go-ahead has files of its own, and whoever removes the request owns it. A command that is stopped withdraws its request, and only if that succeeds does it say "not taken".
Otherwise it waits a second for the verdict, and then exits with status 3, which says that the outcome is unknown.

## Cost

The files have new names, so the command and the validator must be of the same version. A command that is killed leaves its request, which a running validator may still take. It has then given no answer.

## Tests

In `internal/node`: `TestAnInterruptedGoAheadIsNotCalledRefusedIfItWasTaken`, `TestAGoAheadThatWasCalledUnreadIsNeverTaken` and `TestEachGoAheadGetsItsOwnVerdict`.
In the tester's script, the interrupted command now says that the validator goes on.

## Attempts to break the fix

A tester undid the fix, and its test failed. On real validators, a go-ahead that was interrupted said that it had been taken, and it had. By reading, a validator that restarts or sets its data aside with a request waiting gives status 3, and never 1. Nothing was found.

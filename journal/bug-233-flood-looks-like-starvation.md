# Bug 233: a validator's own threads could make its host count as starved

**Status: fixed.**

## How it showed

A tester of the fix of [bug 223](bug-223-starved-hosts-collapse.md) found it. No record of that tester's runs was kept.

## Cause

That fix caused it. It took a host to be starved whenever the validator's threads had waited for a core twice as long as they ran, and assumed that no stranger could bring that about.
But threads that are in system calls are not bounded by the number of cores, so a flood of downloads can have them wait for each other. A starved validator gives up the defences of [bug 44](bug-44-turns-in-a-row.md).

## Fix

A host counts as starved only if other programs also had more of its cores than the validator did (`waitedForOthers` in `gossip/starved.go`).

## Cost

None was measured.

## Tests

`TestAValidatorThatWaitsOnlyForItsOwnThreadsIsNotStarved` in `internal/gossip` fails without the fix.

# Bug 2420: the admin port gave no execution trace of a busy node

**Status: fixed.**

## How it showed

On 60 machines, `/debug/pprof/trace` closed the connection with no answer on every validator.

## Cause

The admin port has no budget for large writes, and Go writes a trace 64 KiB at a time. The milestones had met the same limit, and had their own remedy.

## Fix

Every diagnostic handler of that port now writes in small pieces, in one place.

## Tests

`TestTheAdminPortServesTheExecutionTraceOfABusyNode` fails without it.

# Bug 43: a backlog that came in conflicting orders blocks every cut

**Status: fixed.**

## How it showed

It was found by our reviews of the fault tests and of the project's own records.

Gossip was cut for four seconds in a burst, on slow hosts. Only empty blocks followed, for the 25 s that were watched.

## Cause

Each witness got its own lane first, so only the fallback with every lane's quota was level for all. It took longer to match than a turn lasted.

## Fix

The turn gets [overtime](bug-35-slow-block.md) for the first cut that a witness matches in it, and no longer only for the first that it is asked for.
After five wasted turns in a row every other proposer begins with its fallback, whose size now grows with wasted turns as well as with empty blocks.
A request's time is judged by when it came, and not by when the witness was free for it.

## Cost

That of overtime. A proposer that begins with its fallback reads only a quota of a busy lane in that block.

## Tests

`TestTradingResumesAfterABacklogThatCameInConflictingOrders` failed before. The backlog is now gone after 6 s, and the control passes.
`workloads/audit/crossed-backlog.toml` is the case for real processes.

## Attempts to break the fix

That case was run with seven validators on three busy cores, at scale 0.01. No promise broke. With about a million units of work waiting, the first cut came about 11 s after gossip did, and orders filled again after 17 s.

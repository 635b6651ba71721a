# Bug 1135: a restarted observer with seeds showed its commit to nobody, and the chain forked beside it

**Status: fixed.**

The test of the fixes to signing found this hole in the fix of [bug 904](bug-904-rollback-of-all.md). One validator of four was stopped, and the three others later lost their disks.
An observer with every block, and all four as its seeds, restarted in that outage. The validators went on from the stopped one's height, and replaced confirmed fills.

## Cause

A commit was shown only to upstreams. A restarted observer has no parents, and adopts only a node that is current. A validator in doubt is not current until it has stopped listening.
An observer whose parents were other observers had the same gap, with no restart.

## Fix

- An observer shows its newest commit to every seed when it starts, and then after each second that brought no block (`follow/show.go`).
- Showing a commit neither needs a stranger's place nor takes one. A node still hears only its admitted keys if it offers no such places.

| Option that was set aside | Why not |
|---|---|
| Show it only while no upstream is up | That rests on a parent's word that it is current. Blocks prove themselves |
| Show it during the search | That asks four seeds, and pauses for up to 8 s. Validators listen for 3 s |
| Admit the call as the others are | A full seed would not hear it. And in a halt, observers from all over the tree would take the places of a seed that restarts |

## What it costs

While no block comes, each observer makes one TLS connection a second to each of its seeds. That was not measured with a large tree.
A caller needs no place, so the request is bounded by the largest real commit, and a node checks one at a time.

## What is left

Observers do not pass on what they are shown. One that has no validator among its seeds and upstreams reaches none, which the operators' page lists as not detected.

## Tests

`TestAnObserverWithNoParentShowsItsCommitToItsSeeds` and `TestShowingACommitNeedsNoPlaceAndTakesNone`.

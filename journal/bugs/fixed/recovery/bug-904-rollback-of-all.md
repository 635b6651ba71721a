# Bug 904: a rollback of every validator reverted fills that an observer held

**Status: fixed.**

It was a known limit of [bug 270](bug-270-rolled-back-volumes.md), and the test of the promises showed it. All four validators went back to snapshots and rebooted. They replaced a confirmed fill and receipt 1, while an observer ran with both.

## Cause

Validators that were all in doubt took each other's word, and nobody else could speak.

## Fix

- They now wait for go-aheads ([the decision](../../../decisions/consensus/who-sits.md)).
- An observer shows its newest commit to an upstream that is behind it (`follow/show.go`). A validator in doubt then signs nothing against it, and says why.
  It also tells its peers that it lacks blocks. A first version did not, and the other three would have gone on if the observer followed only one.
- A go-ahead is refused until it names those blocks with `--give-up`.

Nothing is stored of what was given up. A block is dated after all its ancestors, so once the chain has gone on, a given-up commit is known by its date. An intact validator does not even check a commit,
and one in doubt still sits out and rejoins a chain that moves. So no stranger, liar or retired key halts a sound network this way.

The validator does not fetch the blocks from the observer: the operators restore its archive. Clients have no call with which to show a commit.

## What cannot be detected

A snapshot with the machine's memory leaves every byte as it was. The first version of this fix also let young snapshots pass, which was [bug 1011](bug-1011-young-snapshots-of-all.md).

## Tests

`TestAnObserversCommitStopsAValidatorThatHasGoneBack`, `TestARebootOfAllNeedsAGoAheadHoweverBriefItIs` and `TestAShownCommitStopsOnlyAValidatorThatMightSignAgainstIt`.

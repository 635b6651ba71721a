# Bug 410: a validator waited 20 s for a checkpoint whose donors had all gone

**Status: fixed.**

## How it showed

The adversary's seed 110 broke `recovers`: 14 s after the last lie, a validator that had lost its book still had none.

## Cause

It had begun to fetch a checkpoint that exactly f+1 had written. Three were liars, who then left, and the fourth lost its power. The download allowed them 20 s.
A validator does not ask while it fetches, so nobody wrote another checkpoint meanwhile.

## Fix

A download also ends when no chunk at all has come for 5 s. After a failed download that is 20 s, in case the validator's own link is slow.

## Tests

`TestADownloadWhoseDonorsAreAllGoneEndsSoon`.

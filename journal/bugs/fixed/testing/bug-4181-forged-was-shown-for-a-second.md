# Bug 4181: the screen's test of forgeries could fail on a busy machine

**Status: fixed.** A run of the tests found it: "with honest validators in reach" saw "Final" where it expected "Forged".

## Cause

The test was wrong, and the screen was right. The liar's bad proof sends the page to an honest validator, which proves the true fill, so the row is marked "Forged".
The next poll of the history then goes to that validator too, and puts the true fill in the row, which is "Final". With a step added that waited for this, it came 1.4 s after "Forged". A test that was held up for as long missed the first mark.

The first guess was that the page left a slow liar before it read the history. That would give the same result, and the fix covers it too.

## Fix

The honest validators are out of reach until the liar has given its proof, and their histories stay so. The page must therefore meet the altered proof, which the old test did not ensure, and the mark stays.

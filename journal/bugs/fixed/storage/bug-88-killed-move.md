# Bug 88: a kill while data is set aside parts its two stores

**Status: fixed.**

## How it showed

It was found by our review of power cuts.

A validator was killed between moving the engine's store and the archive. Its next start set a second pair aside, and every later one put back that pair, which did not belong together.

## Cause

A move was taken up again only if the archive had no block, and here it had not yet moved. None of the renames was synced, either.

## Fix

A start first finishes a move out that has taken the engine and left the archive. The move back had a like hole, if a kill came while the empty stores were being removed.
So it now begins by renaming the folder to `returning`, and a start that finds one finishes the move whatever else it sees. Every rename is synced.

## Cost

None.

## Tests

`TestAKillWhileDataIsMovedDoesNotPartTheStores` failed, and passes with its three controls. `TestAKillWhileTheEmptyStoresAreRemovedStillBringsTheOldOnesBack` covers the way back.

## Attempts to break the fix

The setting aside and putting back of the stores were read for a crash between any two renames, and no loss was found. No new test was run.

Later a real validator's start was killed 54 times, at a chosen sync, rename or removal or else after 1.5 s, often with its archive damaged and with a power cut after. It always came back by itself. Not every such call was reached.

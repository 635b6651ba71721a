# Bug 4330: after any stall, clients stayed at far validators

**Status: fixed.** The measurement of 76b2f28f on separate machines found it.

## How it showed

After a power cut the typical fill took 688 ms where it had taken 562, to the end of the run. After a crash with liars it took 781 against 579, and an order's receipt took 155 ms.

## Cause

A client moved only when its validator failed it, and then avoided that one for ten minutes. In a stall every validator fails, so each client went some way down its list, and nothing brought it back.

## Fix

Both SDKs and the lab's clients [go back once the trouble has passed](../../../decisions/clients/coming-home.md).

## What it cost

A validator that fails alone while its status looks well gets a client back up to four times in the first ten minutes, and then once in ten. A return sends once more what has had no outcome.

## Tests

`client/homing`, `client/home_test.go`, `lab/run/play/home_test.go` and `client/typescript/test/homing.test.ts`.

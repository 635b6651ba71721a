# Bug 51: a validator or a client stays broken after its clock is right again

**Status: fixed.**

## How it showed

It was found by our reviews of clocks and of the clients.

After its clock had been an hour ahead for 2 s, a validator refused every order, lost early cancels, wasted its turns and stopped pruning outcomes, all for an
hour. A client had its cancels refused as too new.

## Cause

Several values kept the greatest time that they had seen.

## Fix

### In the validator

- When the clock goes back, admission makes every time that it remembers no later than now (`admission/rewind.go`).
- A proposer's requests, a lane's stamps and the meters of capacity follow the clock back.
- So does the time of a validator's start, before which it witnesses only cuts that end a halt (`witness/restart.go`).
- Pruning passes over outcomes that are stamped in the future. After the clock has leapt ahead it prunes none for `keep_outcomes`, by the monotonic clock.

### In the clients

IDs go back with a clock that steps back by over `nonce_ahead`, and postdated cancels are signed again, in Go and in TypeScript. The screen measures its
correction again whenever the browser's clock steps (`web/test/clock-leap.spec.ts`).

## Cost

A step back of over 10 s may reorder a lane within one block. After a leap, outcomes may take twice their usual room. A validator that *starts* with
its clock far ahead has seen no leap, and pruned its outcomes early: that is [bug 218](../storage/bug-218-start-with-clock-ahead-drops-outcomes.md).

## Tests

`TestALaneTakesOrdersOnceItsClockIsRightAgain`, `TestAnEarlyCancelIsCarriedOnceTheClockIsRightAgain`, `TestAProposerGetsBlocksOnceItsClockIsRightAgain`,
`TestOldOutcomesAreDroppedOnceTheClockIsRightAgain`, `TestALeapOfTheClockIsRememberedForAsLongAsOutcomesAreKept`, `TestAMeterMeasuresOnceItsClockIsRightAgain`,
`TestALanesStampsFollowAClockThatIsSetBack`, and those of `client/outbox_clock_leap_test.go`.

On four real processes, one clock was an hour ahead for 2 s. That validator took an order 30 s later, and it filled.

## Attempts to break the fix

A validator that had started with its clock an hour ahead witnessed nothing once the clock was right, since the rule for restarts waited for the chain to pass its start.
That is fixed, and `TestAValidatorThatStartedWithItsClockAheadWitnessesOnceItIsRight` failed before.
One that had started with its clock behind took every old cut for one made since, and so let trading resume with no cancel-only blocks. The start is now dated afresh from the
monotonic clock at each request. `TestAValidatorThatStartedWithItsClockBehindStillWaitsForAHalt` failed before.

The lane of a validator that has started with its clock ahead stays in an incarnation of the future, and each later start has to leave its own for the next one. That lost the cancels that it had sealed by then, which it went on to refuse as copies.
And two starts that found the same ledger took the same incarnation, so an honest validator signed two batches for one place. The cancels are now carried again, and the incarnation depends on the time of the start.
`TestALaneThatIsLeftForAnotherIncarnationKeepsItsCancels` and `TestRestartsBehindAnIncarnationOfTheFutureDoNotForkTheLane` failed before.

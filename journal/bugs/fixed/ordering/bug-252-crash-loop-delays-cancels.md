# Bug 252: after a crash loop in a halt, cancels were called received and then waited a block for each restart

**Status: fixed.**

## How it showed

It was found by a tester of the core.

Two of four validators were down, and a third was restarted 40 times. Once all four were ready, it called a cancel `received`.
A taker that was signed 2.0 to 8.9 s later filled the quote, in 5 runs of 11. That breaks P51. By reading, a cancel sent during the halt could break P52 in the same way.

## Cause

Each run of a validator begins a new incarnation of its lane. A block reads only one incarnation of a lane, and cuts take them oldest first.
So a new cancel waited one block for each uncommitted incarnation that peers held. The validator did not know of those, and said `received`.

## The first fix

Before it sends the first batch of an incarnation, a validator writes that incarnation's number to `data/incarnation`. Its next run reads the number.
While the ledger has reached neither that incarnation nor the present one, whole incarnations may be waiting (`internal/orders/gossip/restarts.go`).
The gate then takes cancels as before, but answers `unknown_outcome`, so that the trader sends them to another validator too.

After one restart the ledger is already in the last run's incarnation, so no answer changes. The rule rests on the validator's own disk and on committed blocks, and takes no peer's word.
The same cuts are valid and the same are chosen, so no batch of an earlier run is skipped that was not skipped before.

Two other fixes were weighed on paper, and set aside.

- **Skip incarnations that hold only reports.** A proposer may lack the very batch that holds a cancel. And it would not help where every run had taken one.
- **Report the lane as backed up.** That report would wait behind the same incarnations.

## Cost

The lane is as slow as it was: a trader who ignores `unknown_outcome` can still have a quote taken. Orders without a cancel wait too, and are still called received.
A validator that is restarted before any batch of its last run has committed gives that answer until the ledger gets there, which in a halt is not before the halt ends.
The first batch of each run waits for one small file to be synced. That wait was not measured.

## What that left

A validator that has lost the number answers as it did before the fix. That happens if its `data/` is wiped or put back from a copy after such a loop, or if the file is garbled or could not be written.
`TestAValidatorKnowsThatItsLaneWaitsThoughItsDataIsReplaced` in `internal/node` is the expected failure.

One fix is left to try in full: use no file, and doubt cancels after every start until the ledger has reached the present run.
A build that did so passed that test, and the quote was cancelled in all three real runs with a wiped disk. In two it said `unknown_outcome`, and the maker sent the cancel to another validator.
It was not kept, because it changes the first answers of every validator after every start, and there was no time to check the tests and clients that expect `received` then.

## Tests

`TestAValidatorKnowsThatItsLaneWaitsAfterASecondRestartInAHalt` in `internal/node` and `TestCancelsThatWaitBehindRestartsAreCarriedButNotCalledReceived` in `internal/orders/gate` fail without the fix.
`TestALaneWaitsBehindRestartsUntilTheLedgerReachesTheLastRunOrThisOne` in `internal/orders/gossip` shows when the doubt ends.

The tester's case was run 14 times after the fix, with 14 or 40 restarts. In 12 the answer was `unknown_outcome`. That case does not send the cancel again, and in five of those 12 a taker filled the quote.
In the other two the answer was `received`, and the quote was cancelled. In six more runs the maker did send the cancel to another validator, and the quote was cancelled in all six.
After one restart the answer was `received` in both of two runs.

## Attempts to break the fix

A tester who did not write the fix ran four real validators on a busy machine. Two were killed, and a third was restarted 25 or 60 times in the halt.

| What was tried | What happened |
|---|---|
| A cancel during the halt (P52), in 22 runs with intact and damaged disks | The answer was always `unknown_outcome`. The quote was filled in one run in which the cancel was not sent again. It was cancelled in all five in which the cancel also went to another validator |
| A cancel just after the halt, with 60 restarts and an intact disk, in six runs | Four said `unknown_outcome`, and the cancel went to another validator. Two said `received`, and it committed two blocks later. No quote was filled |
| **The same with the number lost** | **P51 broke in 7 runs of 14.** The answer was `received`, and a taker that was signed 9.1 to 10.0 s later filled the quote. That was 3 of 5 with `data/` wiped, 1 of 4 with an old copy of it, 1 of 1 with an old file, 1 of 2 with a garbled one, and 1 of 2 with a folder in the file's place. With 25 restarts no such run broke it |
| A wipe with no crash loop, in three runs | The cancel was received, and committed within two blocks |
| The largest possible number in the file, in five runs | The answer was `unknown_outcome`, and became `received` once the lane had caught up |
| A clock set back by 40 s at the last start, in three runs | The answer was `unknown_outcome`, and no quote was filled. This was a patched build, in which only the lane's incarnation was set back |

No validator was left answering `unknown_outcome`. Every run ended by sending cancels until one was received, which took at most 18 s more. No damaged file kept a validator from starting.
The three tests of the fix fail with it undone. It changed no existing test.

A real change of the clock, a full disk, a disk that hangs, liars, load and cancels through an observer were not tried.
By reading, a clock that is set back into the middle of the loop could end the doubt early: the ledger reaches this run, and then goes on to the later incarnations of earlier runs. The three runs did not show that.

## The second fix: no file

`data/incarnation` is gone; its code is in db3998e8. After every start, cancels are in doubt until a block has read this run's incarnation. That rests on committed blocks alone, so no state of the disk can defeat it.

That alone would have answered the first cancels after each ordinary start `unknown_outcome`. The shipped clients send such a cancel again, and Hyperliquid's API waits for its block, but a bot on the bare API would have seen it.
So the gate publishes the cancel at once, and holds the answer until the lane is read. All answers share one deadline, a second after the first. A second for each would have slowed a stream to one request a second for the whole of a halt.

The cost is that a validator which is restarted even once in a halt answers `unknown_outcome` until the halt ends. The expected failure now passes, unchanged.

## Attempts to break the last fix

A reviewer who did not write it read the change, and ran no validators. The doubt ends only when a block has read this very incarnation, and no state of the disk can end it sooner. Nothing was found.

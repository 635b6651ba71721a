# Bug 252: after a crash loop in a halt, cancels were called received and then waited a block for each restart

**Status: fixed.**

## How it showed

It was found by a tester of the core.

Two of four validators were down, and a third was restarted 40 times. Once all four were ready, it called a cancel `received`.
A taker that was signed 2.0 to 8.9 s later filled the quote, in 5 runs of 11. That breaks P51. By reading, a cancel sent during the halt could break P52 in the same way.

## Cause

Each run of a validator begins a new incarnation of its lane. A block reads only one incarnation of a lane, and cuts take them oldest first.
So a new cancel waited one block for each uncommitted incarnation that peers held. The validator did not know of those, and said `received`.

## Fix

Before it sends the first batch of an incarnation, a validator writes that incarnation's number to `data/incarnation`. Its next run reads the number.
While the ledger has reached neither that incarnation nor the present one, whole incarnations may be waiting (`internal/gossip/restarts.go`).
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

A validator whose `data/` is wiped or replaced after such a loop has lost the number, and answers as it did before the fix.

## Tests

`TestAValidatorKnowsThatItsLaneWaitsAfterASecondRestartInAHalt` in `internal/node` and `TestCancelsThatWaitBehindRestartsAreCarriedButNotCalledReceived` in `internal/gate` fail without the fix.
`TestALaneWaitsBehindRestartsUntilTheLedgerReachesTheLastRunOrThisOne` in `internal/gossip` shows when the doubt ends.

The tester's case was run 14 times after the fix, with 14 or 40 restarts. In 12 the answer was `unknown_outcome`. That case does not send the cancel again, and in five of those 12 a taker filled the quote.
In the other two the answer was `received`, and the quote was cancelled. In six more runs the maker did send the cancel to another validator, and the quote was cancelled in all six.
After one restart the answer was `received` in both of two runs.

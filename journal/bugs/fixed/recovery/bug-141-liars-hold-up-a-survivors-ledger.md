# Bug 141: liars held up a lone survivor's ledger, one after another

**Status: fixed.**

## How it showed

A reviewer found it by reading, and a developer then showed it in virtual time. Of 60 validators one honest survivor has the ledger, and 19 lie. With no lie a validator had the ledger in 2 s.
It took 6 minutes if the liars dripped junk, and 10 minutes if they offered ledgers whose blocks had been pruned. It took 80 s if nine of them offered the true ledger and kept it back.

## Cause

Those who offer a ledger that fewer than a third vouch for were tried [in turn](bug-48-only-survivor.md), as donors of copies were before [bug 130](../../open/bug-130-liars-put-off-a-reset.md).

The same test found a second case, in every download of a ledger or a book. If it had fewer chunks than donors, a late chunk went to one untried donor after another, each for up to 5 s.

## Fix

- All such ledgers are fetched at once, each to a file (`recovery/loneseeker.go`). A donor serves one at a time, and donors of the same ledger share its download.
  One ledger at a time is read into memory and checked against its block. All downloads end when one is true, or when a third of the power offers a ledger.
- When the awaited chunk is late, every donor that has not been tried is asked for it, once (`recovery/download.go`).

The cases above now take 2 s, 2 s and 7 s.

## Cost

No format or message has changed. None of this was measured with a large ledger, or with more than four real validators.

- Each liar can fill 512 MiB of disk and 8 MiB of memory until its try ends, which is 10 GB for 19. It can also have one block fetched for each try, and its junk shares the asker's link.
- A true ledger may wait for the check of one junk ledger from each liar. That is the time to hash those 10 GB, which the liars must first deliver.
- Such a ledger is written to disk once more, and is taken up to 250 ms later.

## Tests

`TestLiarsDoNotHoldUpALoneSurvivorsLedgerInTurn` failed in three of its cases, and `TestLiarsCannotTakeTurnsWithAShortDownload` failed. Both pass.
They replace `TestLoneDonorsTakeTurns`, since there are no turns any more.

## Attempts to break the fix

A tester made the tries take turns again, and then undid the asking of untried donors. The tests failed each time. Of four real validators that pruned their blocks, three lost their disks at once, three times over. Twice the survivor was also killed and started again.
All nine fetches of its ledger succeeded, in about 250 ms each. Liars were tried only by reading: a ledger that comes too late, many blocks asked for at once, and the turns at checking. Nothing was found.

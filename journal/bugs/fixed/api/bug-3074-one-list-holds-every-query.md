# Bug 3074: One list with no bound held up everybody's queries

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. Four callers of `userFillsByTime` for the winner of a crash got 93 MB each. Another trader spent over 20 s of 30 waiting for its queries.

## Cause

A list runs on to the end of a millisecond, and only the lists that filter their records had a bound. All of it ran in one turn.

## Fix

Every list has the bound of 100,000 records, reserves each page's memory, and lets waiting queries go first between pages. The refusal names the times before and after that millisecond. The other trader's slowest query then took 43 ms.

## Cost

A millisecond with over 100,000 of an account's fills can be read only through the native API.

## Tests

`TestAListRefusesAMillisecondOfTooManyRecordsAndNamesTheNext` in `internal/serve/hlapi`, and `TestALongQueryGivesWayToThoseThatWait` in `internal/serve/api`.

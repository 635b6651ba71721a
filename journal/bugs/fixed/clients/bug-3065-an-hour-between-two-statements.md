# Bug 3065: two statements left out an hour between them

**Status: fixed.** The test of the clients found it.

In Santiago, `statement --to 2026-09-06` ended at 23:00, and `--from 2026-09-07` began at midnight. The first of those days has no 00:00, so Go read its date as 23:00 of the day before, and the command added a day to that.

Both ends now come from `startOfDay`, which searches for the first second that has a date. `halyard history` uses it too.
`TestADayBeginsAtTheFirstMomentThatHasItsDate` tries every day of a year in five zones.

# Bug 3930: A stranger could block enquiries at a control port

**Status: fixed.**

## How it showed

It was a known issue, found by reading. A newcomer could then not learn that its seat had been given up.

## Cause

All strangers shared one turn, which was taken before the question was read and kept until the answer had been written.

## Fix

The question is read first. Each host, or IPv6 site, has one place in a line that is served in order, and the answer is written outside the turn.

## Cost

Sixty hosts can still fill the line.

## Tests

`TestAStrangerThatNeverAsksOrNeverReadsHoldsUpNoOtherHost` in `internal/mesh`.

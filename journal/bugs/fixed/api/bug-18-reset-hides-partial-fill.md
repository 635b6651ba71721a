# Bug 18: an order that filled in part is reported as unfilled

**Status: fixed.**

## How it showed

It was found by our review of the clients.

Nine tenths of a resting order filled, and the book was reset. The ticket said `dropped` with nothing filled, and the command said "sign it again".

## Cause

A resting order's partial fill has no outcome, a reset ends it with none, and tickets took their totals only from outcomes.

## Fix

Tickets add up the session's proved fills. A liar can leave some of those out, so a total that no statement gives is marked `MayHaveFilledMore`.
The command then reads the whole blocks of the order's life, from which nothing can be hidden. If that takes over 10 s it says "at least". The screen says to check the fills.

An outcome for every partial fill would make the total exact for bots too. It would change every block's statements, and was not done.

## Cost

A look-up for each of the account's fills; not measured. No change of protocol.

## Tests

`cmd/halyard/reset_partial_slow_test.go`, `client/ticket_test.go` (with a liar too) and `client/typescript/test/partial-fill.test.ts`.

## Attempts to break the fix

All three clients now rest and replace orders that fill in part, behind a seeded liar that hides fills, while every book is lost (`TestNoClientMisreportsAnActionThroughASeededLiarAndAReset`).
No total was wrong unless it was marked as a least. Reading found no way to have a fill counted twice.

# Bug 81: a destination could write to a terminal, a gift spoiled a withdrawal of everything, and dead orders stayed in the depth

**Status: fixed.**

## How it showed

It was found by our reviews of the project's own records and of the rules of money.

- `halyard history transfers` printed a destination's control characters as they were.
- A gift of one micro made a withdrawal of the whole balance fail with `below_minimum`.
- An account that a haircut left as dust lost its keys, but the book went on showing their orders.

## Cause

The text was not quoted. A withdrawal could name only an exact amount. The matcher did not hold the maker of a deleveraging to its limit of open orders.

## Fix

The commands quote destinations, and escape control characters in tables and in JSON. A withdrawal of 2⁶³ − 1 micros, which is `halyard withdraw all`, takes all that is withdrawable in
its block. A gift still spoils a withdrawal of an exact balance: to leave the gift behind would let anyone keep accounts for a micro each.
Both sides of a deleveraging are held to their limits.

## Cost

One amount, which was always refused, now has a meaning in the protocol.

## Tests

`TestAStrangersTextCannotSteerTheTerminal`, `TestAGiftDoesNotSpoilAWithdrawalOfEverything` and `TestAnAccountThatAHaircutLeavesAsDustKeepsNoOrders`.

## Attempts to break the fix

`halyard withdraw all` now runs against a devnet in `TestMoneyComesAndGoes`, and its receipt has the whole balance. An account that lost its keys while its review was deferred kept their
orders in the depth if it was then paid, which is fixed with bug 35.

The trading screen now takes `all` as the amount of a withdrawal too (`web/test/withdraw-all.spec.ts`). A wallet shows its owner the raw number.

A lying node could still steer the terminal, by an error that is no refusal. The command now escapes the errors that it prints too, and `TestANodesErrorCannotSteerTheTerminal` failed before.

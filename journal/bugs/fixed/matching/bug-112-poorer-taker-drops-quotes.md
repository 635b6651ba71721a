# Bug 112: a poorer taker dropped a richer maker's quotes

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

A maker had $400,000 behind 2,048 bids of $500. A thief with $110,000 put bids of its own in front of them and behind them, and sent one large sale. All the maker's bids were dropped,
with no fill and no fee. It could be repeated in every block, and would leave the thief's own quote as the best. The documents said that this took much more money than the victim had.

## Cause

The fix of [bug 63](bug-63-stop-kept-from-the-book.md) compared the taker's equity with the owner's equity *for each order*. A rich account with many orders so looked poor.

## Fix

An order is no [crumb](../../../../docs/trading/overload.md#full-blocks) if its owner has more equity than the taker (`match/shield.go`). So it takes as much money to drop a trader's orders as to shield them from that trader.

Not counting a taker's own orders against its room was set aside, since a friend's orders do the same for 50 cents.

## Cost

A shield in one account now takes just more than its victim has, where it took twice that: $120,300 against a stop of a trader with $120,000, and not $307,000. The prices against a very rich victim are as they were.
This is a rule of matching, so all validators must have it. No format changed.

A trader who is at least as rich as its victim can still drop that victim's crumbs for nothing. [The guarantees](../../../../docs/internals/attacks.md) say why.

## Tests

`TestAPoorerTakerCannotDropARicherMakersQuotes` failed before, and `TestAShieldInOneAccountTakesAsMuchMoneyAsItsVictimHas` shows the new price. The matcher's model has the rule.

## Attempts to break the fix

The code was read for a way to look richer than a maker without having the money, and none was found. A placement can [no longer](../../open/bug-116-crumbs-are-dropped.md#fix) use its own orders to reach the point at which it drops crumbs.

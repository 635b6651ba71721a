# Bug 66: a liar chooses the price limit of a market order

**Status: fixed.**

## How it showed

It was found by our review of the clients.

With a slippage of 0.5%, an order paid over 7% more than the index. On the screen, a false index or book could change a limit or a size in dollars.

## Cause

The reference price came from `GetMarkets`, `GetAccount` or `GetDepth`, none of which is proved.

## Fix

`CurrentIndex` (`currentIndex`) gives the index that the newest block proves, and refuses one that is over 15 s old. The command, the example maker and the screen sign by it.
The screen's market order still starts from the best price in the book, but only as far as 1% from that index. A liar is left the choice among the last 4 s of true prices, or 15 s if it is the only endpoint.

## Cost

A market order takes one more round trip, and is not signed in a halt. On the screen it does not reach a book that is over 2% from the index, and each page makes two more calls a second.

## Tests

`cmd/halyard/false_index_test.go`, `web/test/false-answers.spec.ts`, and "the index comes with proof" in `client/typescript/test/devnet.test.ts`.

## Attempts to break the fix

The screen kept its last proved index for ever if later ones were withheld, so a liar that was its only endpoint could choose a price of any age.
It now signs nothing by an index that it has had for over 10 s ("a liar that withholds the index" in `web/test/false-answers.spec.ts`).

# Makers before takers

Status: current.

## The problem

A block ran all its cancels, and then its placements in the order in which they came. A maker that requoted was off the book in between.
Our review of market making had one maker move its ask in every block, with another ask 4% higher. Of 200 small market buys, 98 paid the 4%.

## Options

These were compared by reasoning. Only the last was built.

| Rule | What is wrong with it |
|---|---|
| Run a replacement's cancel in its turn | A cancel would no longer beat every fill of its block |
| Post-only orders first, and nothing more | Makers that use plain limit orders keep the gap. An account's quote would also overtake its own IOC, which would then drop it as a self-trade. A reduce-only quote would find no position yet |
| One early pass for all that does not cross | A buyer's limit order finds the emptied book and rests. The maker's post-only ask then gets `would_cross` |
| Keep each account's whole sequence | One hedge opens the gap in all of a maker's markets |
| Call a limit order a taker if it crosses the last block's book | A maker whose price moves by more than its spread becomes a taker, and loses its early place just when it matters |
| Three passes: post-only, limit orders that do not cross, takers | Chosen |

An order stays behind an earlier one of its account in the same market. It also stays behind one in another market unless it was approved, since it may need that one's margin.
Orders with a trigger go in the first pass. They cannot trade on arrival, and a bracket's exits would otherwise hold back a post-only entry.

## What it costs

- Within one block and at one price, a post-only order is ahead of a limit order that came earlier. Between blocks nothing changes, and the promise of priority is by block.
- A post-only order gets `would_cross` where an earlier taker of another account would have cleared its way.
- Whoever sees a taker in the gossip can now be sure to quote ahead of it in the same block, where that was a matter of chance. It must better the price to gain anything.
- Two limit orders that cross each other, and nothing else, still trade at the price of the first.

The takers' room is now reserved after the makers have been placed. So a limit order that crosses only a new quote has a share too.

## Tests

On four validators, none of the review's 200 buys now pays the 4%.
The script `makers-first` has each case, and the matcher's model has the rule. The history checker, the storm and the ideal engine needed no change: none states an order within a block between accounts.

## Attempts to break the fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. It found no way for a taker to come before the makers' passes, or for an account's orders in one market to change places.
A maker that sends an IOC ahead of its new quotes, in the same market and block, still leaves the old gap. So it should send its quotes first.

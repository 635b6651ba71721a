# Bug 205: an order that had rested was called `rejected`

**Status: fixed.**

## How it showed

A tester of the clients had an order answered `resting`, and then dropped as a crumb. `orderUpdates` and `orderStatus` called it `rejected`, which tells a bot that it was never taken. That breaks P89.

## Cause

The server guessed from the reason whether an order had rested. Its list of reasons lacked `block_full`, as it had lacked others in [bug 187](bug-187-fired-stop-called-rejected.md).

## Fix

The lists are gone. Only an order's first outcome names its envelope, so an order is `rejected` just if that outcome dropped it with nothing filled (`statusName` in `hlapi/orders.go`).

## Cost

An order that is dropped on arrival, as for its margin, is now always `rejected`. For some reasons it used to be `canceled`.

## Tests

`TestOnlyAnOrderThatWasDroppedOnArrivalIsRejected` in `internal/serve/hlapi` fails without the fix. The tester's script was run again on four validators, and the crumb was `canceled`.

## Attempts to break the fix

Another tester ran the first script again on real validators, and the crumb was `canceled`. In a random check under faults, none of 2,707 answers of `orderStatus` called an order `rejected` that had rested or been armed.
The test fails with the fix undone.

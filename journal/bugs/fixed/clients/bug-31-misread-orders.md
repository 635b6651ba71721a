# Bug 31: the command signs another order than was typed

**Status: fixed.**

## How it showed

It was found by our review of the clients.

`twap sell all` sold the whole position in its first slice. `--stop "$PRICE"` with an empty variable sent a market order.

## Cause

`twap` shared the parser of `order`, for which `all` is a very large size. Flags were read as absent if they were empty.

## Fix

`twap` refuses `all`. Every command that signs refuses any flag that is given empty, which covers `--account`, `--key`, `--market` and `--client-id` too.
An empty argument no longer stands for one's own account as a payee or as a key, and `--replace 0` is refused.

## Cost

A script that passed an empty flag to mean the default now fails.

## Tests

`cmd/halyard/misread_order_test.go`.

## Attempts to break the fix

Every flag and argument of the commands that sign was read for a value that is taken for absent. `--lifetime 0s` placed an order for the default of a day, and is now refused (`TestALifetimeOfZeroIsNotADay`).

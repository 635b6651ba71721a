# Bug 4080: A node that was behind denied a receipt

**Status: fixed.**

## How it showed

The check of the clients' record found it, as the second half of bug 3064. A node with an empty disk answered `GetWithdrawal` with `not_kept`, which is also the answer for a withdrawal that never was.

## Cause

The call did not confirm the node's height.

## Fix

A node that lacks the receipt confirms its height, looks again, and only then denies it.

## Cost

Each denial takes a confirmation. In a halt the answer is `catching_up`.

## Tests

`internal/serve/api/api_test.go` asks a node that is behind.

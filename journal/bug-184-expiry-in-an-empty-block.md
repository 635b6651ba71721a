# Bug 184: an order that expires in an empty block is still shown

**Status: open.**

## How it showed

A tester suspected it, and another showed it on four real validators, twice in two runs. A bid had the expiry height 20, and the validators' `orders` ports were then cut, so that only empty blocks committed.
At heights 20, 21 and 22, `GetDepth` showed the bid and `GetOpenOrders` listed it. That breaks P100. It went with the first block that was not empty. With no cut, it went at height 20.

Any empty block can do this, such as one whose proposer had no cut in time. Nothing trades in one, and the order cannot fill afterwards, so no money is at stake. An order whose expiry is a time is not affected, since an empty block has no time.

## Cause

An empty block changes only the height, and the matcher does not run for it (`followEmpty` in `internal/replica`). But the height alone takes an order past its expiry. The fix of [bug 99](bug-99-dead-orders-shown.md) marks dead orders only in blocks that are matched.

## What was considered

These were weighed by reading the code, and none was built.

- **Mark the orders in the empty block.** Marks are hashed into the book's digest, and an empty block has no header to carry a new one. Undoing, saving and replaying the book also pass over empty blocks.
- **Leave them out of the answers.** The stream of depth has no change for an empty block, and the next block reports only the levels whose sizes it has changed. If that block put as much back at the price,
  a copy that began from such an answer would lack the level until it next changed.
- **Refuse both questions until a block is matched.** A busy book has orders that expire at every height, so each empty block would then cost all such answers. The stream would still show the order.

## Tests

`TestAnOrderThatExpiresInAnEmptyBlockIsNotShown`, in `internal/replica`, is an expected failure.

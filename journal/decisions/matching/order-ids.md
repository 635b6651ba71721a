# An order's id is the time it was signed

Status: current.

## The problem

Orders never reach the ledger, so no account sequence number can stop a replay, and a cancel can overtake its order on another
lane. Whatever the book remembers against both must be bounded, and the same on every validator. A bot also wants the id before
it sends, so that it can cancel at once. This was decided by reasoning; nothing here was measured.

## Options

| Id | Trouble |
|---|---|
| A hash of the order | A cancel of an unknown hash must be remembered for the longest lifetime of any order, since nothing says when that order was made. "Cancel everything" cannot tell which orders came before it, so a replayed one kills new quotes. 32 bytes in every cancel. |
| A number that the trader picks, as in dYdX | The same two troubles. dYdX bounds them by letting orders live 40 blocks, which for 3 million orders means 75,000 placements a second just to stand still. |
| The envelope's nonce in microseconds, plus the action's index | Chosen. |

With the id a time, a placement is admitted only within a window around the cut's time (30 s behind, 5 s ahead), and one set of
ids seen in that window stops replays and holds the cancels that overtook their orders. "Cancel everything" means "every lower
id", so it is safe to replay and reaches orders still in flight. A reset of the book is one number: no id at or below it is ever
admitted again. Ids stay below 2^53 until the year 2255, so JavaScript holds them exactly.

## What it costs

- A trader's clock must be within the window.
- Two programs that sign for one account in the same microsecond collide, and the later action is silently taken for a repeat.
  Subaccounts avoid that.
- The starting design also gave each envelope an expiry height. That was dropped: the window already bounds admission, and
  orders under one signature need different lifetimes, so each order has its own.

## Outcomes are proved an account at a time

A Merkle leaf for each of 120,000 outcomes a second would be 240,000 hashes on the path to a witness's signature. A leaf for each
account that was touched (a *statement*) is at most 20,000 a block. It also proves more: a statement is all of that account's
outcomes, and since statements are sorted, two neighbours prove that an account had none.

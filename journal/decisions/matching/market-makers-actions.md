# A market maker's actions

Status: current.

## The problem

A review in a maker's shoes found that moving a bid of which 90% had filled bought 1.9 times its size, that a smaller order lost its place, that nothing pulled
a ladder after a burst of fills, and that the dead-man switch and self-trades each had one blunt rule. Each level of a ladder cost a cancel and a placement.

## What shaped the design

The first release's Go client decodes a block's body, and that carries every order that fills, as signed. A new flag in an order, or a new kind of order, would make
such a client fail on any block in which a stranger had used it. So **every fill is still of a plain order**, and all that is new is a separate action that no block carries.
In the envelope's tree it is only a sibling's hash. The voter's check is unchanged, and the price is that only witnesses vouch for the new rules, as they do for cancels.

| Need | Chosen | Not chosen, and not built |
|---|---|---|
| Options | An action before the order, which costs a second ID | A flag in the order: old clients. A setting of the account: more state, which a reset would lose |
| A move | No larger than what is left | Subtracting the fills since a total that the maker names: it needs a running total along a chain of moves |
| Mass quote | A wide cancel of quotes, and levels that are signed as orders but spelled in 3 bytes | One order with many levels: old clients. Leaving unchanged levels in place: it would save IDs and CPU, and is the next thing to try |
| Protection and the switch | Wide cancels with a limit in time, so the marks and sweeps that exist deal with orders on their way | Keeping them in the ledger: the body's layout is fixed. So a reset of the book ends them |

A short spelling that was optional would let a validator spell an envelope the other way. Its fingerprint would change, and the client would take its order for lost and sign it again. So a ladder must be as long as it can be.

## What a mass quote saves

`BenchmarkRequote`, for a ladder of 40 levels, on one core of an idle machine. Times are the median and range of three runs, for decoding, matching and committing. Each way has one signature, which is left out.

| | Bytes | IDs, which the rate counts | Work in the budget | µs |
|---|---|---|---|---|
| 40 cancels and 40 orders | 860 | 80 | 86 | 102 (100 to 113) |
| 40 replacements | 821 | 40 | 46 | 83 (83 to 99) |
| A mass quote | 235 | 41 | 43 | 105 (105 to 110) |

**The guess that this would be the cheapest capacity there is was wrong.** It saves nearly three quarters of the bytes and half of the rate, and no CPU: each level is still hashed, stored and reported as an order.
Against replacements it saves only bytes. It was not measured on the peak's flow, whose makers do not quote ladders.

At first it took 165 to 192 µs on a busy machine. A quarter of the profile was lookups of marks, since each level lies below the mark of its account's next mass quote.
Looking them up once for each ladder brought it to 105 to 110 there.

The flow that uses none of this is no slower, within the noise. `BenchmarkPhases/peak` took 121 ms of CPU a block before (108 to 125) and 113 after (95 to 114), in three alternating runs.

## On a devnet

`examples/desk` ran once for 32 s on four validators, with 20 levels a side in 40 markets, and sent 162 rounds. Takers tripped its protection, an index jumped by 4.7%, and its validator was killed.
At the end its 1,600 open orders were the validator's 1,600. The first release's command and TypeScript client traded against its quotes meanwhile. That client proved all 119 blocks and 77 fills that it followed.

## What went wrong

- A voter holds a fill-or-kill to its signed size, so a smaller one made a block that no voter took. The comparison with the model found that at once. Such an order cannot be amended.
- **Bug 515**, found by reading; no release had it. An order that was signed too large, and then amended, passed the book's checks at its smaller size and rested. The ledger would have refused its every fill,
  so it was depth at no risk, which funding would have counted. The model had the same mistake. Such an order now keeps its size and is dropped: `testdata/rules/amendments`.

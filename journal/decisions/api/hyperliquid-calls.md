# The rest of Hyperliquid's calls

Status: current.

## The problem

Our own review tried Halyard as its users would. Of the 64 calls that trading software ordinarily makes, 37 had the right shape, 13 did not,
and 14 were missing. A block's refusal said only `bad_leverage: in block 98`. The tests had not noticed, because they drove two forgiving clients
and looked only at the fields that they knew about. Nothing could be added to a validator's path through a block, and no rule of consensus was to change.

## A test that a missing field fails

| Option | Verdict |
|---|---|
| Write out the expected fields by hand | That is the code a second time, with the same blind spots. |
| Validate with the package's schemas at run time | It publishes those for requests. Replies have only TypeScript types. |
| Write the real replies into a file, and have the compiler assign each to its published type | Chosen. One run of the compiler takes about 2 s for all of them. |

An empty list fits any type, so the test fails if a served call never showed an item. It takes its list of calls from
[the document](../../../docs/api/hyperliquid-calls.md), so a call cannot be claimed there and go untested. It checks shapes only: values are checked in `internal/serve/hlapi` and in the other suites.

Two fields were wrong on purpose, and had to give way. The day's volume was null while history had a gap, and an order known only by its cancel had an empty side.
Both were honest, and both would fail a strict client's whole reply. The day now has a flag beside its figures. Fills that a node fetched from a peer still lack
`startPosition` and `closedPnl`, since a made-up profit is worse than a missing one.

## Profit over time

| Option | Cost | Verdict |
|---|---|---|
| Work it out when asked, backwards through the account's fills | Nothing while nobody asks | A busy maker has millions of fills a day, so one query has no bound. Not built. |
| Put each account's value in a block's notes | The block's save waits for its notes | It could be rebuilt from the archive, but it is on the path of consensus. Not built. |
| Let the history value the newest ledger now and then | 132 to 147 ms a sample | Chosen (46ebbfd). A ledger is an immutable value, so this takes no lock. |

The figure is `BenchmarkSample`: 20,000 accounts of ten positions each, three runs on a busy machine. The pause between samples is 30 ms for each account,
and at least 5 s. So the peak pays about 0.0002 of a core, and a devnet gets a chart at once. Between samples the history adds each block's fills and transfers into a map.

Each sample holds running totals, so old ones can be dropped without changing the rest.

**A wrong guess.** A node that jumps over blocks lacks their transfers, so it cannot tell a deposit from a profit. The first design began the record anew after a jump.
But a node jumps whenever it is 256 blocks behind, so about a minute of maintenance would have wiped every trader's chart. It now keeps the record, counts no profit across the gap, and says how long that was.

## The count of orders at a price

| Option | Verdict |
|---|---|
| Walk the level's queue when asked | It holds the book's lock for as long as a trader cares to make the queue. Not built. |
| A counter in the level | Chosen (723fec2). It is one addition in memory that the change of size has just written. A level grows from 24 bytes to 32. |

`BenchmarkFollow/3M`, four runs of each in turn, on four cores that other work shared: 272, 322, 272 and 289 ms of processor time a block before, and 328, 302, 285 and 294 after.
The ranges overlap, and that noise could hide a few percent. The models of the book and the matcher now count orders too.

## Refusals that explain themselves

Putting the words or the limit in the outcome would have made them part of consensus, and of every statement's bytes. So [a package](../../../protocol/explain/explain.go) words a code from the genesis and
the action alone. It replaced the command line's own table. A node adds the account's figure from the newest ledger, and says "now", since that may be a block later than the refusal.
`orderUpdates` keeps the bare code, because a maker gets thousands of those.

## No silent `ok`

`setReferrer` is now refused. I meant to refuse `approveBuilderFee` too, until I read ccxt: it remembers only a success, and otherwise asks again before every order and every cancel.
That would have added a round trip to each. An approval only caps what a builder may charge, and here none can charge anything, so it stays `ok`, with a note that says so.

## A new devnet's chart

| Option | Verdict |
|---|---|
| Make up a past | The chart would show trades that no block has. |
| Store candles of a second | Every validator would pay for them all the time, for the sake of a devnet's first minutes. |
| Make candles under a minute from the trades, when asked | Chosen. A page ends after about 50,000 trades. |

The devnet's takers also trade the first market every turn now. Two new devnets had 50 candles after 62 s, and 61 after 76 s.

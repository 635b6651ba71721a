# Bug 304: a busy account could not look up an order by its cloid

**Status: fixed.**

## How it showed

After 400,000 other orders, `orderStatus` by cloid gave `not_kept`. A desk gets there in 83 s. Forty such questions also held up a read of the position for 1.4 s.

## Options

| Option | Result |
|---|---|
| A key for each name | Not built. [The index](../../../decisions/storage/history-index.md) has chunks because 70,000 keys a second are too many |
| Search each chunk as bytes, without decoding | 217 ms for 2.5 million orders, so seconds for a desk's hour |
| A Bloom filter of each chunk's names, in a series of its own | 6 ms for 5 million orders, at two bytes a name |

Those are means of ten searches for an unknown name, on a busy machine.

## Fix

New chunks get filters, and older ones are searched as bytes. The index notes the time at which filters begin, so one from db3998e8 opens unchanged. The cost at the peak is one more key for each chunk that has names, and was not measured.
Searches for an order take turns apart from other queries. `TestABusyAccountFindsAnyOrderByItsClientID` and `TestSearchesForOrdersHoldUpNoOtherQuery` fail without these.

## Attempts to break the fix

A reviewer who did not write it mended two faults, each with a test in `history/client_id_test.go`.

- **The filters of unfilled orders were kept for 30 days, and their chunks for an hour.** At 70,000 named orders a second that would have been about 360 GB. A desk's searches would have passed their bound within a day, and failed again.
- **A search by ID still gave up after 400,000 orders.** It now reads the chunks of the minute after the signing, and then the filters. Those get an ID only if its order lived longer, so quotes add no keys.

The search by ID was tried on 600,000 orders, and not timed.

# Bug 46: An observer that read slowly held gigabytes at its upstream

**Status: fixed.**

## How it showed

It was found by our review of catching up.

A downstream asked for the ledger every 5 s, and read each answer just fast enough not to be dropped. Each of up to 63 calls kept the ledger of its own height in memory.

## Cause

`serveLedger` limited how often a download began, and not how many were under way.

## Fix

A new request for the ledger ends the downstream's last, as a new stream of blocks does (`soleCall`). The ended call lets go within the 10 s of one write.

## Cost

None for an honest observer, which fetches one ledger at a time.

## Tests

`TestADownstreamThatReadsSlowlyHoldsFewOldLedgers` in `internal/serve/follow`.

## Attempts to break the fix

By reading, a downstream has one live download, and may begin another only every 5 s, so the 10 s of a stalled write leave it about three old ledgers. Its streams of blocks and its large answers are bounded too.
A downstream that reads one ledger very slowly holds that one for as long as it likes.

Its test was also run with a downstream that reads nothing, and with one that reads 30 KiB a second. After eight requests each held one old ledger.

# Bug 4129: 5,000 separate cancels froze the TypeScript client

**Status: fixed.** The test of the clients and connectors found it on real processes.

**How it showed.** A maker called `send` once for each of 5,000 quotes. The calls took 11 to 25 s, the event loop never turned, and a taker that came 3 s later filled 2,048 quotes.

**Cause.** Each call went through the whole outbox, and made a signature. No receipt was read meanwhile, so the outbox only grew, and every request then timed out and was sent again.

**Fix.** Calls wait in one line (`calls.ts`), which lets the event loop turn every 8 ms. Neighbouring calls that only cancel by ID share a signature. Above 256 parcels, a pass through the outbox is followed by a rest four times as long.

**Result.** In the tester's case the calls took 0.3 s, all outcomes were known after 0.5 s, and no quote filled. That is one run, on a busy machine.

**Cost.** With over 256 envelopes on their way, a new one may wait for the rest to end, which is a few milliseconds.

**Test.** "the work of 5,000 separate cancels does not grow with their square, and the event loop turns meanwhile". It counts signatures and passes, and failed before the fix.

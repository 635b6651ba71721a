# Bug 4200: a retired seat's key passed for an upstream, and was sent orders

**Status: fixed.** Found by the test of upgrades, by reading.

**How it showed.** In a test, a server with a retired key that said it took orders was sent them. Whoever had a leaked key, and could get on the path, could see or drop an observer's orders.

**Cause.** An upstream written as `HOST:PORT` had only to show the key of any seat, past or present.

**The fix.** Such an upstream counts as closed to orders whatever it says, and a call with orders is ended before it is written if its connection shows a retired key. Blocks prove themselves, so they may still come from it.

**Cost.** A search of the seats for each call with orders. It was not measured.

**Tests.** `TestARetiredSeatsKeyIsSentNoOrder`, seen to fail without the fix.

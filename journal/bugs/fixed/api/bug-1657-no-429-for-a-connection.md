# Bug 1657: a connection beyond an address's limit gets no 429

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it showed.** Of 600 connections from one address, 512 were served and 88 were reset. The manual promised a 429.

**Cause.** The door closed such a connection before its TLS handshake, which is the cost that the limit is there to bound.

**Fix.** The public port keeps it for at most 5 s, answers its request with `overloaded` and status 429, and closes it (`internal/serve/api/surplus.go`). So it does for one beyond the address's rate. Nothing behind the door sees such a request. These connections have a second bound: 128 at once from one address, and 1,024 at once and 500 a second from all. Beyond that they are still closed unread, since no server can answer a flood at a bounded cost. The follow port speaks no HTTP, and closes them as before.

**Cost.** At most 500 more handshakes a second, after a burst of 1,024. They count among the server's 8,192 connections, so one address can hold 640 of those where it held 512, and 13 addresses can take all where it took 16.

**Not chosen.** To write a fixed 429 on the socket and close it needs no place, but means nothing to a client that speaks TLS or HTTP/2.

**Tests.** `TestAConnectionBeyondTheLimitIsToldWhy` and `TestAFloodOfSurplusConnectionsIsBounded` in internal/serve/api.

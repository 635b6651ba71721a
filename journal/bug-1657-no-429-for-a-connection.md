# Bug 1657: a connection beyond an address's limit gets no 429

**Status: open.** Found by the fourth test of the operator's tools.

**How it shows.** Of 600 connections from one address, 512 are served and 88 are reset. The manual promised a 429, and now says what happens.

**Cause.** The door closes such a connection before its TLS handshake, which is the cost that the limit is there to bound.

**Not tried.** To answer takes a handshake and a place for each connection beyond the limit, so it needs a second bound, beyond which they are still closed. `TestConnectionsAreLimitedByAddress` asks for the present behaviour.

**Test.** `TestAConnectionBeyondTheLimitIsToldWhy` in internal/serve/api.

# Bug 817: the guard keeps a dead connection

**Status: fixed.** Found by the test of the bridge. After one HTTP/2 connection was lost without a reset, the program never dialled again, and a forged batch was paid.

**Cause.** With Go's default transport a timeout ends only the stream.

**Fix.** `internal/base/outside` pings a connection that has been silent for 5 s, and closes it after 5 more. After a timeout it also closes idle connections, each of which cost HTTP/1 another timeout.
EVM nodes, peers, price sources, the cold store and the faucet all use it. To speak only HTTP/1 would also have worked, but with a connection for each call in progress.

**Test.** `TestConnectionsThatAreLostInSilenceCostOneCall`.

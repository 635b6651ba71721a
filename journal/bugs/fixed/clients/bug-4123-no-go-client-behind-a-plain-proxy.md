# Bug 4123: the Go client and the command failed behind a proxy with only HTTP/1.1

**Status: fixed.** The test of the clients and connectors found it on real processes.

**How it showed.** Behind a proxy that did all that the manual asks, `halyard cancel` failed with "frame too large", or over TLS with "no application protocol".

**Cause.** The transport allowed only HTTP/2.

**Fix.** Over TLS the handshake offers both. In the clear, a connection that is answered in HTTP/1 is given up, and that call and all later ones use HTTP/1.1. Only `SubmitStream` still needs HTTP/2.

**Test.** `TestAProxyWithOnlyHTTP1WillDo`, which failed before the fix. The tester's case passes, with its control.

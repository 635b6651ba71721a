# Bug 862: after a short fault, Hyperliquid's stock clients never hear another fill

**Status: fixed.** The test of a desk's work found it.

**How it showed.** A node that was cut off for 13 s closed its sockets. ccxt and both TypeScript clients connected again at once, were refused their subscriptions with `catching_up`, and never asked again.

**Cause.** `refuseChange` treated a refusal that will pass like a bad argument, and left the socket open.

**Fix.** Every retryable refusal of a subscription also closes the socket with 1013, a second later. The second paces clients that come back at once. `not_kept` is included, since a node that has jumped soon fetches its gap.
Keeping the subscription waiting was the other option, but one client gives up at its own timeout. Refusing the socket would keep cancels out of a halted node.

**A wrong guess** was that the close alone would do. With the real clients, `@nktkas/hyperliquid` was still deaf: it forgets a subscription that an error quotes. So such an error quotes it with round brackets.

**Cost.** A bot that asks for a subscription which this node can never give loses its socket each second, with the reason, until it asks another node. An action in flight on that socket gets no answer.

**Test.** `TestARefusalThatWillPassEndsTheSocket` fails without the fix.

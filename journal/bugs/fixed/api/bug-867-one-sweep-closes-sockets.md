# Bug 867: one market order closes half of the sockets that keep pace

**Status: fixed.** The test of stress and bad input found it.

**How it showed.** An order filled 2,000 quotes, and 488 of 1,000 sockets that followed `trades` were closed as slow readers.

**Cause.** Each socket was charged in full for a text that all of them shared, before any had a chance to write it.

**Fix.** A block's text for a topic is an edition, which is charged once, to a bound of its own, until its last socket has written it. `l4Book` uses them too. A socket's 8 MiB counts only editions of earlier blocks.
If slow readers spend that bound, sockets pay in full as before. Charging each socket its fraction was simpler, but one slow reader would then hold far more memory than it paid for.

**Cost.** Up to 128 MiB more memory.

**Test.** `TestOneSweepClosesNoSocketThatKeepsPace` fails without the fix.

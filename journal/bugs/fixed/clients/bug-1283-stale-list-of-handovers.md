# Bug 1283: a node that is behind says that the validators have never changed

**Status: fixed.** Found by the check of the record.

**How it showed.** A validator was cut off while a seat retired. It answered `ListHandovers` with an empty last page, and no sign that it was behind. That breaks P65 and P231.

**The cause.** The call answers while a node catches up, since a handover proves itself. The end of the list proves nothing.

**The fix.** The last page says `incomplete` unless the node has confirmed that it has the newest block, as other lists name their gaps.
A refusal would have kept clients and the bridge from proving any receipt during a halt, when no node can confirm that.

**The cost.** The call takes a read index: one round trip, or up to 0.75 s in a halt. A client of the last release does not read the new field.

**The test.** `TestANodeThatIsBehindDoesNotCallItsHandoversWhole`.

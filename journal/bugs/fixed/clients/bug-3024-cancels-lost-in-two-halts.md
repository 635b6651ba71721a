# Bug 3024: after a power cut, fills took quotes that their makers had cancelled

**Status: fixed.** A run of two power cuts on 60 machines found it.

**How it showed.** 11% of the fills in the 30 s after the second cut were stale. Nearly all their cancels were sent during the outage, were answered `unknown_outcome`, and never committed.

**Causes.** There were three. The run showed the first, and the others were found by reading the SDKs to see whether they would have done better.

1. The lab's clients gave a cancel up after 15 s, or once it was received. The SDKs already sent a cancel by ID through any halt.
2. In both SDKs a cancel of many, which includes every mass quote, is not signed again once a later order exists. A halt of 30 s ended its ticket with `no_outcome`, and its orders stayed.
3. In both SDKs two refusals by liars stopped a cancel from being signed again, however many validators had answered `unknown_outcome` in between. A cancel goes round all validators in a halt, so it was sure to meet them.

**Fix.** When a cancel of many can no longer be signed again, or ends with `no_outcome`, the open orders that it was meant for are cancelled by ID. A validator that takes a cancel clears the refusals before it.
The lab's clients now keep every cancel until a block gives it an outcome, sign it again after 15 s, and no longer know who lies when they resend. [The review of that change](../../../tests/the-labs-clients-keep-their-cancels.md) lists where they still differ.

**What the faithful clients then showed.** Their cancels kept an overload up. A cancel of a shed order gets no outcome at a busy node, so it was sent every 2 s for ever. With four validators on two cores, those were still full 115 s after the overload, and 68% was accepted.
The SDKs had always done so, and the lab's gentler clients had hidden it. In all three, a cancel of an order that no block has taken now slows down until that order rests, and ends once no block can take it. `TestACancelOfAShedOrderDoesNotKeepAnOverloadUp` and its twins hold that.

**What stays.** A client knows only its own orders. Those of an earlier run are ended only by the cancel of many itself, whose ticket says if no block took it.

**Cost.** After a halt of over 15 s, a maker sends one cancel for each order that rested. Orders that never rested get none.

**Tests.** `TestTheOrdersOfACancelOfManyThatAHaltOutlastsAreCancelledByID`, `TestTwoLiarsCannotStopACancelFromBeingSignedAgainInAHalt`, and their twins in TypeScript, all of which failed before the fix. `TestACancelThatOutlastsItsSignatureIsSignedAgainWithoutItsOrder` is the lab's.

# Bug 732: old charters passed for the present

**Status: fixed.** It broke P232. Found by reading, after [bug 682](../ordering/bug-682-a-forged-detour.md), and shown by `TestTheChartersOfRetiredValidatorsAreNotThePresent` and its twin in TypeScript.

**The cause.** `GetCharters` answers with the newest block that is not empty, and only the node's word says that it is the newest. A client refused fewer charters than it had proved, but only within one run.
So any node could show a new run a true old block, and with it validators whose handover that client had saved. The bridge and `halyard decree` read their terms so.

**The fix.** The block, or its last charter, must reach the first height of the client's newest validators. Charters since that change are still one node's word.

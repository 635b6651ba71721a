# Bug 682: retired keys can insert a detour among a client's handovers

**Status: fixed.** It broke P232 and P233. A client then refused true blocks and receipts, and believed no false one.

**How it showed.** A retired quorum signed a handover to a stranger within its own time, and the stranger one back. A mock node served the pair to a command that held all six true handovers.
Its home then had eight, and it refused a true receipt from between the two with `bad_proof`.

**The cause.** A set can come back, and a node can then leave out the handovers in between. So `History.Add`, and its twin in TypeScript, took a pair that fills such a gap on its signatures alone.

**The fix.** The mistake was to treat the handovers as the truth about the past. Now only a client's newest set can add to them, and older ones are passed over unread.
A past block with which they disagree is judged by [its ancestry](../../../decisions/recovery/old-blocks.md), as an outlived one is. So no gap needs filling, and a wrong list costs a trace and nothing else.
That also mends a home that has saved a false detour, or a false way to the true heirs. `Add` got shorter.

| Option | Verdict |
|---|---|
| Refuse new handovers at an outlived height | One lying node that left out a true detour would do the same harm, with no retired quorum. And a detour's own set may be outlived while the set around it is not |
| Trace such a handover's block before taking it | First thought to be the sound one. But a node that prunes keeps the headers that lead to receipts, and not those that lead to handovers, so a true pair could be refused for ever. Nor would it mend a saved one |
| Hold the list against the charters | Exact, but each receipt would need a fresh read, which a node that is catching up refuses |
| **Never fill a gap, and trace the block** | Built. Any node can trace each block and receipt that it serves |

**What follows from it.**

- A receipt's handovers are a hint. If they do not join the client's, `VerifyReceipt` asks a node for the rest. That is for a client which stopped within a detour that the receipt leaves out. The command does not go online for this, but any other command catches it up.
- A client exports its own handovers. It takes the node's only if its own do not lead to the signers. Either way it checks the receipt from the genesis alone.
- A true receipt from within a detour that a client lacks now needs a node. No liar is needed for that: a client that was away for the whole detour never asks.
- A first version said `outlived` of any disputed block that no node traced. With nodes that prune, a plain forgery would then have been called "maybe true". Now the handovers' word stands, as `bad_proof`.
- A forged receipt of an outlived height that carries a second handover used to be `bad_proof` with no node. It is now `outlived` until one is asked, as it always was without that handover.

**Tests.** Each of four lists is held, and each is shown, by a node and in receipts. In both languages 14 of those 16 cases failed before the fix, though a case also fails if a true gap is filled.

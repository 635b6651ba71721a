# Bug 682: retired keys can insert a detour among a client's handovers

**Status: open.** It breaks P232 and P233. A client then refuses true blocks and receipts, and believes no false one.

**How it showed.** A retired quorum signed a handover to a stranger within its own time, and the stranger one back. A mock node served the pair to a command that held all six true handovers.
Its home then had eight, and it refused a true receipt from between the two with `bad_proof`.

**The cause.** A set can come back, and a node can then leave out the handovers in between. So `History.Add`, and its twin in TypeScript, take a pair that fills such a gap on its signatures alone.

**Options, none of them built.**

- Refuse new handovers at an outlived height. Then one lying node that left out a true detour does the same harm, with no retired quorum. `TestHandoversThatWereLeftOutAreTakenLater` requires such a pair to be taken.
- Judge an outlived block by its ancestry alone. True receipts would verify, but those that the client then exports would carry the false handovers.
- Trace such a handover's block before taking it, as for any outlived block. That is the sound one. `Add` does no I/O, and both clients and the node's seats use it.

# Bug 2504: a validator learnt a given-up handover again, and could then never start

**Status: fixed.** Found on five real validators.

**How it showed.** Seat 3 was replaced, and the chain was rolled back to before that. The newcomer was left running. Validator 3 came back on its old disk, dropped its `seats`, set its blocks aside, and fetched a recent ledger.
By then it had `seats` again, which only the newcomer could have offered. Every start ended with "it holds a chain with other validators", which named the engine's folder and not that file.

**Cause.** The header that refuted the file was kept only for the node's next life, and only until that applied a block. A rollback takes one more life, and applies old blocks.
The file is weighed only once the engine runs, and no engine starts on a ledger that has passed the handover's height without it.

**The fix.** The refuting header is kept for as long as the process runs. A node that starts with such a file and ledger names the file, and asks its peers before it starts its engine.

**Tests.** `TestAProofIsGivenUpOnlyOnTheLaterWordOfItsOwnValidators`, whose new part was seen to fail without the fix, and `TestAHandoverIsLackedOnlyByALedgerThatHasPassedItsPlace`.
The wait itself has no test of a whole node. The disk that could not start was started by hand with the fix, and came back.

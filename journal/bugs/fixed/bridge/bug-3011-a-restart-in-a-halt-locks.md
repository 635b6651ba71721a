# Bug 3011: a program that restarted in a halt locked the bridge

**Status: fixed.** Found by the test of custody, on real processes.

**How it showed.** A batch that was not yet final had settled a deposit. Two validators of four went down, and a program was restarted. It locked after half the dispute period, though the other two served the credit's block.

**Cause.** A halted node refuses history. The search of blocks began only once the validators had said that the number was credited, and they refuse that too.

**Fix.** When they cannot say, a batch that has settled the deposit is reason enough to search. If no validator votes, the search takes its last height from one's status. Each block proves itself.
Held deposits no longer fill the 32 places of that question, where they could have turned the search off.

**Test.** `TestAProgramThatRestartsInAHaltProvesTheLastBatchFromBlocks`.

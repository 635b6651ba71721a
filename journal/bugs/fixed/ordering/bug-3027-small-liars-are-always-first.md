# Bug 3027: two small validators' orders were first in every block

**Status: fixed.** The fix needs protocol 5. The test of agreement and progress found it on real processes.

**How it showed.** Two liars with 6% of the power backdated their batches. An order that reached one of them 50 ms after a rival's went ahead of it in 86 of 87 blocks.

**Cause.** A block's first slot began at the stamp of the lane that was f+1 *seats* from the earliest. That was a liar's, so every honest batch fell in a later slot.

**Fix.** From protocol 5 it begins at the earliest stamp that lanes with a third of the power have reached. With equal powers that is the same stamp. Earlier protocols keep their order, and `attacks.md` says so.

**Not changed.** Each lane still draws one lot, whatever its power. To weigh the lots would protect nobody: an account that uses two lanes draws a lot of its own, so anyone can have as many lots as accounts. It would only put the clients of small honest validators last.

**Cost.** None was measured. With equal powers the code does the same work.

**Test.** `TestManySmallLiarsCannotHaveASlotToThemselves` shows a liar first in all of 200 blocks under protocol 4, and in under half of them under protocol 5. The tester's case passes, with its control.

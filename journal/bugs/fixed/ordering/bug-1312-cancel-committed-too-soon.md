# Bug 1312: a cancel that a block took too soon to act counted as committed

**Status: fixed.** It was a lead of the check of the record, and showed in a test of the publisher. It was not tried on real processes.

**Cause.** A gate judges a nonce by its own clock, and a block by its time. If the clocks of a trader and its validator are both fast, a block can take a cancel that is still too far ahead, and do nothing.
Every validator then called a copy `replayed`, as if the cancel had acted, and none carried it again.

**Fix.** Admission forgets that such an envelope has committed. So a copy is doubted at its first validator, and carried at any other. The lane that carried it does so again once the chain's time allows it.

**The bound.** Its first receipt may come before that block. The cancel then acts as much later as the validator's clock is fast. [Bug 1970](bug-1970-received-cancel-found-too-soon.md) ends that in protocol 4.

**Cost.** One more pass over each block's actions, off the matcher's goroutine. It was not measured.

**Test.** `TestACancelThatABlockTookTooSoonIsDoubtedAndCarriedAgain`.

# Bug 3023: after a halt, a liquidation went to a stranger's low bid

**Status: fixed.** Found by the review of the design.

**How it showed.** A maker requoted a deep bid all through a halt of 8 s, in which a pool fell due. The pool sold to a stranger's bid 1.5% lower, and kept $133 where it would have kept $387.

**Cause.** While blocks were cancel-only, lanes took makers' cancels and refused their quotes. So the first block that liquidated was sure to lack the makers.

**The fix.** Cancel-only blocks close the lane only to orders that could trade (`closedTo`). Post-only orders and payments enter, within the usual limits on debt and age. Blocks always took them, so no protocol changes.

**Cost.** Quotes use some of the lane while cancels are backed up. They still wait behind those. A maker whose quotes are not post-only is refused as before.

**Tests.** `TestMakersQuoteAsWellAsCancelWhileBlocksAreCancelOnly`, which was seen to fail without the fix. The script that found it now passes, and so does its control.

# Bug 1410: the storm never ran its rule that healthy nodes call cancels received

**Status: fixed.** The review of the storm found it by reading. It hid no bug that later runs found.

**How it showed.** It did not. The storm's page stated the rule, and a network that answered `unknown_outcome` to every cancel would have kept P51 and passed.

**The cause.** Nothing called `healthyReceipts`. It would also have judged too little: it left out each cancel that committed within two blocks, which is nearly all, skipped a node with under 20 left, and took `catching_up` for no doubt.

**The fix.** It judges every cancel of an open order, and any answer but `received` is a doubt. Each run ends by sending every honest node 20 such cancels, and fails if the rule had no case.
It has two new excuses, which are counted: a stall that the storm has measured, and a validator whose retirement is decreed.

**Tests.** The controls "a healthy node doubts every cancel" and "a healthy node says that it is behind".

# Bug 1030: the bridge's commands believe a block that is not final

**Status: fixed.** A lead of the test of custody, by reading. "Paid", "locked" and "carried out" could be undone by a reorganisation, after an order's decree had gone.

**Fix.** Each waits for a final block, and a lock that is undone is sent again. `order send --decree` also compared only the signers to see whether its order was done, and now compares the threshold too. That part has no test.

**Cost.** On Ethereum these commands take 13 to 19 minutes longer. The money and the lock are no later.

**Test.** `TestCommandsReportOnlyWhatIsFinal`.

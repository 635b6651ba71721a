# Bug 1234: `bridge deploy` names a contract that is not final

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

The command printed an address at which the finalized block had no contract. After a reorganisation there may never be one.

**Cause.** It had its own way to send, which [bug 1030](bug-1030-commands-believe-blocks-that-are-not-final.md) missed.

**Fix.** It sends as `order send` does.

**Cost.** On Ethereum it returns 13 to 19 minutes later.

**Test.** `TestCommandsReportOnlyWhatIsFinal`.

# Bug 1146: the command withdraws to the trader's own trading key, across a subaccount

**Status: fixed.** Found by the test of the bridge's fixes.

`bridge withdraw` from a subaccount paid a trading key of its owner, and the other way round. Nobody can spend those tokens. It is what was left of bug 812.

**Cause.** Only the keys of the account that pays were read.

**Fix.** The command also reads the owner's keys, and refuses the address of any key in its key folder. It cannot know another subaccount's key that is kept elsewhere.

**Cost.** One more call for a withdrawal from a subaccount.

**Test.** `TestNoWithdrawalGoesToATradingKeyAcrossASubaccount` in lab/crossing.

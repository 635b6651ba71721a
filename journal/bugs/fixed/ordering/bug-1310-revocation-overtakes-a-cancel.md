# Bug 1310: a received cancel is passed over if its key's revocation commits a block ahead of it

**Status: fixed.** It was what was left of [bug 1309](bug-1309-cancel-of-a-key-that-ends.md), and was found by reasoning about that fix.

A trading key cancelled its owner's order, and was told `received`. A revocation that went to another validator within 1.25 s committed a block earlier. The cancel was ignored, and the order filled.

**Cause.** A receipt promised what a later block would do, though that depended on what came first. [Bug 1441](bug-1441-late-replacement-of-a-guard.md) and [bug 1442](bug-1442-key-expires-in-a-halt.md) have the same cause.

**No rule of the book can fix it.** Take a revocation in block n and a cancel in block n+1. In one history the key's holder signed the cancel first. In another, a thief signed the same bytes after block n, and a lying validator
put them in a batch with the same stamp. The blocks are equal, so a rule that heeds the first heeds the second.

**Fix.** So the receipt changes. A cancel is assured before its commit only if it is *lasting*: its orders end whichever block takes it (`admission/lasting.go`). A key's cancel of its own order is, since that order ends with the key.
Any other waits for its block. The matcher lists the envelopes whose cancels it may have left undone, and validators and observers doubt those. No root changes, so this needs no protocol.

| Other option | Why not |
|---|---|
| Every cancel of a trading key waits for its block | Most bots sign with such keys, and would never hear `received` in a halt |
| A revoked key may cancel for some seconds more | A thief could end the owner's stops after the revocation was called done |
| Doubt a cancel once a revocation has been heard in any lane | The revocation may come after the receipt |

**Cost.** A trading key's wide cancels, and those by client ID, are answered `unknown_outcome` unless a block takes them within 1.25 s. So are its cancels of orders from before the validator's book was last loaded. An owner that signs for a subaccount counts as a trading key.
All are carried as before. Admission makes a map entry for each placement of a block, and keeps one for each open order of a trading key: by arithmetic up to 100 MB for 3 million. The time was not measured.

**Tests.** `TestOnlyACancelThatAnyBlockWouldHeedIsAssuredBeforeItsCommit`, `TestABlockListsTheCancelsThatItLeavesUndone` and `TestABlockDoesNotAssureACancelThatItLeavesUndone`.
They replace the expected failure, which asked the book for what is shown above to be impossible.

# Bug 1309: a received cancel was passed over in the block that ended its key

**Status: fixed.** That takes protocol 3. It broke P51 and P117. What is left is [bug 1310](bug-1310-revocation-overtakes-a-cancel.md).

The check of the record found it. In a short halt a trading key cancelled its owner's bid, and was told `received`. The owner then revoked the key, or it ran out. The next block ignored the cancel, and the bid filled.

**Cause.** The gate judged the key by the last ledger. A block judges it by its own time, and after its own revocations.

**Fix.** From protocol 3 a block carries out the cancels of any key that could trade after the last block (`match/lost_key.go`). It treats the envelope as one whose placements were shed, and leaves out settings of switches and protection, which could keep orders alive.
A thief gains one block in which to cancel, and none after the revocation has committed. After an expiry in a halt, a lying validator can bring it into the first block.
Under any protocol, the gate looks at the key again just before the receipt. It answers `unknown_outcome` if the key has gone, or expires within 1.25 s.

To compare the cancel's nonce with the revocation's was set aside, since a thief chooses its nonce. To run all cancels before account actions would ignore those of a key that the same block grants.

**Cost.** One more reading of the account for each receipt of a trading key's cancel.

**Tests.** `TestAKeyStillCancelsInTheBlockThatEndsIt`, which requires the fault under protocol 2, `TestARevokedKeyDoesNothingElseInThatBlockAndNothingAfterIt` and `TestACancelIsNotCalledReceivedIfItsKeyIsEnding`. The book's model has the rule.

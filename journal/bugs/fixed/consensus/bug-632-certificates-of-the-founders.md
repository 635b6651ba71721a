# Bug 632: voters held a certificate against the founders, whoever sat

**Status: fixed.** Found by `make storm ARGS='--schedule seats,survivor,bookless,rollback --seconds 150 --delay 10 --sync-after 32 --seed 855262'`.

One founder of four was replaced, and later all lost their books. The reset's certificate had the newcomer's signature, and every voter refused it: "validator 4 is unknown". Each proposer offered the same block again,
for 1,900 rounds, and each was listed as a liar. The chain had halted for good (P5, P39 to P43).

The reverse was worse, and no run had tried it. The keys of f+1 retired founders could certify any match, and a certificate spares a voter its own. So one sitting liar with those keys could have
passed over cancels and priority. A quorum of them could have reset the book (P220).

`ledger.State.Check` went by the seats of the block's height, and `TestALeaverCannotConsentToAReset` showed that. But a node never calls it. The voter has its own two paths, for speed, and each had its own copy of that line.
All three now call `State.CheckCertificate`. `TestACertificateCountsTheSeatsOfItsHeight` goes through the voter, and failed in all eight cases before.

Honest blocks have no certificate unless they reset the book, which is why replacing every founder through kills and lies had shown nothing.

# Bug 2664: nodes that held a given-up change of seats never heard of the rollback

**Status: fixed.** Found on real validators, as a newcomer whose seat was given up.

**How it showed.** The newcomer went on serving given-up blocks, and offering their handover. A validator or an observer that came back with that handover, after the chain had passed its height, stayed where it was too.

**Causes.** No peer knew the newcomer's key any more, so none would answer it. And all three expected the newcomer's set to sign the chain's headers, so those seemed false.

**The fix.** A validator tells any stranger its newest header, twice a second for all of them together. A node that is not current, and knows of a change of seats, asks for that now and then.
It believes a header that gives its block up if over a third of its newest validators have signed it, as [clients do](bug-2503-clients-keep-a-given-up-handover.md). The newcomer then sets its data aside, and waits for another decree.

**Test.** `TestEveryNodeHearsOfARollbackToBeforeAChangeOfSeats`, which was seen to fail without the fix.

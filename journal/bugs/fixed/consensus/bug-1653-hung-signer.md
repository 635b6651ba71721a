# Bug 1653: a signer that hung was dropped after 5 s, and not 2

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it showed.** A paused signer held its validator for 5.1 to 5.4 s.

**Cause.** The connections of CometBFT's listeners set their own deadline, of 5 s, at each read, over the endpoint's.

**Fix.** Both listeners get `answerWait`. The same pause now takes 2.0 to 2.3 s.

**Cost.** A signer that takes 2 to 5 s is now dropped, as the manual always said.

**Test.** `TestAReadFromAHungSignerEndsAfterTwoSeconds` in internal/consensus/remotesigner.

# Bug 873: a revoked trading key keeps its owner from quoting for an hour

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** A key set a pause of an hour. Revoking it, switching protection off and emptying the account all left the owner's quotes cancelled.

**The cause.** The pause is a mark an hour ahead, and marks were never lowered.

**The fix.** A setting lowers the mark to where a pause of its own length would end, and emptying the account counts as a setting with no pause.
The report advised that any later setting end the pause. But the manual tells makers to send their setting with each round of quotes, which would then have ended every pause.

**The cost.** None. Quotes are still cancelled for `nonce_ahead` after the setting.

**The tests.** `TestAnOwnerCanEndAPauseButDoesNotByRepeatingItsSetting`. Random blocks find it too: `TestEdgesAgreeWithModel`.

# Bug 4121: two liars at the head of its list locked a client out

**Status: fixed.** The test of the clients and connectors found it on real processes.

**How it showed.** The first two of seven endpoints answered every call with `bad_request`. Neither SDK placed an order in 20 s, and both still preferred the first liar.

**Cause.** A refusal that blames the request stood once two validators gave it, and moved the client nowhere. That also held for the newest block, without which no session begins.

**Fix.** A request for a block, an index, the charters or a withdrawal cannot be at fault. A refusal that blames one now counts as the validator's failure. That replaces the rewording of this error in both clients' first `send`.

**What stays.** Two liars can still refuse a question about an account, whose answer is only their word anyway.

**Tests.** `TestTwoLiarsAtTheHeadOfTheListDoNotLockAClientOut`, and TypeScript's "two liars at the head of the list do not keep the newest block from a client". Both failed before the fix. The tester's case passes, with its control.

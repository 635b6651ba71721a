# Bug 827: Edit moves an entry past its own stop

**Status: fixed.** Found by the test of the trading screen.

**How it showed.** A buy at 3,190 with a stop at 3,150 was moved to 3,120, and was stopped out as it opened.

**Cause.** The check was inside the order form's reader of typed exits, and Edit types none.

**Fix.** Both call `checkExit`. Edit finds the exits by their bracket, among all of the market's open orders, since after one move they are older than their entry. It sends nothing until it has them.
A change of size alone is not held to the check.

**Cost.** One more query a second while an entry is being edited.

**Test.** `web/test/meanings.spec.ts`, "Edit moves an entry as far as its stop", over two moves.

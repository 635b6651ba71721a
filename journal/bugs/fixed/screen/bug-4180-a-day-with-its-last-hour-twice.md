# Bug 4180: the screen's histories left out an hour between two days

**Status: fixed.** It was found by looking for the mistake of [bug 3065](../clients/bug-3065-an-hour-between-two-statements.md) elsewhere.

A history's last day ended at its 23:59:59.999. Where clocks go back at midnight, as in Santiago, a day has that moment twice, and the browser chose the first. So an export up to that day and one from the next left out an hour.

The end is now the moment before the next day begins. "a history up to a day has both of its last hours", in `words.spec.ts`, fails without that.

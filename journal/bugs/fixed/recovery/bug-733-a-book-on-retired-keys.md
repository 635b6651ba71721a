# Bug 733: retired keys could vouch for an observer's book

**Status: fixed.** Found by reading, after [bug 682](../ordering/bug-682-a-forged-detour.md), and shown as far as the offer by `TestRetiredKeysCannotGiveAnObserverABookOfTheirTime`.

**The cause.** A checkpoint of the book needed the signatures of a third of the power of its own height. Those could all have retired since, while the observer still held that height's ledger.

**The fix.** For an observer they must also have a third of the present power. A decree always leaves that much with the seats that stay, and otherwise the observer takes a later checkpoint.

**Not for validators.** One that lacks a book may need the last copy, whose anchor a leaver helped to sign. To refuse that would end every resting order, so it was left as a stated limit, which [bug 734](bug-734-a-validators-book-on-retired-keys.md) narrows.

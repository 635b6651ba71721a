# Bug 1012: the last copy of the book is refused if it needs a leaver's signature

**Status: open.** The project's own review of changed tests found it. It breaks P92. The fix of [bug 734](bug-734-a-validators-book-on-retired-keys.md) caused it, and had deleted its test.

**It takes** the loss of every book but one, whose anchor has only f+1 signatures, and the retirement of one of those signers. An anchor has so few if it was just fetched, or if 4c3007b0 wrote it. The book is then reset.

**Cause.** Such a copy has the same signers as a false one from f liars and a retired key.

**Why that fix stays.** A false book can make an honest validator witness a false match. A reset loses no fill, and traders are told of it.

**Fixes to try.** None has been. Sitting validators could go on signing such an anchor, or a later header could hold its root.

**The expected failure** is `TestTheLastCopyIsTakenThoughALeaverSignedIt`.

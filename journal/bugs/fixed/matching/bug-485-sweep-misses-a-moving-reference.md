# Bug 485: a sweep could delete a volume of outcomes that was still in use

**Status: fixed.** No release had it.

## How it showed

By reading, in the check of the promises. No run met it. A block's outcomes go to a volume once, when the block is witnessed. Their reference is first under
the candidate's key, then also under the book's, and then the candidate is deleted. A sweep deletes a volume if no key space has a height within its span.

It looked at the books, the fetched outcomes and the candidates in that order, each with an iterator of its own. If the book was stored and the candidate
deleted between the first look and the last, it saw neither. The volume went, and the next read of those outcomes would stop the node as damaged (P45, P71).
That takes a volume whose span has no other block, as after one large block on a quiet network, and a sweep that is descheduled for as long as a synced write.

## The fix

One iterator looks at all the spaces, and so sees them at one moment. Looking at the candidates first would have done too, but would have hung on the order of a list.

`TestASweepSeesOutcomesThatChangeHandsWhileItLooks` moves a key in one write while it asks. Without the fix it failed at the fourth of its 3,000 heights.

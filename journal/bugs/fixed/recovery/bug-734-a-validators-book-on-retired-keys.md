# Bug 734: retired keys could give a validator a false book

**Status: fixed.** The first fix left a last resort, which [the second](#the-second-fix) removed. Found by reading with [bug 733](bug-733-a-book-on-retired-keys.md), and reproduced by `TestRetiredKeysGiveAValidatorNoBookWhileTradingGoesOn`.

**The cause.** A validator gets a book in three ways. The usual offers are weighed by the present seats. A checkpoint that one peer passes on, and a copy's anchor, were weighed only by the seats of their own height.
The first may be 64 blocks old, and the second 16,384. Both were tried as soon as they were offered, however many honest books there were. One leaver and f sitting liars are enough.

**What a false book leads to.** The test's book has one order, which its trader signed at 100,200 where the true one is at 100,100. To forge the digest takes one addition, since a checkpoint states the part of it that no order accounts for.

| | Seen |
|---|---|
| The three blocks since the anchor, matched again | Each gives its header, and the book is adopted |
| The replica's depth | 100,200, at once |
| A later block with no order, or with a bid at 99,000 | The true header, so no drift |
| A later block with a bid at either price | Another header |

By reading: another header stops the validator with `ErrDrift` if the true block commits. Until then it witnesses by the false book, and with f liars that makes f+1 witnesses of a false match.

| Option | Why not, or why |
|---|---|
| Refuse retired signatures, as observers do | An anchor keeps only its first f+1 signatures, so one retirement spoils about a third of them. The last copy would be reset |
| A holder that sits vouches afresh | With one book left, its word is worth no more than a liar's |
| Count them only when the validator would consent to a reset | A validator whose book is stuck never consents, so trading could stay stopped. And a liar's promise of a copy puts that moment off for minutes, in which the holder may give up |
| **Count them then, or after 40 s of stopped trading** | Chosen. The holder knows that bound and waits for it. It also writes a copy when the signatures that it has gathered need a leaver's |

**The cost.** In virtual time, a last copy that a leaver signed is taken after 5 s where it took 1 s, and after about 40 s if a liar promises another. Its holder must last that long.
Added seats can also leave an anchor with under a third of the present power, and it is put off alike. Without a change of seats nothing differs.

**What that left.** In the last resort the false copy and the true one bear the same proof, and the false one was still taken when it alone was offered. Only a digest that cannot be forged would tell them apart, and that is a change of protocol.

**A wrong turn.** The first form of the test passed with the rule switched off, because its forgery was malformed.

## The second fix

The review of the design saw that the first row's objection could be removed instead. An anchor now goes on gathering signatures after the first f+1, and a book that needs a retired key's is refused for good.
With 41 honest signers, 22 of them would have to retire between two anchors. The last resort and its waits are gone.

**The cost.** A validator checks 59 signatures for each anchor where it checked 19, and writes the certificate a few times. The anchor of a fetched book, or one from the last release, has few signatures until the next.
If it is the last book and its signers have just retired, the book is reset, which traders are told. That was chosen over a book that may be false.

**The tests.** `TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes` and `TestAnAnchorOutlivesItsFirstSigners`. The three tests of the last resort went with it.

That reset was [bug 1012](bug-1012-last-copy-that-a-leaver-signed.md), whose fix puts the digest that cannot be forged into protocol 3.

# Bug 1164: f+1 validators whose links for orders are cut call a cancel received, while the rest trade past it

**Status: fixed.**

The test of the fixes to cancels and clients found it. Three of seven validators lost their links for orders to the other four, while votes passed.
A taker that came 1.3 s after a cancel's receipt filled the quote in 4 rounds of 7. With two cut off, every answer was rightly `unknown_outcome`.

**Cause.** A receipt needed f+1 holders, and a block needs f+1 witnesses. Those sets need not meet, and the holders voted for the block on the witnesses' word.

**Fix.** A block also needs f+2 validators that have read and saved its batches. A receipt now needs all but f+1 to hold the cancel, which is 40 of 60, 4 of 7, and still 2 of 4. So a holder is among those f+2.
It gives no word of its own if the cut is not level for want of a batch that as many advertise. That is a local judgement, so it needs no protocol. It takes the holders' adverts to reach each other, and the holder to be honest.

| Other option | Why not |
|---|---|
| Doubt a cancel while the peers that are heard from, and lack it, could witness a block | Built first. It passed six rounds on seven real validators. But 20 laggards of 60 are f+1, so every cancel would be doubted with no other fault |
| Keep f+1 holders, and have them refuse any block that lacks the cancel | A holder that lacks the block's batches cannot tell a later taker from a cut at a laggard's pace. With f down its one refusal stops the chain |
| Count silent peers as down, and not as lacking the cancel | They may be running, and cut off from the origin alone |
| Have every saver judge the whole cut | A liar could have one laggard refuse honest cuts, with a batch that it gives to nobody else |

**Cost.** With 19 down, or with 20 lagging, receipts come as before. With both, trading goes on and cancels are carried, but those that do not commit within 1.25 s are answered `unknown_outcome`. So are all in a halt with over f+1 down.
Among 60 a receipt waits for the 39th advert and not the 19th, which by arithmetic is 0.2 s more.

**Tests.** `TestNoCancelIsAssuredWhileThoseWhoLackItGoOnCommitting` was the expected failure. `TestEveryBlockNeedsAHolderAndFailuresLeaveEnough`,
`TestAHolderObjectsOnlyToTheOmissionOfAnOldBatchThatMayBeAssured` and `TestAHolderDoesNotVoteForABlockThatPassesAnAssuredCancel` show the rest.

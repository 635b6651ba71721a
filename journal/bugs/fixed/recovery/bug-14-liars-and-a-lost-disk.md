# Bug 14: the book is reset although most honest validators hold it

**Status: fixed.** The book outlives f liars and one lost disk. It cannot be made to outlive f liars and any two, as is shown below.

## How it showed

It was found by our reviews of recovery and of the project's own records.

Liars give a batch to one honest witness, and commit a cut that reads it. If that witness then stayed away for ten minutes, or came back without its disk,
every book was given up and reset.

## Cause

A commit proved only one honest copy of a batch. No book can skip the batch, since it may hold committed cancels.

## Fix

**A commit now proves two honest copies.** A validator proposes a block, or prevotes for it, only if it has saved the block's batches, or if f+2 have
signed or prevoted for it (`witness/saved.go`, `engine/saved.go`). A witness has saved them anyway. Any other validator waits 100 ms for the others' word, and then fetches
and saves them, for which it needs no book. So f+1 books are still enough to trade.

A quorum has at least two honest members. If neither relied on others, each has saved the batches. Otherwise take the first honest validator that did. It saw the word of f+2,
of whom two are honest, and those gave it earlier, so each of them has saved the batches.

Once a height has stayed open for 5 s after such a block, a proposer needs f+2 signatures, and offers an empty block without them. So the chain goes on even if no more than f+1 can get the batches.

If the second holder must be a laggard, cuts stop at what it holds (`witness/laggards.go`, `gossip/laggards.go`). That begins when such a block has failed, adverts show that a laggard may be needed, and an empty
block has committed. Each cut then ends at the time of arrival up to which 2f+2 advertise every lane, or all that are heard from if those are fewer. Liars can put that time off, so it is at most 4 s ago, and twice that for each
empty block in a row. It ends after 5 s of prompt blocks that are fresh or that f+2 who do not lag have signed, or when enough keep up.

The second holder may not advertise the block, so books that get nothing from those who do ask every other peer in turn (`gossip/scarce.go`).

**The ten minutes are gone.** While f+1 books wait for a block, they wait for as long as any validator is silent.

We first argued that this could not be had among four: with one validator down and one lagging, only two hold the batches. But that is two faults of four, since the
brief counts a lag as a fault, and even then the laggard need only fetch the batches. Among 60, with 19 down and 20 lagging, 21 hold them, which is just enough.

## What is impossible

**No rule survives f liars and two lost disks among 60,** if a block must commit without delay while 19 are down and 20 have not seen its orders. Call the 19 D, the 20 L and the other 21 W. In that run, W and L
commit the block, and only W has its batches. Now let 19 of W be liars that have so far behaved in the same way, and let D be honest and slow. No member of W or L has received anything different, so
the block commits again. The liars then withhold the batches, and the two honest members of W lose their disks. No honest validator has a copy.
To survive k disks, f+1+k must hold the batches before the commit, and each further one would be a laggard for whom the block waits.
That takes it that L is sent nothing of the batches with the block; [bug 117](../../open/bug-117-liars-and-two-lost-disks.md#a-second-reading) says what coded shares could and could not change.

**No order can trade while only f+1 of those who vote can get it at all,** as with f down and a third wholly cut off from gossip among 4, 7 or 10. Those f+1 may be f liars and one honest validator,
whose disk would then hold the only copy. Blocks go on, but read nothing.

**No part of the book can be kept once a block's batches are gone.** Take any order that rested before the block, and that the block did not fill wholly. Its cancel may have been in those batches, and its owner may hold a proof of that.
The block has only hashes of the cut and of the outcomes, and a digest of the book. They can confirm a guess of all that the batches did, but not of one order's fate. So the order can be kept only at the risk of
filling it after its committed cancel. Applying the block's fills does not help, as it says nothing of cancels. Only a block that listed them would, and the brief keeps cancels out of the ledger.

## Cost

- No format changes. A validator that is no witness waits for 21 prevotes of 60 instead of 20, and for 3 of 4 instead of 2. It now waits for those under a certificate too, unless that has f+2 signers.
  That is one crossing of the network. A proposer that has borrowed its cut waits for one more signature.
- If only f+1 witness a block, it waits 100 ms and a fetch longer. If no other validator can get its batches, it does not commit. Among four, that takes one validator down and another cut off from gossip, which used to trade.
  In general, f down and a third lagging leave f+2 only if the number of validators is a multiple of three, as 60 and 150 are. With any other, trading then goes at the laggards' pace:
  orders and cancels commit later by the lag, and each change to that pace costs a failed round and an empty block. A lag near the life of a price report, 10 s by default, would leave no index to trade by.
- At the peak on four validators, [all the fixes together](../../../runs/measurements/performance-before-the-rota.md#what-the-fixes-cost) (af213d3 against c18674b, three runs each) take fill p50
  from 456 ms (455 to 464) to 475 (468 to 499), and p99 from 656 (656 to 667) to 676 (669 to 718). The peak is sustained. This wait was not measured apart, nor among 60.
- If both holders stay away, trading stays stopped until the key of each is started on some machine. That takes f liars and two more faults.
- A validator with about a third of the power or more may be the only honest member of a quorum. Its disk is then not covered.

## Tests

`TestTheBookSurvivesOneLiarAndOneLostDisk`, `TestABlockCommitsOnlyIfTwoHonestValidatorsHaveSavedIt`, `TestABlockWithFewWitnessesIsSavedByWhoeverVotesForIt` and
`TestAPeerThatDoesNotClaimABlockIsAskedOnceThoseWhoDoHaveGivenNothing`. `TestWhenABlockIsForgotten` for the wait. The simulator's engine follows the new rule.

## Attempts to break the fix

The rules for giving up a book were attacked by reading only, with liars that advertise any height or fall silent. No way was found to make f+1 honest books give up while their batches come or their holder is silent.

The rule that a proposer needs f+2 signatures after a failed round at first applied at once. With just f+1 books, any failed round then cost an empty block, and in about one
of ten of the adversary's seeds with liars a restart took over 10 s. It now applies once the height has been open for 5 s after such a block, and the nine seeds that had failed pass.

Liars that claimed a block and never answered could take every pull of every book, once an answer took about 100 ms among 60. A second holder with no book was then never asked in the time before books are given up.
The peers that make no claim now share the pulls (`TestLiarsThatClaimABlockCannotTakeEveryPull`, a model of the choice of peer, which failed and passes).
Locks, restarts and the bounds on saved cuts were read for a lasting halt, and none was found.

The laggards' pace was at first only claimed. Every proposer took a fresh cut, which no laggard could save within the round. `lies/lying-and-lagging.toml` on 10 validators, where three liars do not vote and three others lag by 3 s,
had no fill for 30 s and no block for 13 s. Cuts now wait for the laggards, and that run breaks no promise. It filled 7.2 orders a second of an ideal 10.8 in those 30 s, after a median of 4.5 s. The change of pace took about 10 s, with 6.2 s between two blocks, and as before its liars find no chance for `withhold_result`.
Two earlier rules for ending the wait failed: liars ended it by signing only their own blocks, and it never ended if laggards were the first to sign old cuts. So a proposer that waits for laggards gathers signatures for at least 300 ms.
Liars that sign for 5 s and then stop can bring on the failed round again. Liars that only pretended to lag could begin the wait and prolong it, which was [bug 126](../ordering/bug-126-pretended-lag.md).
A rule by which each proposer judged only its own round also prevents that, but filled far fewer orders in its one run, and was dropped.
The tests are `TestWhenOnlyFPlusOneKeepUpCutsGoAtTheLaggardsPace` and `TestACutCanStopAtWhatEnoughValidatorsHold`.

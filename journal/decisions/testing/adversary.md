# An adversary that is not a list

Status: current.

**Decision.** Whole validators, CometBFT included, run on the simulator's clock against liars whose tactics are drawn from general
operators. [docs/internals/adversary.md](../../../lab/sim/adversary/README.md) says how to use it.

## The problem

Our review of consensus found six ways to halt the chain, stop trading or keep validators down. The lab missed them because its liars
tell lies that someone thought of. The simulator missed them because its consensus is a model.

## Options

| Question | Options | Choice |
|---|---|---|
| Clock | Real time on loopback; stock `testing/synctest`; the simulator's edited runtime | The last. Stock `synctest` stops its clock for a goroutine that waits on a mutex, and CometBFT holds one while it proposes. The edited runtime already allows that, and replays exactly. Neither of the others was built |
| Sockets | A transport seam in the mesh and the engine; hooks in package `net` at build time | Hooks. CometBFT calls `net.Listen` itself, and the real TLS, handshakes and redialling then run too |
| Consensus messages | `engine.Tap`; a wiretap on the connection | The wiretap. A tap sees one reactor's decoded messages, and the wiretap sees the bytes of every channel. It needed no change while the engine was being rebuilt beside it |
| Forms of messages | Export the validator's types; state them again | Again, since a liar must write what those types cannot hold. Real traffic must re-encode to the same bytes. A new kind and a new digest for batches arrived within the hour, and two tests failed at once |
| A lasting cost | Time; bytes on disk; bytes allocated | Allocations, metered for each validator. Computing takes no simulated time, and the cost of defect 5 is quadratic in few bytes |

A seed is about 50 simulated seconds and costs about 6 s of one core, so 2,000 take under 4 core-hours. The profile is flat: the largest item, checking votes, is 12%.

## Does it find the six?

`make adversary-undone` undoes one fix at a time. No tactic is a script of a defect, but I had read the review before I chose the
operators, and that surely shaped them: "with the first one last" and the depths of a seal, for instance.

| Fix undone | First failing seed, counting from 1 | What failed | With the changes below up to |
|---|---|---|---|
| 1, two encodings | 88 | A validator stopped as it saved an incomplete set of parts | 9 |
| 2, a clogged lane | Not found in about 90 seeds | | 9 |
| 3, relayed heights | Not found in about 100 seeds, nor in as many with earlier versions | | 9 |
| 4, an unverified last commit | 27 | A validator stopped: a quorum prevoted for an invalid block | 9 |
| 5, double votes | 293 | 10 s after the last lie, eight times the usual work. The same seed passes with the fix | 7 |
| 6, a proven height | 25 | A wiped validator signed again at height 1 | 9 |

These are single runs, and each change to the adversary or the validator deals the seeds anew. Defect 4 was reached by a shorter way than the
review's: one liar, and a changed last commit under the same header hash. Its form with two liars and CometBFT's cache was not seen.

Defect 2 needs full chains of batches, a different one for each victim, delivered in a particular order with requests to match, all within
one turn. Defect 3 needs the right message in the last second before the liars vanish, and the right seating: with that tactic forced, 1 seed
of 12 failed. The adversary can do both, and seldom will.

**What I changed after seeing defects missed.** The first version, on code with all six, failed 11 of about 275 seeds, among them by defect 1
(seed 8) and defect 6 (seed 16). I did not trace the rest. All these changes came later, in this order. None names a
defect or a field, but 3 to 9 were made with a missed one in mind, so "unaided" is true of the search and not of its design.

1. A seed has a subject (consensus, lanes or recovery), and the tactics of an act often share their victims.
2. Liars may leave honest lanes out of their cuts. Without that, the check on hidden cancels had little to test.
3. What liars repeat is usually moved to a later height, often into their own turn.
4. **Pardons.** With the right tactic forced, defect 1 still went unfound in 8 seeds of 8. A liar was caught at its first false block and
   lost its turns, so a seed tried two or three. In most acts the penalty is now lifted.
5. A careful flood must be of distinct messages that a peer will not hang up on. Most had been mutating fields that no signature covers.
6. Some tactics are redrawn each second, and half of the acts have one such for the liars' own turns.
7. Floods went from at most 16,000 messages to 100,000, and victims are more often few enough for the rest to decide without them.
8. Seals are less often the deepest. Defect 4 had gone unfound for over 400 seeds, partly because the deepest seal signed a changed commit
   again, and so changed the hash that the lie needed to keep.
9. **Probes**: one new mutation for each of a few victims, at every occasion. Defect 4 had gone unfound for 480 more seeds.

The check on hidden cancels can fail: with the level check removed and censorship forced, 2 seeds of 8 failed it. With the check in, none did.

## What else it found

All were present with the six fixed. Seeds are of the code and the adversary of that moment, so the regression tests are what remains.

| Defect | Fix | Test |
|---|---|---|
| **Liars could stall a height for as long as a whole rotation.** They complete a polka for one honest validator, which locks, and then stop voting. No other block can get its vote, and nobody else knows to propose that one, since votes are not gossiped. Seen: 12 s with 10 validators. With 60, up to 40 failed rounds, which by the timeouts is over two minutes | The locked validator forwards the polka. The next proposer offers the block again, or declines if it lacks it (`engine/locks.go`) | `TestALockThatOnlyOneValidatorHasDoesNotWaitForItsTurn`: decided in round 6 without the fix |
| A validator that had restarted was skipped as sitting out though the chain needed it. Each such round then failed after 3 s | A peer sits out only if the rest are a quorum | `TestAPeerThatTheChainNeedsIsNotSkippedForSittingOut` |
| Past the last round that may be skipped, each dead proposer cost a whole timeout of 5 s or more | Such a round ends at once, as `hopeless` | `TestDecide` |
| The sign guard counted peers that had answered once and then died as signing. A validator that the chain needed waited 5 s at each height | It forgets the word of a peer that cannot be reached | `TestAPeerThatHasGoneNoLongerCountsAsSigning` |
| A crash while the engine's database was first being made looked like a damaged disk. The validator then would never sign at height 1 | The database is made under another name and moved into place | `TestTheDatabaseIsNeverSeenHalfMade` |

For the first, I rejected two simpler cures. A locked validator could prevote nil in skipped rounds, so that a quorum for nil released it; but
CometBFT's unlocking is safe only because locked validators never do that. Forwarding every polka would cost 145,000 messages a block with 60 validators.
If the proposers that lack the block come first, each still costs a journey across the network. I have not timed the fix with 60 validators.

## My own mistakes

- A seed passed when replayed with `-v`. Printing a map draws a random number, and only verbose runs printed one. Lines are now always formatted.
- The judge reported a fork that was its own: checking a block lets other goroutines run, and two recorded the same height.
- I first counted a failure with fix 5 undone as finding defect 5. It was the stalled height above. So each failure in the table was read.

## Result

On the code with all of those fixes, about 220 seeds passed and none failed, with the adversary at change 7; and about 110 with the last
version.

The long runs came after [the second review](../../runs/reviews/second-protocol-review.md), which found five defects that the adversary had not.

- 2,040 seeds from 10000 passed on 6228899, and 2,004 from 20000 on 208454d.
- **Of 2,000 seeds from 30000 on 0f70929, one failed.** See below; it has [since been fixed](../ordering/saving-witnessed-cuts.md).
- Seed 10870 ran for minutes, and I took it for a hang. Its liar was signing very long lists of fork proofs, and it passed.
- On 208454d with each fix undone, it found defect 1 at seeds 36 and 1004, defect 4 at 27 and 1001, defect 5 at 72 and 1014, and defect 6 at 25.
  Seeds 1004, 1001, 1014 and 25 pass with the fixes in. It did not find defects 2 and 3 in four minutes on 16 cores each.

## A reset that one liar and one crash brought about

`make adversary SEED=30368`, on 0f70929, ends with the book reset. There are four validators. Validator 2 proposes block 89, and crashes
31 ms after it commits. Validators 1 and 3 never get the gossip that the block needs. The liar leaves, they give up their books after
12 s, and the reset drops every resting order. No fill is lost.

My reading of the log is that the block read a batch which only the liar and validator 2 held. A certificate has f+1 witnesses, so it is sure
of only one honest holder, and a crash can take that one away. That makes f+1 faults at once, but the harm outlasts them, so the adversary is right to fail.

[Saving witnessed cuts](../ordering/saving-witnessed-cuts.md) has the cures that were weighed, and the one that was built.

## A height that nobody knew was open

While checking that undone fixes are still found, a reader met a failure that had nothing to do with the undone fix: on 80ba154,
`make adversary SEED=176 UNDO=4-cached-validation` ends in **a permanent halt**.

The engine learnt that a height was open when CometBFT set its propose timeout. But if the whole block is already waiting when a height begins, CometBFT goes
straight to the prevote and sets none. Three of four peers then still told a restarted validator that the height before was open. It could not
learn what it might have signed, so it never voted, and the others needed its precommit.

The engine now reads the open height between any two messages (fadff42). With that, the same history commits 1.1 s later. About 10 of 570 heights skip that step in
the simulator, and none of 900 did on real processes. Over 6,000 earlier seeds had missed it.

## On fadff42

- **2,030 seeds between 70000 and 72099 passed, and none failed.** Two machines were lost, so 70 seeds of that range were not run.
- With each fix undone, about 48 cores searched for 90 s. They found defect 3 at seed 80600, defect 4 at eight seeds, defect 5 at 83323 and 84814, and defect 6 at 83934.
  The four seeds named here pass with the fixes in. **Defect 2 was not found.** Defect 1 was found at seed 92, on bf98cf0.
- `reencode.toml` and `relay-height.toml` kept every promise on 16 validators, with the seeds 7210 to 7214. They were not run on 60.

## Power cuts, storms and slow matches

The adversary has since learnt power cuts, crash storms, slow matches and restarts on wrong clocks. An order must now be able to fill every 15 s, and every validator must end with the whole past.
About 3,000 new seeds, on code that changed as they ran, found bugs [95](../../bugs/fixed/ordering/bug-95-silent-relays.md), [107](../../bugs/fixed/consensus/bug-107-clock-steps-back-in-a-commit.md) and
[109](../../bugs/fixed/ordering/bug-109-parked-batch-cannot-be-pulled.md), and two slips in the fixes of bugs 14 and 38. Three failures were the judge's own.

| Bug whose fix is undone | Patch | A seed that fails on 50b3d93, and passes with the fix |
|---|---|---|
| 1 | `lost-disks` | 137 |
| 3 | `forgotten-lock` | 26 |
| 5 | `dripped-block` | 24 |
| 36 | `9-spent-credit` | 1. The patch later stopped restoring the bug, and [was mended](#a-patch-that-no-longer-restored-its-bug) |
| 38 | `too-few-books` | 5 |
| 40 | `8-postdated-cut` | 22 |

**A seed does not always repeat itself.** One cause is gone: the order of Go's global run queue depended on the collector. Yet one seed of about 40 that were run twice
since then gave two histories, both of which passed. That was not traced.
Before 0.2.0, the 25 seeds of `make test-adversary` were each run twice on a busy machine. Seed 4 of `starved` gave two histories, and both passed. Twelve more runs of it all gave the first.
Such a stray history is at worst a new seed, and [one of 412 of those failed](../../bugs/fixed/ordering/bug-741-a-lagging-cut-prolongs-a-halt.md). So we estimate that a commit which has passed that target fails it about once in a thousand runs.

## A patch that no longer restored its bug

On 91aba953, about 720 seeds with `9-spent-credit` did not find [bug 36](../../bugs/fixed/ordering/bug-36-spent-credit.md). Seed 118 had been taken for a hit, but that was
[bug 136](../../bugs/fixed/consensus/bug-136-second-height-in-doubt.md).

The liars were as able as before. But the fix of bug 44 (55a308ff) had added two more rules, and either one is enough against these liars:

- A validator *chases* a batch that its peers name and it lacks. So all come to hold the large batch, and none insists on the restart behind it.
- After a wasted turn, a proposer takes a restart for a fork and sends the proof. That excuses the lane.

| Undone | Seeds of `spenders` that stalled, of the first 9 |
|---|---|
| The fix of bug 36, and the chase | 0 |
| The fix of bug 36, and the proof of a restart | 0 |
| All three | 2 |

The patch now undoes all three. The liars' trap also often fails by chance: after one refused cut, the next proposer is wary and may read nothing fresh, and such a cut is level.
So they now try three or four times in a seed, where they tried once or twice. No check changed. Seeds 1 to 400 have 20 of `spenders`:

| Undone | Of those 20, stalled |
|---|---|
| All three, as the patch does | 14, among them seeds 1, 41 and 81 |
| The two later rules, with the fix of bug 36 in | 0 |
| Nothing | 0 |

Each of the 14 ends with no cut for 15 s, while witnesses refuse cuts that leave out the first batch of a liar's restarted lane. That is bug 36 as it first showed.
With only its own fix undone, the adversary does not find it, and we know of no attack that would.

# Voting on one's own match

Status: current.

## The problem

On 60 fast machines at the peak, a block was proposed 178 ms after its cut, and only 60 ms of that was matching. The rest was a round trip to the
nearest 20 witnesses, and then a wait for the parent to commit. [The overlap](overlapping-the-witness-round.md) had kept that time out of the interval between blocks.
But every order still waited through it, since nothing can join a block after its cut.

## What was built

1. **A timed cut** (888ef01). The next proposer takes its cut so that its block is ready just as the parent commits. It guesses that moment from the parent's cut
   and the median of the last 15 blocks. The block still carries a certificate.
2. **No certificate while all is calm** (9cfa397). The proposer offers its own match. A validator prevotes once its own match agrees, or over a third of the power
   has prevoted. [The architecture](../../../docs/internals/architecture.md#witnessing) has the rules.

They were timed alternately on a quiet 32-core EPYC, as they were before a rebase: `peak.toml`'s load for 35 s, with 10 validators in five regions at scale 0.3, and a new seed
for each run. A match took about 22 ms. No run broke a promise. Times are in ms.

| | Fill p50 | Fill p99 | Cut to proposal | Cut to commit | Block p50 |
|---|---|---|---|---|---|
| Certificate | 635, 601, 639 | 846, 798, 882 | 137, 120, 135 | 394, 372, 398 | 284, 266, 280 |
| **Own match** | 524, 515, 535 | 718, 708, 745 | 37, 37, 37 | 291, 290, 294 | 262, 265, 267 |

Own-match voting won by about 110 ms at the median and 130 ms at p99, and used no more CPU. The model had said 75 ms. The timed cut was not measured alone.

**The certificate was not removed.** It is the way to witness a borrowed cut, a second attempt, and every block for 10 s after a wasted turn. A proposer that
waits for signatures can try another cut when one is refused, which is what [keeps liars from blocking cuts](../ordering/level-check-always-on.md). One that has proposed cannot.

## Choices within it

| Question | Options | Choice |
|---|---|---|
| How does a validator without a book learn of the witnesses? | The plan had witnesses send their signatures to all, which is 3,540 more messages a block. Waiting for a quorum's prevotes would need 41 current books | The prevotes are those signatures already. Over a third of them include an honest one |
| Must a validator save the cut's batches before it prevotes? | Not if laggards waited for a quorum. But a third may be 19 liars and few honest witnesses, which is [the case that once reset the book](../ordering/saving-witnessed-cuts.md) | It must. The write runs beside the match |
| Where does the proposal wait? | In `ProcessProposal` it would block the goroutine that counts the prevotes for which it is waiting | Outside CometBFT, after the intake |

## What else relied on the certificate

Nothing but the voters and the lab's checker read it. Catching up, observers, clients' proofs and withdrawal receipts rest on the commit, and a commit now shows
an honest witness by itself. So do the header's statements, the marks of sound lanes and the folds of records.

One thing is lost. An unfair block with too few signatures proves its proposer a liar. One with no certificate proves nothing, so it costs a deadline and a short
penalty, like a stall. In `no-certificate.toml`, 4 liars of 13 proposed nine such blocks and all voted for them. None committed, and fill p99 was 1.7 s.

## Wrong guesses

- **That checking the rule twice was safer.** The first version asked again, when CometBFT wanted a verdict, whether this validator had matched the block. After a
  restart it has forgotten. Replaying the log would then ask for a nil prevote where one for the block had been signed, and perhaps never sent. With f others down
  that vote is needed. This was found by reading, and the second check was removed (28da910).
- **That the least interval of 250 ms held blocks back.** Each run above had a twin with 200 ms on the other 16 cores. Its p99 was 719, 705 and 722 with own-match voting,
  and 869, 790 and 871 with certificates. Three crossings of the network take 260 ms anyway, so the interval stays.

## Looked at and left

| Idea | Why not |
|---|---|
| Fewer syncs and checks on the vote's path | In profiles from 60 machines, CometBFT's goroutine used about 17 ms of CPU a block, of which 6 check signatures of votes and commits. The syncs are what prevents a double vote |
| Sealing batches every 20 ms, not 40 | By arithmetic it saves 10 ms at the median, for twice the packets. It is a setting, `gossip.seal_interval` |
| Verifying the last batches just before the cut | By arithmetic, about 7 ms |

# A third review of the protocol

The work that made blocks faster changed much of the protocol: blocks without a certificate, saved cuts, relays for busy lanes, proposers' deadlines, parts on
request, and observers. This is our own review of those changes, not a third party's. The reviewer had written none of them, and read them as someone would who
controls 19 of 60 validators, or an observer's upstream. It took about an hour, so finding nothing in an area is weak evidence.

It found no way to fork the chain, split the books or commit a wrong fill. It found two steps towards a reset of the book, two ways for one upstream to stop
an observer, and five ways to cost time. Each test below failed before its fix. **Each shows the broken rule in one package. None of the whole attacks was run,**
so what the third column says of a network is reasoned.

| | Needs | What could follow | Test |
|---|---|---|---|
| 1. A cut saved only in part | Two liars' turns in a row, and one crash | A reset of the book | `TestACutIsSavedAgainWhenItsParentHasLost` |
| 2. Forwarding shuts out pulls | Liars that can fill one validator's uplink for 20 s | The same, with no crash | `TestForwardingForALiarLeavesRoomToAnswerPulls` |
| 3. A ledger with a page sent twice | One upstream | The observer refuses the next true block, and stops | `TestARepeatedRecordChangesNothingInALoadedLedger` |
| 4. A ledger of tiny records | One upstream | It allocated 23 times what was sent, and 512 MiB may be sent | `TestAFalseLedgerIsRefusedBeforeItIsLoaded` |
| 5. A penalty that never grows | A third of the others under longer ones | A liar wasted 30 turns of 30. It now wastes 3 | `TestALiarCannotHideBehindTheLongPenaltiesOfOthers` |
| 6. A relay's batches rationed together | Liars that entrust 500 small batches a second in all | A busy lane's batches are dropped, so its cancels are late | `TestALiarsBatchesDoNotCrowdOutOthersFromTheSameRelay` |
| 7. The next block pushed out of memory | One liar's turn | The next, honest proposer loses its round | `TestAProposerCannotMakeWitnessesForgetTheNextBlock` |
| 8. Junk parts relayed for any turn | Liars, at every height | Honest blocks are dropped from full queues | `TestRelayServesOnlyTurnsThatAreNear` |
| 9. Votes in every round | Liars, at every height | 6,000 votes for the goroutine that decides blocks | `TestVotesOfRoundsThatOnlyLiarsHaveReachedDoNotReachCometBFT` |

[The second review](second-protocol-review.md#left-open) had seen 8 and 9, and left them open. The random adversary had found none of the nine.

## 1 and 2. The only honest witness

A committed cut is sure of one honest holder, who must [keep its batches and serve them](../../decisions/ordering/saving-witnessed-cuts.md).

The log of cuts did not write a cut that it already had for that height. But a cut names only where reading ends. A liar asks for H+1 on top of a block H
that holds a secret batch, H commits empty, and it asks for the same cut again. That cut now reads the secret batch too, and the witness signed without saving it.
**The fix** removes the shortcut. A label that also named the parent would have kept it, but it saved a write only when a cut was tried twice.

A validator answers no pull while 2 MiB is queued for the asker, and it queued up to 16 MiB of others' batches to forward. Liars choose those, and their recipients.
**The fix** forwards nothing behind 1.5 MiB. An honest batch that is dropped so is pulled like any other.

## 3 and 4. A ledger from one upstream

A validator takes a ledger that f+1 vouch for. An observer took one from a single upstream, loaded it, and then compared its root. The root does not cover the
count of order records, which decides how many the next block reviews, and a repeated page was counted twice. Loading also cost far more than sending.

**The fix** works out the root from the raw records first, with memory for one path of the trie (`trie.Hasher`), and refuses repeats. A lower limit on size was
rejected, because a true ledger can be large. Loading now counts a page once as well.

## 5. Forgiveness

Under a third of the power may be passed over, and the shortest penalty is forgiven first. Forgiving also wiped the record. So once 19 others had longer penalties, a liar's
was always 15 s, always the shortest, and always forgiven at once. **The fix** keeps a forgiven proposer on probation. An honest one that is forgiven does no more harm and
stays free, so the penalties drift to the liars.

**Rejected:** never to forgive the newest penalty. Each slip of an honest proposer would then free a liar.

## 6 to 9. Rations that liars could spend for others

- **6.** A recipient checked 500 batches a second from each relay, and an honest relay forwards for liars too. The ration is now for each lane. A ration for each relay and lane
  was rejected, because one lying relay could then have 30,000 signatures checked each second. Copies are dropped before they are charged, or a liar could spend an honest lane's.
- **7.** A voter kept its last three matches, and a proposer may ask for six. Without the match, a validator that has declined parts cannot complete the next block's sketch,
  and only eight are sent the block. Each proposer now has one place for each height.
- **8.** Parts are now relayed only up to the next awaited round of the open height, and the second of a later one. A liar then has about two such turns in 60 heights, where it had 45.
  The second review had looked at five rounds, and found too little gain. A relay that is two failed rounds behind now drops honest parts, which repair brings.
- **9.** CometBFT does nothing with a later round until a quorum has voted there. So votes beyond the next round now wait outside it until over a third has (`intake.LaterVotes`).
  That leaves 19 liars 152 votes a height. A vote that waits is not in the log, so after a restart it comes again only through repair.

The path of a calm block gained one lock for each vote and each match, and one look at the turns for each relayed part. That was not timed.

## What the adversary was missing

It knew every kind of message, but its blocks are too small to be sketched or relayed. So no honest validator in it had ever sent a sketch, declined parts or relayed one,
and the lies about those met code that was otherwise idle. Its build now lets a seed lower both sizes, and a run counts the true messages of each kind.

It does reach blocks without a certificate. With the wait for a witness undone (`7-unwitnessed-block.patch`), seed 44 committed a block that no book could follow.

With all nine fixes in, 520 new seeds passed and none failed (from 72001 and from 73001). The first 400 had 64,300 blocks, of which 36,902 had no certificate, and honest
validators sent 101,771 sketches, 18,750 wishes, 33,966 parts for relaying and 58,431 entrusted batches.

## Tried, and held

| Area | What was checked |
|---|---|
| Voting on one's own match | Every way by which a block reaches CometBFT: a proposal, a polka, a lock, the log, a fetch. A true header with another body, a reset or a malformed block with no certificate. A third's prevotes from an earlier round |
| No second execution | A rehearsal is used only for the same bytes on the same parent. The adversary's judge decodes and executes every committed block afresh |
| Forged previews | 6,000 blocks with times up to the largest, false reports from every validator and impossible work were matched and undone without a trace. `TestAForgedBlockIsMatchedAndUndoneWithoutATrace` keeps 80. A false claim that a lane is sound changes the header |
| Checkpoints for observers | Signers are counted once and in order, under a domain of their own |
| Relays | A relay cannot forge, and a replay of an old incarnation opens no fork. A complaint changes only how its sender is served |
| Copies | An envelope is known by a hash that covers its signature, so a forged copy cannot stand for it. Nothing is dropped for having been heard, and a hold ends even with no book |
| The ledger in the background | `keep_blocks` cannot be set below what a crash must replay |
| Wallets' batches, sessions, restart rules, hostile downstreams | Read once, and nothing was found |

## Left open

These are from reading, and none was run. The first three are in [the guarantees](../../../docs/internals/attacks.md#lies-that-cost-time).

- **The deadline ends a turn before its fallback begins.** This is the one to do next. Liars give megabytes to the next proposer alone, on another branch each time. Its cut
  cannot reach the witnesses in 450 ms, and it is the honest proposer that is passed over. A cure might have a proposer take little of a lane that its peers have not advertised. That would
  touch every calm cut, so it needs runs with limited bandwidth.
- **A relay's 64 MiB a second is common to all lanes.** Equal shares would not help, since the busiest honest lane needs most of it.
- **One false sketch has everyone ask for parts again,** and eight liars can take a proposer's spare copies. Both only undo a saving.
- **A lying upstream can spend 9 minutes sending a false ledger,** before the observer turns to the next.
- **A liar's lane with a new wallet for each request** still costs [four times as much to verify](../../decisions/api/wallet-batches.md).
- **A witnessed cut can still be held** for as long as liars have turns.

# Whose word counts about a height

Status: current.

A review of the protocol found two defects with one root: the engine gave weight to the wrong evidence about where the chain is.
[docs/internals/recovery.md](../../../docs/internals/recovery.md#never-signing-twice-and-timelines) has the rules as they now stand.

## Relayed parts silenced every proposer

A proposer declines its turn when over a third of the power has moved to a later height, since one of those is honest. The engine
took a validator's height from any message on its connection. But honest validators relay a proposer's block parts, which carry no
signature, for up to four heights ahead. So f liars and two honest relays made a third, and the record never went down. With 7
validators, all 5 honest ones refused to propose, and the chain halted (`TestRelayedHeightsDoNotSilenceProposers`).

| Option | Verdict |
|---|---|
| Count any vote that the connection carries | The smallest change, and the review found that it passes. But helpers forward others' votes too, so it rests on what CometBFT happens to gossip |
| Verify each vote's signature as it arrives | It would double the cost of votes, and add nothing: the connection is authenticated, and a liar can sign what it likes |
| Let the record expire | Liars would only have to repeat the lie |
| **Count only votes in the sender's own name** | Chosen. `seenVotes` kept exactly those already, so the second record was deleted |

Every other place that credits a message to its connection was then read:

| What is credited | Can an honest validator be made to carry it? |
|---|---|
| A nil prevote, as a reason to skip; votes and proposals kept to be handed back | No. They count only in the sender's own name, or in its own turn |
| What a peer says in the status poll; a request for repair; a fetched block; a sketch | No. None of these is ever forwarded |
| A malformed message, which costs the connection | No. A relay checks the form first, and relays no votes |
| "Something has come", which starts repair sooner | Yes. It can only make a validator ask for help that it does not need |
| Room in the peer's inbox, and CometBFT's record of what the peer holds | Yes. What is pushed out or not sent is repaired, so it costs time |

## A wiped quorum began a second chain

Three of four validators lost their disks. The fourth answered each with a valid commit of height 40, but had pruned block 1. The guard
against double signing saw a quorum at height 1 that needed its vote, and never looked at the proof. They committed a second block 1
(`TestNobodySignsAtAHeightProvenToBeDecided`). By the same rule, any third that was stuck at an old height for 5 s signed there again.

| Option | Verdict |
|---|---|
| Never clear a height at or below the proven one | **It lets one liar halt the chain.** The liar completes a commit with a precommit that it sends to nobody, and shows the commit to a validator that has just restarted. That one refuses to vote, and no honest peer has the block to serve. `TestACommitThatOnlyALiarHoldsDoesNotHaltTheChain` was still stuck after 90 s with this rule, and passes in 8 s with the chosen one |
| Check the proof only when a height is cleared | It misses a proof that comes a moment later |
| Drop the rule that a third suffices after 5 s | A validator with a broken link could never start while f are down ([lost-disks.md](../recovery/lost-disks.md)) |
| **Sign nothing below the proven height, checked at each signature; at that height, vote only for its block or nil** | Chosen. A commit of a later height means that f+1 honest validators have applied the open one, so refusing there costs nothing |

The first option was the obvious one, and the one that the review suggested.

**What is left.** A stuck third that reaches nobody further on still signs at its old height. It cannot decide anything. A wiped quorum
still begins anew if no survivor answers within a second of its start, because it cannot be told from a new network.

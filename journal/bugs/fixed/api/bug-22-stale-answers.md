# Bug 22: A node answered about the present from old state

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the promises from outside, of the project's own records and of clocks.

A validator that had just been cut off or paused called an order `resting` after its cancel was confirmed, for up to 4 s, and gave no height. With f liars for company it did so for ever.
One that came back called itself current while it held the commit of a block that it lacked. An observer whose machine had been paused with its clock answered through the whole of its replay.

## Cause

Being current was a lease of 4 s, and commits did not wait for it to run out. The third that renewed it counted the validator itself. A block dated in the future renewed it too.

## Fix

No lease can be right, so answers no longer rest on one. After a question arrives, the validator asks all the others for the highest block that they have precommitted.
It answers once a quorum is no further on than its own ledger and, for the book, its own book (`internal/serve/readindex`). A quorum is needed, and not a third, so that one of
a newer block's precommitters is both asked and honest. Questions that arrive together share one poll.

An observer asks all its upstreams that are up for that height, and waits for the highest. Those that are not its source of blocks have 500 ms, and must show that block's commit (`follow/withheld.go`).
So it is enough that the source is honest, or that one other upstream is honest and prompt. If all that answer in time lie, an answer can be as old as the observer's lease allows, which is 4 s.

The lease remains, to refuse at once and to judge envelopes. It now needs a third without the validator itself, and every proven block. The wall clock can end it, and so can votes from the future.
A validator that has lost it only because the chain seems halted still takes cancels, and the clients can still start from its last block.

Every answer carries its height, and the clients refuse one below what they have proved.

## Cost

Each question about the present, and `GetStatus`, waits for a round trip to the nearest two thirds of the validators. It also waits up to 1 ms for each validator before its poll is sent, and sometimes for a block.
By arithmetic that is about 0.2 s across five regions, which was not measured. Orders, cancels and open streams do not wait.

**While more than f validators are out of reach, nobody answers about the present.** Before, a third in touch did. Past blocks are still served, and cancels are still taken.
The control connection has two new messages, and the observers' link has two new calls.

An observer's answer waits for its slowest upstream that is up, a spare in another region too, and for at most 500 ms. A liar can make each answer take that long, and so does a paused upstream until it is found to be down.
Every upstream of an observer now polls for its questions, and not only its source. Neither cost was measured across regions or under load.

## Tests

`TestACutOffValidatorDoesNotCallACancelledOrderOpen` in `internal/node`, and all of `internal/serve/readindex`. `TestLiarsAloneCannotKeepACutOffValidatorCurrent` and
`TestAValidatorThatComesBackIsNotCurrentWhileItLacksAProvenBlock` in `internal/consensus/signguard`. `TestAnObserverThatWasPausedWithItsClockDoesNotAnswerAsCurrent` and `withheld_test.go` in `internal/serve/follow`.
The storm no longer allows an answer any age.

## Attempts to break the fix

An observer was paused with its clock for four minutes again, and said `catching_up` in all fifteen answers of its replay. The read index was read against liars and restarts, and no stale answer was found.
Nor was one when honest answers were lost, delayed and repeated, and liars answered polls ahead of time (`TestNoOrderOfAnswersGivesAnIndexBelowACommittedBlock`).
But a source that gave each index just in time, or named a block still to come, kept an observer from confirming its status although an honest upstream was up (`TestOneUpstreamCannotKeepAnObserversAnswersSlow`).
Calls now overlap, and a source that takes over 600 ms is left, so on a link as slow as that an observer changes its source every few seconds.

At first an observer asked only its source, and a source that held blocks back made its answers old although an honest upstream was up (`TestOneHonestUpstreamKeepsAnObserversAnswersRecent`).
With four real validators and such a source, five answers in a row were two blocks old. Once the others were asked too, the first took a second, and all five were recent.
A commit tells a liar that names a block too many from a source that holds one back, with no waiting.
That change was then read, but not run, for a way to have an honest upstream shunned or a question wait for a block that does not exist. None was found beyond the source's own index, for which it is left.

The promise still rests on one upstream's honesty and speed. An observer that hears only liars cannot tell a newer block from none, since they can show it just what it would see of a chain that had paused.
Only heights that a quorum signs over the observer's own challenge would remove the 4 s. That is a new protocol, and has not been tried.

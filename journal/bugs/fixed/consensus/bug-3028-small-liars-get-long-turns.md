# Bug 3028: with unequal powers, small liars got the long timeouts

**Status: fixed.** The test of agreement and progress found it on real processes.

**How it showed.** Sixteen liars with 29% of the power wasted their turns in a row. Their timeouts grew to 3 s, and nothing filled for 26 to 29 s.

**Cause.** The timeout doubled once a third of the *seats* had failed. And validators of one power all had their turns in the same laps of the draw, so the small ones came together.

**Fix.** The timeout doubles only once more *power* has wasted turns than liars can have. From protocol 5 each validator's laps are offset by the power before it in the draw, so those sixteen have at most two turns in a row.

**The same mistake elsewhere.** All of these now go by power, or by the most seats that liars can hold:

| Place | What many small seats could do |
|---|---|
| `MayDecline` | Use up the turns that laggards may decline |
| `spareRounds` | Outlast the rounds in which an absent proposer is skipped |
| `needsEveryVoter` | Turn the echo of votes on, or leave it off while a large validator was mute |
| `drawsToChase`, `honestHolders` | Make an honest holder seldom be asked for a batch |
| Gossip's probes | Supply most samples of the latency |
| `watchOwnWay` | Make a validator send all its orders by detours |

`drawsToChase` and `honestHolders` have no test of their own. The lots of lanes are [bug 3027](../ordering/bug-3027-small-liars-are-always-first.md). Quotas, the budget's equal floor and relays' groups still go by seats, since they share out work that each seat has.

**Cost.** None was measured. With equal powers the turns are as they were.

**Tests.** `TestLiarsOfAnyPowersNeverGetALongerTimeout`, `TestSmallValidatorsDoNotAllHaveTheirTurnsInOneLap`, `TestVotesAreEchoedWhenMuchOfThePowerIsMute`, `TestAbsentProposersAreSkippedInAsManyRoundsAsTheyCanHave`,
`TestManySmallLiarsSupplyNoMoreThanTheirShareOfTheProbes` and `TestSmallLiarsCannotMakeAValidatorDoubtItsOwnWay`. With the timeout alone mended, the tester's case had 3.4 s with no fill, and its control passed.

# Bug 933: while over a third lag, a liar's lane can have them refuse honest cuts

**Status: open.** It costs time, and gives no wrong answer.

**How it showed.** The review of known bugs found it in the page on liars. No run of real processes has shown it.

**The cause.** If f lie and so many lag that a block needs a laggard as a witness, an honest proposer stops every lane at the laggards' pace. A liar can get its batches to the laggards sooner than honest lanes come.
They then hold older batches of that lane than the cut reads, and refuse it. With exactly f+1 timely honest validators, a batch that one of them alone gets costs a round in the same way.

**What was tried.** [The leads of lanes](bug-925-laggards-stop-fills.md) allow for a lane that comes early, if its stamps are true. A liar only has to date its batches back.
Reading that lane further would make the timely witnesses refuse. And a laggard cannot ignore a lane that seems as late as the rest, since an honest one looks the same.
A cure needs signed acknowledgements of batches, so that a cut is judged by what f+1 are known to hold and not by one witness's arrivals. That is a new protocol, and was not built.

**Test.** `TestALiarsLaneCannotHaveLaggardsRefuseAnHonestCut` is the expected failure.

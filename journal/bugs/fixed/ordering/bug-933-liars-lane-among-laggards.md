# Bug 933: while over a third lag, a liar's lane can have them refuse honest cuts

**Status: fixed.** The fix is in protocol 4. It costs time, and gives no wrong answer.

**How it showed.** The review of known bugs found it in the page on liars. No run of real processes has shown it.

**The cause.** If f lie and so many lag that a block needs a laggard as a witness, an honest proposer stops every lane at the laggards' pace. A liar can get its batches to the laggards sooner than honest lanes come.
They then hold older batches of that lane than the cut reads, and refuse it. With exactly f+1 timely honest validators, a batch that one of them alone gets costs a round in the same way.

**What was tried.** [The leads of lanes](bug-925-laggards-stop-fills.md) allow for a lane that comes early, if its stamps are true. A liar only has to date its batches back.
Reading that lane further would make the timely witnesses refuse. And a laggard cannot ignore a lane that seems as late as the rest, since an honest one looks the same.

**What has changed.** A laggard whose connection is at fault now takes [a detour](../../../decisions/ordering/detours.md) once cuts stop or wait for it, and then lags no more. The bug needs laggards that are late either way.

**Why a laggard cannot judge better.** Of seven validators, three lag by 3 s. Lanes A and B reach them at the same pace, and with the same stamps. Two peers say that they had A 3 s ago and B only now, and two say the reverse.
One pair is honest, and nothing that a laggard has received says which. Signed acknowledgements would not either, since either pair can sign what it likes.
If it accepts the honest pair's cut, which leaves 3 s of the liar's lane out, it must accept the liars' cut, which leaves out 3 s of an honest lane's cancels while it reads their takers.
So with only f timely honest validators, accepting that cut weakens P51.

**The fix.** Under [floors](../../../decisions/ordering/claims-and-floors.md) no cut is refused for what it reads, and a laggard insists only on what 40 have claimed, as late as their claims reach it.

**Test.** `TestALiarsLaneCannotHaveLaggardsRefuseHonestCuts` in internal/node has seven whole validators. Founded with protocol 3, no cut commits in the 20 s that it watches. With floors no gap reaches 3 s.

# Bug 4320: a proposer's next request made its own block seem to miss the floors

**Status: fixed.** A run of `crash-with-liars.toml` on 16 separate machines found it.

**How it showed.** A liar wasted round 0 of a heavy height. Eight validators then withheld their prevotes from the honest block of round 1, because "the cut leaves out batch 4504 of lane 12".
The height took 5.7 s, which is a halt, and nothing filled for 7.4 s.

**Cause.** A voter judges a cut by the floors that it had a second before it heard of it, and it remembered only each proposer's newest request.
That proposer also opened the next height. It asked for that cut 100 ms after it had proposed, and the request overtook its block, whose match had taken 0.9 s. So the block seemed to come unannounced, with a cut 1.2 s old.
The others' claims would have named the cut, but names travel only with new claims, and after 2.6 s without a block the quotas were probably full.

**Fix.** A voter keeps a proposer's newest request for each of two heights. That gives a liar no further choice of cuts at any one height.

**Test.** The case "the next cut was announced too" of `TestWhichBlocksMeetAVotersFloors`.

# A third missing, on uneven hosts

**Question.** With 19 of 60 down, every block waits for the slowest host. What does that host spend its time on before each vote, and how much of it is needed?
And was the lab's stall in [runs 3 and 8](where-the-time-goes.md) its own fault or its machine's?
One machine of 32 cores carries the peak on nine validators at most, and none of them loses cores to other guests. The votes of 60 are part of the cost, so 60 hosts are the fewest that answer.

**Second question.** Do words for all, the new timing of cuts and the new rests gain on real hosts what a model of the first run's traces says? They turn on hosts of uneven speed, so both builds run on the same 60.
Those hosts also take `stalling-liars.toml` and `crowd-and-whale.toml`, whose targets name 60 validators, early enough to act on the result.

**Third question.** The second set of hosts lost cores in bursts, so two runs in a row could not be compared. What does each change gain by itself, if all hosts switch it on and off every 6 s within one run?
And do spare threads, or a smaller crew for the match, put a starved host's votes first?

**Fourth question.** With the quicker match, what now limits `big-crash.toml` and `half-a-million.toml` on 60 hosts of 8 cores, and `one-city.toml` on 30? Can the lab send the first two? No smaller network has their lanes and votes.


**Fifth question.** How long does a validator take to come back at the peak, with a disk of its own that is capped like a rented one (`comebacks-at-peak.toml`)? 13 validators at the peak do not fit one machine.

**Sixth question.** What does the release measure on the workloads of issues 56 to 58, with checked records and load machines that keep time? Their targets name 60 validators.

# Trouble on separate machines

## The questions

**First question.** What do a crash beside liars and five times the peak cost on quiet hosts, on release 76b2f28f and after the first fixes, and where does the time go? The only run of the first was spoiled by robbed hosts.
The targets name 16 validators of 8 cores. One machine of 32 cores carries neither load on more than three.

**Second question.** After those fixes, what do stalling liars and a loss of power cost 60 validators of 4 cores, and which steps of a start take the time on a cold, capped disk? One machine has neither 60 such hosts nor a real loss of power.

**Third question.** What does the work on speed gain on those workloads, and does it keep every promise there? Old and new run in turn on the same hosts, since hosts differ by more than most gains.

# Why trading collapsed under faults

## The question for separate machines

Nine validators of two cores on one machine shed work under `down-and-lagging.toml`, but they never go 20 s without a fill, as 60 machines did.
What stops the fills when f are down, a third lag, and exactly f+2 are left to witness? Thirty machines have that shape (9, 10 and 11), with cores to spare.

Thirty machines shed and stalled, but for 6 s at most. Does the long stall need the 39 skipped turns of 60 validators, and do the changes hold there?

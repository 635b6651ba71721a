# The slowest fills when nothing fails

## A question for separate machines

What makes the slowest 1% of fills at the peak, and why does matching slow as a run goes on? On one machine the validators share a disk, a kernel and their
memory, and none is a slow host, so it shows neither. Twenty validators of 4 cores are the fewest that are likely to include some slow hosts.

# The time from an order to its proven fill

## A question for separate machines

Where does a fill's time go among 30 validators in one city? On one machine, seven validators at the peak share one disk and most of its cores, so
a match took 16 ms at the median and 264 at p99, and a sync 3 and 29. That says more of the machine than of Halyard. Votes, syncs and packets also grow with
the number of validators, and 30 at the peak need about 60 cores.

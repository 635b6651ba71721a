# An hour at the peak

**The question for separate machines.** Are a validator's disk and memory level through an hour at the whole peak, with a cold store, and what does it write once its book and databases have stopped growing?
Four validators and their load need about 12 cores and 60 GB of disk for that hour. The one machine had neither to spare, and there a soak of seven minutes with one validator fell behind its load.
The smallest set that answers it is the soak's own four validators, on 4 cores each, and one machine for the load.

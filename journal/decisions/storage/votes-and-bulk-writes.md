# Votes and bulk writes on one disk

Status: current.

## The question for separate machines

On volumes capped at 3,000 operations and 125 MiB a second, four validators at the peak stopped for 11 s every 70 s. The cut log's twins were the suspect, but no run had been made without them.
**Do four validators on such disks carry the peak for five minutes with no violation, and what does each change gain?**

One machine cannot answer that. Its validators share one page cache and one disk, which cannot be capped for each. The smallest set that can is four machines of 4 cores, and one of 8 for the load.

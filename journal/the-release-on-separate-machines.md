# The release on separate machines

**Question.** Does one plain build of the finished code meet the targets for latency and size, over whole workload files and with default settings?
The figures so far are of shortened files, of builds that logged each step, or of a third of the validators, and `many-validators.toml` has never run.
One machine of 32 cores cannot say: it gives the full peak to at most nine validators, and the targets name 30, 60 and 150, each with 4 or 8 cores of its own. Those numbers, with machines for the load and the checker, are the smallest that answer.

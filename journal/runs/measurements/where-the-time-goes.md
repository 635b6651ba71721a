# Where the time goes

**Question.** At full size, which steps take a crossing order's time beyond what distance needs, when calm, with a third of the validators down, and in a crash?
What are the machines doing meanwhile, and why are the last ones last? One machine of 32 cores gives the peak to nine validators at most, and has one disk and one clock for all.
The target names 60 validators with machines of their own, so 60 and the machines for the load are the fewest that answer.
The crash needs 60 of 8 cores, since `big-crash.toml` is written for those, and has never run at that size.

# Warm memory before a crash

Status: current. It brings back, with a lower bound, what [writing less](../storage/write-less.md#memory) took out.

## The problem

On 16 machines of 8 cores, the matches of `crash-with-liars.toml` took 400 to 1,700 ms while the validators' memory grew, and 100 to 200 once it was level.

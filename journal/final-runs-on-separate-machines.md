# The new design on separate machines

**Question.** Does the new code meet its targets on separate machines, at full scale and with default settings?
One machine of 32 cores cannot say. It gives the full peak to at most nine validators, with relays for distance, and the targets are for validators of 4 cores each in five regions.

**Answer.** No, though it no longer collapses. [The performance page](../docs/performance.md) has the figures, which are of 9e03a45d on 60 machines.

A second question needs larger machines: do 60 validators of 8 cores carry `half-a-million.toml`? One machine cannot even send it.

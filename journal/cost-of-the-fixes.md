# What the fixes since 4c3007b0 cost

Each bug's file gives its own cost. These are the figures that were measured.

| | 4c3007b0 | With the fixes | Method |
|---|---|---|---|
| The machine's CPU for `faults-in-brief.toml` on 60 validators, s | 4,005, 3,923, 3,933 | 3,997, 4,014, 4,017 | In turn with aed7bcb5, on one idle machine of 32 cores. All six runs kept every promise and met every target |
| The same | 4,000, 4,006, 3,939 | 4,049, 4,088, 4,043 | In turn with feceeb53, which has detours and writes each batch three times. All six runs passed |
| A cancel's receipt on loopback, p50 | about 5 ms | 114 ms | Four validators on a busy machine: see [assured cancels](assured-cancels.md) |

The CPU's median rose by 2% in the first series, and by 1% in the second. The peak's fill latency and the CPU for a message have not been measured again.

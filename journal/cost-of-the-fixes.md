# What the fixes since 4c3007b0 cost

Each bug's file gives its own cost. These are the figures that were measured.

| | 4c3007b0 | With the fixes | Method |
|---|---|---|---|
| The machine's CPU for `faults-in-brief.toml` on 60 validators, s | 4,005, 3,923, 3,933 | 3,997, 4,014, 4,017 | In turn with aed7bcb5, on one idle machine of 32 cores. All six runs kept every promise and met every target |
| The same | 4,000, 4,006, 3,939 | 4,049, 4,088, 4,043 | In turn with feceeb53, which has detours and writes each batch three times. All six runs passed |
| The peak's fill p50, ms | 441, 440, 449 | 457, 442, 432 | `peak.toml` cut to 60 s, on four validators and one machine of 32 cores, in turn with 143565d5. Each commit ran its own lab. All six runs sustained the load and kept every promise |
| Its fill p99, ms | 631, 633, 643 | 702, 638, 626 | The same runs. The host was busy in the one of 702 ms, and less so in that of 643 |
| A validator's cores at the peak | 1.96, 1.94, 2.01 | 2.09, 2.04, 1.87 | The same runs. The medians are 16.3 and 17.0 µs for a message |
| A cancel's receipt on loopback, p50 | about 5 ms | 114 ms | Four validators on a busy machine: see [assured cancels](assured-cancels.md) |

The CPU's median rose by 2% in the first series, and by 1% in the second. At the peak the two ranges overlap. A receipt has since come to wait for a sync too, and was not timed again.

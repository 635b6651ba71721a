# The first waves of tests after 0.3.0

All are the project's own. Each find was shown at least twice on real processes, and passed a control. The classes are model-labelled. [Their leads](../../bugs/leads-after-0-3-0.md) are listed apart.

**The first wave** tested 76b2f28f for under an hour, in three parts, where earlier tests had not been. **The second** read each group of fixes, and tried for up to half an hour to break it. **The third** did the same for the work on speed, and for the fixes beside it.

| Wave and part | Finds | Lost data, orders or money | Wrong answers | Stops and stalls | Other broken promises | Caused by a fix |
|---|---|---|---|---|---|---|
| First: the core and the record (4101 to 4106) | 6 | 5 | | 1 | | |
| First: clients and connectors (4121 to 4131) | 11 | 4 | 1 | 4 | 2 | |
| First: the operator's tools (4141 to 4146) | 6 | 1 | | 3 | 2 | |
| Second: restores (4231 to 4236) | 6 | 3 | 1 | 2 | | 1 |
| Second: consensus and observers (4241 to 4244) | 4 | 1 | | 3 | | 2 |
| Second: the ledger (4251 to 4254) | 4 | 3 | 1 | | | 2 |
| Second: admission and the SDKs (4261 to 4265) | 5 | 3 | | | 2 | 4 |
| Second: the API (4271 to 4273) | 3 | | | 2 | 1 | 3 |
| Second: the bridge and the command (4281 to 4287) | 7 | 4 | 2 | 1 | | 6 |
| Third: the bridge, observers and the SDKs (4371, 4372) | 2 | | 2 | | | 2 |
| Third: storage and restarts | 0 | | | | | |
| Third: consensus and admission (4373) | 1 | | 1 | | | 1 |

The tests before these had found about 70 bugs in two hours.

**What held in the first wave.** Fifteen records of what clients sent and got had 11,366 blocks, 42,889 fills, 170 faults and 34 changes of seats. They included unequal powers, 1,024 markets and lossy links, and showed no fork, lost fill or wrong balance.
Their loads were light, and no validator lied. Mixed releases with 700,000 resting orders, the bridge on geth and across a change of seats, and a lying upstream all held.

**What the second wave shows.** Over half of its finds came from the fixes themselves, each of which had passed its own test and its first case. Most of those were a new limit that also caught an honest user. The fixes of the second wave's finds have had no tester of their own.

**The third wave** had light loads on a busy machine, and its homes were in memory, so no unsynced write was lost. It also found that the test of bug 4131 had been loosened, which is now bug 4374. Bug 4373 came from the first fixes, and the other two from fixes of an hour before.

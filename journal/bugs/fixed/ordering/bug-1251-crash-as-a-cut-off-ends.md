# Bug 1251: fills stop for 18 s if f crash just as a third get their orders again

**Status: fixed.** The fix is in protocol 4. It costs time, and gave no wrong answer. The rerun of seed 601394 of `faults-in-brief` found it, on 13 validators and seven cores of a busy machine.

**How it showed.** Five had got no orders for 10 s, and had taken no [detour](../../../decisions/ordering/detours.md), since blocks did not need them. That ended as four others crashed. No client then got a fill for 18.5 s.

**The cause,** from the logs. Only four books were current, and the five took 5 s to catch up. They all refused the next cut, for leaving out a batch that had come over 3 s before its freshest.
It seems that the cut stopped at what laggards held, while their backlog had come lane by lane. An empty block followed, so the gap of 11 s was a halt. The next lag began in its cancel-only blocks, and prolonged them.

A run on four cores failed too, with 19.7 s as the first lag began. Its blocks took up to 4 s before any fault. Neither was compared with an earlier build under the same load.

**The fix.** [Floors](../../../decisions/ordering/claims-and-floors.md) do not go by when a batch came, so the refusal that began the stall is gone. Books still need their seconds to catch up.

**Test.** `TestLaggardsThatCatchUpLaneByLaneRefuseNoCut` in internal/node has seven whole validators. Founded with protocol 3, all three laggards refuse a cut. It shows that refusal, and not the whole stall:
in simulated time the longest gap is 3.2 s under either protocol, which is the wait for the last lane.

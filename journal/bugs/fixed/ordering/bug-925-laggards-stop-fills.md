# Bug 925: with f down and over a third lagging, nothing fills

**Status: fixed.** Where [a detour](../../../decisions/ordering/detours.md) does not cure the lag, trading goes at the laggards' pace, which is [bug 118](bug-118-laggards-are-waited-for.md).

**How it showed.** Lab runs on 13 validators had 16 to 30 s without a fill, which the checker excused and nobody traced. The check of the promises then took one of four validators down, and had orders reach two others 3 s late. Nothing filled for 42 s of 45.

**The trace.** Each refusal that we read named the witness's *own* lane, by 2.0 to 3.0 s. A laggard has its own batches at once, and all others 3 s late.

- The timely proposer stopped every lane 3 s back, at what the laggards held. A laggard saw other lanes read up to what had just come, and its own left out for 3 s, and refused.
- A lagging proposer read its own lane 3 s further than the others. The timely witness refused that, and rightly: its takers would have passed older cancels.

A laggard did not count as behind, which would have made it decline its turns, since that takes f+1 peers that are ahead of it. So each turn ran into its timeout, and only empty blocks committed.

**The fix.** A validator measures the time within which the lanes of f+1 peers reach it. A lane that comes over 750 ms sooner has a *lead*, and cuts are chosen and judged as if its batches had come that much later (`gossip/lateness.go`).
It changes no verdict that validators must agree on, so it needs no protocol. The stall stays for a laggard that runs the last release.

**Options, all set aside by reasoning.**

| Option | Why not |
|---|---|
| Take a rule away: no witness insists on its own lane | A block needs one honest witness, so liars could hide any validator's cancels with that validator's help |
| Date each own batch later as it is sealed | After a partition, every validator would leave its own lane out for as long again |
| Go by the age of the newest stamps | An idle lane seals once a second, so a quiet network would seem late |
| Go by the probes | They include the way back, stop at 4 s, and about one time in a hundred liars supply enough of the samples |

**The cost.** A laggard lets a proposer leave its own lane out for as long as any other, which is its lag and a second. That is the stated bound for a late witness. It sorts the validators once more every 50 ms.

**Tests.** `TestLaggardsAndTimelyValidatorsFindEachOthersCutsLevel` fails without the fix, and `TestLateLanesOfLiarsAndOneMoreDoNotMakeAValidatorExcuseItsOwn` holds its limit. The case of four now has at most 3.5 s without a fill.
The lab's `trading` check no longer excuses a stall because gossip is late.

**The two seeds that first showed it** ran once each, on four cores.

- `faults-in-brief`, seed 601394, passes under that check. Its longest wait for a fill is 4.3 s, where it was 16.4 s.
- `lying-and-lagging`, seed 679678, still had gaps of over 15 s after that fix. While gossip was late, blocks with fills were 21 s apart, which is [bug 742](../../open/bug-742-liars-that-stop-voting.md).
  It also had 34 s without a fill in its second part, where five of 13 get no orders at all and four lie. That leaves four witnesses of the five needed, and [no rule can trade on that](bug-118-laggards-are-waited-for.md).
  [Detours](../../../decisions/ordering/detours.md) ended both gaps, and the check no longer excuses the second.

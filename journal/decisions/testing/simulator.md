# A simulator that runs the real code and repeats itself

Status: current.

**Problem.** The lab's fault tests take minutes and never happen the same way twice. The shell around the pure core (gossip,
witness, replica, recovery) is goroutines, timers and `select`, and that is where the liveness bugs were expected. It was also
changing by the minute, so a simulator that needed its own version of that code would have tested something else.

## Options

1. **Rewrite the shell as step functions** driven by one event loop. Exact, but a second shell, or a rewrite of the first. Not built.
2. **`testing/synctest` alone**, with a seeded generator and a clock passed to every package. It gives simulated time, but the
   runtime's source shows that it shuffles timers that fall due together, ready `select` cases and maps, and still preempts by the
   real clock. It also has one clock for all, so no skew and no pause. Not built, so how often it diverges was not measured.
3. **The same bubble, on a runtime with eleven edits** applied by `go build -overlay`. Chosen. Each goroutine inherits a seeded stream,
   which all those choices and `math/rand` draw from, and a clock, which may be wrong or may block. Nothing is preempted, and the
   collector is off, which is why each seed has a process of its own. The validator needed two seams: `mesh.Network` and `node.Host`.

The price: the edits name lines of Go's runtime, a first build compiles everything again (about 3.5 minutes of processor time), and
the race detector sees none of it.

## Measured

On a shared machine of 32 cores with a load average of 60 to 190, eight seeds at a time, at the lowest priority.

- **Replay.** 500 seeds, each run twice at 82aea95: all 500 pairs had the same hash of every message, log line and block with its
  time. No divergence has been seen. Replay on another kind of processor was not tried; maps hash differently there.
- **Seeds 1 to 10,000** at c168a57: all passed, in 8 minutes, or 0.31 s of processor time each. Together: 72 simulated hours, 351,000
  blocks, 420,000 fills, 8,292 books recovered and 2,251 resets. After the last fault, 261 took over 15 s to be wholly well, and 54
  over 30 s. The ten slow ones that were read had lost most of their books. Of 2,520 seeds with at most f faulty, 5 had a gap of over
  7.5 s between blocks that were not empty.
- **Seeds 10,001 to 20,000** at 82aea95: 9,999 passed. The other found the bug in opening Pebble, and passes with its fix.
- **The excused case** of [docs/internals/simulator.md](../../../lab/sim/README.md) stopped 71 liars in the first 10,000 seeds, and 64 in the second.
- **Planted bugs:** 15 of 15 caught, each within the first 100 seeds.

## What went wrong

- Unchecked checkpoint chunks survived 500 seeds. Garbled chunks merely fail to restore, so the bug cost only a retry. It was caught
  once liars served a well-formed checkpoint of the wrong book. Random bytes find panics; broken promises need liars who know the format.
- Three early failures were the stand-in's own: the judge calls `ledger.Check`, which waits for goroutines, and a round was closed
  twice meanwhile.
- The reset check first counted the genesis book of a validator that had signed and was then wiped. It now counts such a signer's book only
  if that is current, and every other book however far it trails.

The three bugs that it found in the validator are in [bugs.md](bugs.md).

## A seed that did not repeat itself

Seed 15 with `-eip712` gave another trace in 2 runs of 200, and so once failed CI. Both traces kept every promise.
It was the only one of CI's seeds to reach the memory limit of 3 GiB, which started a collection, and the logs parted near the end of the run, where that came.
The limit is now 12 GiB. That seed then has no collection, and gave one trace in 150 runs. So did each of the two seeds in which a validator itself asks for a collection.

That was luck. Once validators rebuilt a book from their own anchors, three of them asked for one at the same instant in seed 38, and went on in an order that real time decided: 28 runs of 500 had another trace.
The builder now takes those two calls out. The check itself is unchanged.

# One pool for all tests

Status: current.

## The problem

`.ci/run` took 36 minutes on 32 cores, and refused four of eight submissions, mostly for one test that raced a real clock. It had ten stages in series, and three gave the whole machine to one package.
Each of 143 slow tests had four cores set aside, and was linked again by its own `go test`.

Measuring each test in a process of its own showed that the machine was mostly idle. All tests with a real clock under the race detector use 2,750 s of CPU in 4,000 s of their own time, so about 0.7 of a core each.
Those that only compute use 3,800 s. That is three and a half minutes of 32 cores.

## The options

| Option | Verdict |
|---|---|
| More `make -j`, with eight cores for each package | It was that already. A package's longest test sets its time, and its cores wait meanwhile |
| Pin each timed test to cores of its own | Not built. A test that uses 0.3 of a core in bursts needs two, so most of the machine would idle again |
| **Two lanes.** A timed job is given twice the cores that it used when recorded. Jobs with no real clock run at idle priority, on whatever is left | Chosen. The kernel takes a core from an idle job at once, so computing cannot make a timed test late |
| Move every test of an in-process network to simulated time | Only the slow ones moved. The others keep real threads for the race detector |
| Wrap each moved test in `simtest.Run` | Not done. It indents every body, forbids subtests, and ends the real-time run that `go test` gives. The builder edits package `testing` instead, and a list names the tests |

As a test of the margin, all 518 timed jobs of the race detector ran once with 12 cores' worth admitted onto 5, beside other load. None failed by timing.

## What each change gains

| Change | Gain |
|---|---|
| Simulated time | [The tests that moved](../../tests/moved-to-simulated-time.md) take 1 to 30 s of one core, most under 4, and cannot fail by chance |
| A job for each test, in the ten longest packages | The longest job of the engine's is 63 s, and of the node's 136 s |
| Each variant built once, with no debugging symbols | No slow test links a binary again. The binaries take 4.9 GB while the tests run |
| Temporary folders in memory, in `.ci/run` | With the pool on one disk, beside other load, a sync took 76 ms at p90, and two of the lab's tests missed their windows. They passed in the next run, which was in memory and also on an idle machine. The fault test still uses the disk |

## The whole

On a fresh clone with an empty build cache, on 32 idle cores, with the modules and system packages already fetched:

| Stage | Seconds |
|---|---|
| Node's packages, and building | 173 |
| The lint and all tests, 1,118 jobs | 390 |
| The fault test on 60 validators | 169 |
| In all | **733,** where it was 2,163 |

The jobs use 11,200 s of CPU, so the pool keeps 29 of the 32 cores busy. To go faster now takes cheaper tests: the thief under the race detector alone has 1,250 s.

## Wrong guesses

- I expected the tests with a real clock to need most of the machine. They use under half of it.
- 38 of the node's 84 slow tests first crashed in the simulation. That was the `testing` package, which gives a bubble no writer for its subtests' reports. With one, all but two passed unchanged.

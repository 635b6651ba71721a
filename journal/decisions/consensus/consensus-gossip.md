# Votes go straight to everyone; flooding only repairs

Status: current.

## The problem

Bare CometBFT spent about 8 core-seconds a block for 60 validators with 20 peers each on one 32-core machine, and 23 in a
full mesh. At two blocks a second that is half the machine before any trading. The cost is in the shape of its gossip:
every validator forwards each of 120 votes, and a `HasVote` for each, to every peer, and two goroutines a peer poll for
something to send. Each block also arrives about once from each peer.

## Options

1. **Flood a sparse graph**, with CometBFT's own reactor and tuned sleeps. To stay connected whichever
   19 of 60 fail takes 20 peers.
2. **Send directly, repair on demand.** All validators connect to all. Each sends its own two votes and its own block, once,
   and forwards nothing: 118 votes received a block, where flooding brings up to 2,400 and as many `HasVote`s. A block too
   large to upload 59 times goes through one relay for each part in each group of eight. A validator that is stuck tells up
   to three peers where it is, and they run CometBFT's ordinary gossip towards it, so a crash or a liar that sends to some
   and not others costs time and nothing else. The state machine, the messages and the transport are CometBFT's, unmodified.

Both were built and measured. The first was later deleted: no workload used it, it put ten branches into the engine, and it weakened the
guard against double signing, whose quorums were then of a validator's neighbours alone. The `-degree` flag below last exists at 961dcce.

60 processes on one shared 32-core machine (load average under 9), no added delay, no exchange on top, `GOMAXPROCS=2`,
a `Propose` that takes 500 ms, 16 blocks, one run a row. CPU is for all 60 together.

    GOMAXPROCS=2 go test ./internal/consensus/engine -run '^$' -bench Block -benchtime 16x -validators 60 [-degree 20] [-kib 1024]

| Gossip | Block | Core-seconds a block | Median gap, ms | Longest, ms |
|---|---|---|---|---|
| flood, 20 peers | 32 KiB | 5.5 | 656 | 706 |
| flood, 8 peers (8 liars can cut a validator off) | 32 KiB | 3.8 | 636 | 660 |
| **direct** | 32 KiB | **2.2** | 585 | 603 |
| flood, 20 peers | 1 MiB | 19.1 | 1298 | 1445 |
| **direct** | 1 MiB | **4.0** | 676 | 730 |
| direct, `GOMAXPROCS=32` | 32 KiB | 2.4 | 570 | 623 |
| direct, `GOMAXPROCS=1` | 32 KiB | 1.8 | 584 | 624 |
| direct, `Propose` returns at once | 32 KiB | 1.5 | 65 | 76 |
| direct, 19 down and known to be, `Propose` 100 ms, 60 blocks | 32 KiB | 1.3 | 165 | 320 |

Direct was chosen. Sixty validators at 1.7 blocks a second take under 4 cores, and the graph has no weak cut.

## What is left

In a 13-second profile of one validator (only 68 samples, so rough), a quarter was verifying votes, each once; a quarter was
system calls; 9% was writing the last-signature file; 6% was a string that CometBFT builds for a debug line that nobody
reads. The database did not show, so other backends were not tried. No `fsync` was removed, and one was added (see
`consensus-restarts.md`).

## Wrong guesses, and limits

- The first version judged that it was behind from messages heard in the last 100 ms. A network that is halted until a
  laggard catches up sends nothing, so the laggard dismissed its helpers at each height and waited to be stuck again.
  Catching up 64 heights took a test 25 s. It now goes by the highest height that a third of the power has named: 4.3 s.
- A liar that withholds parts as a relay, or sends its proposal to only some, delays the others by about half a second
  (the 400 ms of patience, then a round trip). That is reasoned, not measured.
- A running validator that falls more than about 30 heights behind catches up through one helper, at about two round trips
  a height. CometBFT's block sync, which is pipelined, runs only at start-up. (Since fixed: [lost-disks.md](../recovery/lost-disks.md).)
- Since votes are not forwarded, a validator that signs two different votes for different peers is seldom caught. Nothing
  in Halyard acts on such evidence yet.
- A full mesh of 1,000 is 999 connections each. Nothing beyond the sizes above has been measured here.

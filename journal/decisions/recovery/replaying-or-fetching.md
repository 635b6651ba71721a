# Replaying or fetching, for a book that is far behind

Status: current. It replaces the rule of 20 s and half a period that came with [one snapshot](one-snapshot.md).

**The target is missed.** A book that was 80 s away at the peak should be current 15 s after its start. On separate machines it takes 31 s at best, and its replay is only about a tenth faster than before.
Neither way can reach 15 s on such hosts while a peer's newest proven book is minutes old. [Bug 3944](../../bugs/open/bug-3944-a-restart-at-the-peak-is-slow.md) stays open.

## The limits

The chain makes 3.85 blocks a second. After 80 s the book lacks about 310 blocks and those since its checkpoint, and 58 more come in 15 s: about 400 in all.

| Replaying | Measured | For 400 blocks |
|---|---|---|
| Start, and read the saved book | 5 to 12 s on separate machines of 4 cores, in 3 to 7 s of CPU | The same |
| The ledger: fetch, check and store each block | 20 to 30 ms of CPU; 35 to 60 blocks a second | 10 s of CPU |
| The match | 85 to 95 ms of CPU, and 35 to 80 by the clock | 36 s of CPU |
| Decode, tell admission, store batches and outcomes, collect | About 65 ms of CPU | 26 s of CPU |
| Signatures of batches | None: their block vouches for them | |
| Waiting for batches, for their sync, and for readers | 1 to 6% of the follower's time on 13 machines. Not measured among 60 | |
| The disk | About 3 MB a block | 10 s at 125 MiB/s |

So **with nothing but the book's reading, the ledger and the match, four cores need 13 s,** and with all that a validator must keep, 19 s. The live load takes half a core more.
On 13 machines the better hosts replayed 13 blocks a second, and robbed ones 5.5. What counts is the excess over 3.85, so a tenth more speed saves an eighth of the time on the first, and a quarter on the others.

| Fetching | Measured on separate machines |
|---|---|
| The ledger must first reach the block that records the snapshot | 10 to 12 s |
| Download 0.6 GB, at half of the disk's speed | 6 to 17 s |
| Read it, and save the new book | 4 to 8 s |
| Replay from the snapshot, which is written every 1,024 blocks | 512 blocks on average |

A fetch so costs as much as 100 to 250 blocks of replay. After 80 s a snapshot that far ahead exists in about a quarter of cases.
A donor spent 0.9% of its processor time on serving batches to four returners. It writes nothing for them.

## What changed

| Change | By itself |
|---|---|
| **One rule:** take a snapshot if the book, at its pace of the last 5 s, would not reach it in the time that fetching and reading take here | Ends [bug 4350](../../bugs/fixed/recovery/bug-4350-the-slower-of-replaying-and-fetching.md). In simulated time a book that is stuck is current within 20 s, where it began to fetch after 40. Not timed at the peak |
| History's index of orders waits while the book is over 32 blocks behind | It was 11 to 14% of a returner's CPU. The book's pace rose by 3 to 17%: see below |
| A fetched snapshot's ledger is written, and its files are hashed, while its book is read and replayed | About a second of CPU at a quarter of a core leaves the path, by arithmetic. Not timed |
| Ledgers are kept by size, and those that the book needs first | [Bug 4351](../../bugs/fixed/recovery/bug-4351-a-trailing-book-pins-ledgers-that-it-never-uses.md). By arithmetic, over 1 GB less in a crash. Not measured there |
| The book logs its time every 5 s while it catches up | It showed that the follower only matches |

Seven validators of 3 cores ran the peak on a quiet machine. Two were away for 80 s, and came back together on 2 cores each: one with these changes, and one without.
No snapshot was of use, so this shows the second change. Their checkpoints differ, which explains most of the first two runs' times, so compare the paces. Two cores of that machine replay about as fast as four of the separate ones.

| Without / with | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Blocks a second, from 16 s on | 10.1 / 10.4 | 10.0 / 10.7 | 11.1 / 13.0 |
| The checkpoint's height | 92 / 165 | 52 / 140 | 221 / 137 |
| A current book after, s | 78.0 / 65.3 | 65.3 / 52.8 | 51.5 / 48.0 |
| The most resident, MiB | 4,499 / 4,091 | 4,475 / 4,114 | 4,464 / 4,106 |

`comebacks-at-peak.toml` then ran once on 13 separate machines of 4 cores, at 2577aa7d, with no violation. Three of the four returners were current after 31, 40 and 41 s, at about 11 blocks a second. The fourth was 84 blocks behind after 42 s.
The follower spent 94 to 98% of its time in the match. None fetched, and rightly: the only snapshot was under 40 blocks ahead of the first three.

One more paired run had an absence of 125 s, which spanned a snapshot. Neither took it, and after 80 s the books trailed by 186 blocks without these changes and 84 with them, having begun 41 apart.
The ledger needed 32 s beside the replay, and by then the book was within 70 blocks of the snapshot. **So no run at the peak has yet taken a snapshot by the new rule.**

**What it costs.** A returner answers `trailing` about finished orders for longer, until the index has read them back. A book that trails by over two blocks of a crash works their ledgers out itself, with a sixth more CPU.
A book that is stuck asks its peers after 5 s and the time of a reading, where it waited for 20.

The rule begins a download and holds back its adoption, but never ends one. Liars could otherwise have an honest donor's thrown away, by serving batches for a while, and a reset waits for the time of only one.

## What was tried, and wrong guesses

- **I expected waits:** a window of 16 blocks for pulls, a sync for each block, and donors' rations. The follower spent 94 to 99% of its time in the match, so none of those was changed.
- **Keeping every ledger** spares the book its sealing, which is 4% of the CPU. The collector then took 14% in place of 6, and the book was no faster. That is one run each, on a busy machine.
- **Not telling admission of old blocks** would save about 10% of the CPU while they last. Its summary must then be made again from the book, for a quarter of that. With it, the index and the sealing all left out, one run on a busy machine was no faster.
  It touches which cancels are urgent, so it was not built.
- **Not checking the fills' signatures in fetched blocks** would save 4% while the ledger catches up. A returner would then be less strict than today.

## What could reach the target

None of these was built. The times are arithmetic, for the better hosts, where replaying takes about 40 s.

| Design | Time | Against it |
|---|---|---|
| Donors write a snapshot when asked | 33 s | It takes 10 s to write and 10 to fetch and read, and 80 blocks pass meanwhile. [It slowed every donor](one-snapshot.md) when it was the usual way |
| A snapshot every 256 blocks | 39 s | 7 MB/s more on every disk. It would bound a wiped validator's replay, which can now be 1,024 blocks, and took 165 s on a robbed host |
| All write their deltas at the same heights, and vote on them as on snapshots | About 20 s | Nothing more is written, but all write at once, which their phases are there to prevent. Their bases must agree too |
| A header's digest of the book that cannot be forged, so that any peer's checkpoint proves itself | 15 to 20 s | It must cover all of the book's state, and every match pays for it |

Two smaller things are left.

- The replay competes with the ledger for the cores, which puts off both the validator's votes and any download. After an absence of minutes, to pause the replay and download meanwhile should save 10 to 15 s.
- A book writes few checkpoints while it catches up, and no snapshot that it has missed. One that was killed 5 s after it had caught up began again from its old checkpoint, 408 blocks behind.

# Coming back on an old, damaged or empty disk

Status: current.

CometBFT believes its last-signature file and its log. Reading it showed that a wiped or restored validator could sign twice or
forget a lock; `TestLostDiskInMidHeightSignsNothingTwice` now shows it, since with the handed-back votes ignored it finds a double
vote in 6 runs of 6. [docs/internals/recovery.md](../../../docs/internals/recovery.md) has the rules. Options below were compared by reasoning, not built.

## The fence

It is now called the sign guard, and the roll call the status poll. A rule was [added later](../consensus/whose-word-counts.md).

| Option | Verdict |
|---|---|
| An operator's "I restored this" command | Nobody is there, and a snapshot restores the flag too. |
| Always sit out to M+3 | Safe against liars, but a new network, or one with 19 down, never starts. Kept as the first resort. |
| Store each vote at a quorum before sending it | Adds a round trip to both steps of every block, for a rare event. |
| Peers hand back what they saw | Live, but misses a vote that reached only liars or the dead. Kept for when the chain needs the vote. |

Three things that the first plan got wrong, each found by reading before it was run:

- **Refusing to sign is not harmless.** CometBFT asks once a step. With exactly a quorum up, a refused prevote hangs the round for
  ever. So refused votes are held, and signed and fed back when the height is cleared.
- **A recovered lock cannot be kept by prevoting nil.** This version unlocks on a quorum of nils, so that could free others' locks.
  The signer prevotes the locked block itself, which needs only its id.
- **A quorum of direct answers cannot be required.** An existing test starts with one validator down and one link broken. Hence the
  fallback to a third after five seconds.

The first version left a needed validator to wait out the repair's 1.5 s of silence, and the second of stragglers at both heights.
With 2 of 7 down and a third wiped for 1 s, the longest gap between blocks was 4.8 and 6.0 s; without those waits, 3.4 s (one run).

## Catching up

CometBFT's block sync runs only before consensus starts, believes peers' heights, and waited 3 s before its first request. It was
replaced by a fetcher of 16 blocks at a time that feeds the running consensus (`IngestVerifiedBlock`). Commits prove heights, since
the validators never change.

Its state sync was not used either: it needs an empty disk and sleeps at least 5 s. The ledger travels by the code that already
carries the book. Swapping a ledger under running parts would have given each a new case; instead the validator saves it and builds
them all again, which took 0.6 and 1.1 s. CometBFT checks evidence against old blocks, so a validator that had jumped would have
rejected a block that the rest commit; evidence is now judged by its signatures alone.

One validator of 4 wiped for 1 s under load, with `state_sync_after` lowered to force a jump. One run each, on a 32-core machine
shared with other work (load average 70 to 140); times are from the restart, and voting is sampled once a second:

| Scale | Chain | Ledger | Fetched in | Voting | Book |
|---|---|---|---|---|---|
| 0.15 | 165 blocks | 2 chunks | 0.2 s | 3.9 s | 10 s |
| 1 (3 million resting; the load was not sustained) | 87 blocks | 6 chunks | 0.9 s | 8.1 s | 56 s, of which 41 s to fetch and restore 1,986 chunks |

The surprise was how quick plain blocks are: 149 and 59 had been applied by the time the ledger came, about 100 and 27 a second. In
the small fault runs the blocks always won, even with the threshold at 8. So the default is 256, some ten seconds of them at peak.

## Damage

A test garbles, empties and removes each file in turn. It found two errors that Pebble does not class as corruption (a table of the
wrong size, a missing format marker), and a lone validator that hung in silence, which now reports that its log has lost a vote.

## Not done

- No real loss of power, and no run above 7 validators.
- No lying peer has been run against the roll call, the fetcher or state sync. False commits, blocks, votes and records are tested
  one function at a time, and so is the recovered lock.
- A validator that jumps never gets the raw blocks between, so if all did in turn, none would have them. All would have the fills. [Bug 7](../../bugs/fixed/recovery/bug-07-replaced-disks.md) has since mended that.
- Damage to an old record is noticed only when something reads it.

# The checks of release 0.3.0

All ran on four cores of a busy machine, with no network. So `go install` and npm took their dependencies from local caches, and no checksum database was asked. Only Linux on amd64 was run.

## Before the freeze

| Run | Commit | Result |
|---|---|---|
| `make upgrade`, seven trials | 16bb9f75 | Passed. Around protocol 4's first block, and around the retirement, every block had a fill of the old taker's |
| `timed` | 16bb9f75 | Passed. With 3,000,009 orders resting, the first fill under protocol 2 was proved 15.0 s after the signal to stop |
| `make test-release` | 16bb9f75, at version 0.3.0 | **Failed** after the build: npm had no cached list of the client's dependencies |
| `lab/release.sh` on those files | | The archive and the package traded. **`go install` failed,** since Go's build cache was trimmed while it ran |
| `make test-release` | 76a8da5d | Passed |

Neither failure was the product's. Reading the archive's list showed that it had lost the protocol's specification, which had moved out of `docs/`. It is shipped again.

## After the freeze

The code was frozen at c5bf699a. 54d89ca2 differs from it in the product only by the fix of bug 2640.

| Run | Commit | Result |
|---|---|---|
| `make test-release` | c5bf699a; 54d89ca2 | Passed on both |
| `make upgrade`, seven trials | c5bf699a; 54d89ca2 | Passed on both. Around protocol 4's first block and the retirement, at most one block in a row had no fill of the old taker's |
| `timed` | c5bf699a | Passed, with the first fill proved after 15.5 s. It was not run after the fix |
| `lab/differ`, from seed 5000, stopped after about 130 seeds | Minutes before the freeze | **Failed** at seed 5020, and so did c5bf699a on that seed: [bug 2640](../../bugs/fixed/matching/bug-2640-a-party-with-no-orders-keeps-its-deadline.md) |
| The same, on 5000 to 5127 and 6000 to 6319 | b792e7bc, whose core is 54d89ca2's | No difference in 338,940 blocks |
| `make differ`, on 7000 to 7127 | 54d89ca2 | No difference in 96,840 blocks |

**So the released core has 435,780 blocks, and not a million.** [The million](../../decisions/testing/against-a-release.md#a-million-blocks) were on 668e8d0d, before the work on speed that brought that bug. It showed in one seed of about 130, so a rarer one may be left.
These runs shared 7 to 11 cores with other work, and that was their limit.

## What a55afadd documented, against this release

| Compared | How | Differences |
|---|---|---|
| Commands, flags and their defaults | Every command's help, from both binaries | None is lost. `go-ahead` is now another name |
| Settings, variables, alerts, the `.proto` | Their names in both trees | None is lost |
| Metrics with their labels, and the fields of 26 commands' `--json` | One devnet of a55afadd, then resumed by this release, before and after the decree | `halyard_disk_days_left` is gone |
| The Go packages `client` and `protocol` | `apidiff` | `envelope.Decoder.Decode` is gone, which no document named. The generated interfaces have five more calls |
| The TypeScript client | Its declarations, and a55afadd's own tests of it | Only inner classes changed. Its tests pass |
| The guides, the examples and the command | a55afadd's tests of `cmd/halyard`, with each process being this release's binary | See below |
| Hyperliquid's clients | a55afadd's `compat` | 70 of 77 pass |

Twelve of those tests of `cmd/halyard` failed at first. Nine had read a new `config.toml` with a55afadd's own code, and pass without that. The others:

- The guide to changing validators looks for `operator.key` in the home. With the new path it passes.
- A refused order ends with `not_taken`, and no longer with an unknown outcome.
- The test of a rollout takes protocol 4 for one that no binary has.

Of the seven in `compat`, two expect vaults and referrals to be refused. Two follow from an owner's API wallet trading its subaccounts. Three follow from one order that was signed 20 s before it was sent, to a validator that had just started.

**The changelog had lacked five of these steps:**

- a55afadd refuses `history.keep = '0s'`, so the new default belongs after the point of no return;
- an order from before a validator's start is refused once it is 5 s old;
- a cancel that is signed 5 s into a halt gets no receipt;
- giving blocks up takes `recover --forget`;
- a network of 0.2.0 needs the steps of both later releases, and two decrees.

The step for an observer's upstreams was followed by hand. Without the key the new binary does not serve, and its status gives the line to write. `halyard check` does not foresee that. Both binaries take the key. No unit was run under systemd.

## The samples

[Each release's samples](../../../cmd/halyard/testdata/README.md) were made by its own binary. Those of a55afadd are new, and making them found [bug 2740](../../bugs/fixed/operations/bug-2740-a-devnet-with-a-retired-seat.md).
They are packed with zstd, whose window spans all six nodes, so a devnet of 36 MB takes 1.4.
A first set for 0.3.0 stopped opening when [bug 2700's fix](../../bugs/fixed/ledger/bug-2700-a-leader-could-time-a-withdrawal.md) changed a vault's holding, which no release had stored. So the test does see such a change.

Both releases' samples were also opened with a clock that was 400 days ahead. That showed that a recorded answer changed when a vault's lock ended, so the test would have failed a day later. The vault now has no lock, and such a set passed.
The set that is kept, and protocol 4's chains, were made at c5bf699a by the same program.

Protocol 4's recorded chains reach 82% of the statements of `ledger` and `match`. They have no floors or timelines, which are not the ledger's. [The timelines' verdicts](../../../protocol/timeline/testdata/verdicts.json) hold the latter.

# A manifest for the data folder

Status: current.

## The problem

A node inferred what had happened from names: `damaged-*`, `replaced-*`, `earlier-*`, `copy-*`, `returning`, `noticed`, `restore-unfinished`, and empty files for its format, genesis, upgrade, imports and cold store.
Each inference had cases that nobody had listed, such as bugs 809, 838, 868, 1064, 1072 and 1153. And another node's archive was run on as it was, with a check on each read that six files had to remember.

## The design

`data/MANIFEST` has what an operator has ordered, the copies with their reasons, and any move under way. Each store has a `LABEL` with its format, chain and node. A backup ends with the same type.
`manifest.Decide` is pure, and gives one step at a time. Its test takes 1,400,000 combinations to their end on a model, against rules that are stated apart.

| Question | Chosen | Not chosen |
|---|---|---|
| How far a store goes | Its database says so, and is asked only if the label is not this node's or damaged data may be put back | The height in the label: a sync for each block. Asking at every start: each database's log would be replayed twice |
| Whose a store is | The node key in its label | A random ID for the folder. An observer's whole `data/` would then pass as a validator's own |
| A move of several stores | It is written down first, and can be repeated | Inferring from which folders exist, as before |
| A manifest that is lost or fails its checksum | It is made again as for a55afadd. The cold store is adopted again only if it gives every file | A refusal. One wrong bit would need an operator |
| `format-5` | One such file stays | With none, a55afadd refuses the folder, and operators could not go back before the decree |

## Another node's archive is a copy

`restore --archive` now leaves the node's own archive in place. The next start proves the copy's ledger by its commit and jumps to it. The backfill then takes the copy's blocks as it would a peer's.
That deletes `archive/restored.go` and `outlived.go`, and it is stricter: a restored block was believed on its commit, and now needs the headers that lead to it (bug 916).

| Option | Why not |
|---|---|
| Verify the whole copy offline, once | It reads every block, from a cold store too, while the chain is halted |
| Ignore the mark on an archive that a55afadd restored | Its unread items were never checked |

**The price.** The past is on the disk twice until the operator removes the copy, and what had moved to a cold store is stored again. Old blocks are `not_kept` until they have been copied. That pace was not measured.
A folder that is only put in `data/` is no longer found.

## One mechanism for the past

The backfill had searches, sweeps, rescues, refetches, a scarce round, a list of what was given up and a way back from that. It now asks which item is the highest that is lacking, and keeps for each lender the numbers that it may still have.
A set of spans on the disk replaces the mark of how far it had sought, that list, and both ways of reopening them. The hashes of protocol 1 come through package vouch, so two kinds of message are gone. A node of a55afadd gets those hashes only once it is upgraded.
The package went from 2,814 lines to 2,100.

## What the adversary found

Its scenarios `stores` and `refusers` are new, and a power cut may now undo a rename.

| | |
|---|---|
| [Bug 2300](../../bugs/fixed/storage/bug-2300-a-backup-with-an-empty-database.md) | A verified backup that could not be restored |
| A fault of this design, before any release | A power cut while a new folder was labelled left an archive with no format, which was refused |
| Bug 1860 undone | 5 seeds of 5 fail |
| Bug 916 undone | 5 of 5 fail. Of four that were read, two served outcomes of another block and two stopped trading |
| Bug 1630's effect planted | 5 of 5 fail. Its own code went with the search, so the patch makes a refuser follow its peers' go-aheads |

A manifest that never names its move was **not** found in 18 seeds: a torn move of stores that the peers can replace heals as damage does. `TestAMoveIsFinishedWhereverItWasCutShort` covers it.
The first version of the test's model assumed that a grafted archive has a label. The code wrote none, and took its own archive for another node's for ever. Tests of whole nodes found that.

## The count of lines, which is missed

The aim was 26,730 lines in `node`, `catchup` and `store`, without tests. They had 29,730 at a55afadd and 33,262 when this work began. They had 31,380 at its end, and 110 more have only moved to `internal/migrate`.

- The manifest is no shorter than the markers. It must also read them, and it has the moves, the grafts and the reasons.
- The history has 6,000 lines, of which about 2,300 repair it or borrow for it. Only making it a mere cache would delete those, and users would lose old candles and lists on a node that prunes.
  To take only whole minutes of candles from peers would save about 250 lines. But a node would then lack its newest candle for up to a minute, and for all of a halt.
- Backups, the store's ID, refetching and vaults' history came after a55afadd, and were asked for.

## What stays for earlier releases

Reading them: the markers, the cut log's twins, the history's hidden holes and unlisted absences, and protocols 1 to 3. The record of signatures still knows a mark that `--vouch` has set.
Nothing in a handshake refuses a validator of 0.2.0. It is only no longer provided for, or tested.

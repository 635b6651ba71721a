# The journal

Why Halyard is as it is. Each entry says how things stood when it was written; [the manual](../docs/internals/architecture.md) says how they stand now.
Begin with [the starting design](decisions/consensus/design-starting-point.md).

| Folder | Holds |
|---|---|
| [decisions/AREA](decisions/README.md) | One file for each design decision: the problem, every option with its numbers, the choice, and the wrong guesses. A design that lost lies beside it as a patch |
| [bugs/open, bugs/fixed/AREA](bugs/README.md) | One file for each bug: how it showed, its cause, the fix or what was tried, the cost, and its tests. [The leads](bugs/open-leads.md) are what nobody has traced |
| [runs](runs/README.md) | Measurements, and the project's own reviews. `runs/results` has the raw reports |
| [tests](tests/README.md) | Each test that was moved or changed, with its check |
| [impossible.md](impossible.md) | What no design can do, with the proofs |

The areas are ordering, consensus, matching, ledger, recovery, storage, api, clients, screen, bridge, operations and testing.

## Writing an entry

An entry begins with a title, and its file's name is unique in the journal.

- A decision then has a line that begins `Status: current` or `Status: replaced by`.
- A bug's file is `bug-NUMBER-words.md`. It has `**Status: open.**` while it is in `bugs/open`, and `**Status: fixed.**` or `**Status: a stated limit.**` afterwards.

After adding or moving one, run `go run ./lab/journal`. It writes the indexes, and mends every link to what has moved.

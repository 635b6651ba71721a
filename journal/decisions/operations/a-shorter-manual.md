# A shorter manual

Status: current.

**The problem.** The manual had 110 pages and 747 KB. A trader who wanted to know what a liquidation costs met the formula for its limit, and a bot's author met the byte layout of a header.
Nearly every sentence was true and dense, so there was little to delete. The pages mixed three things: what a user does, the exact rules that the models and checkers are written from, and how the code works.

**The decision.** Each of those has one home.

| What | Where | Was |
|---|---|---|
| What a trader, a bot's author or an operator does and sees | `docs/`, rewritten so that each page begins with that | |
| The exact rules of trading, and the rare cases of both APIs | The package comments of `ledger`, `match`, `margin`, `budget`, `admission`, `api`, `hlapi` and `client` | Most of `docs/trading`, and part of `docs/api` |
| How a mechanism works, and what a peer can make it keep | Its package's comment | 14 pages of `docs/internals` |
| Bytes, signatures and proofs, for a client in another language | `protocol/spec` | 9 pages of `docs/api` |
| The lab, the simulator, the adversary and the contract | A README beside each | 11 pages of `docs/internals` |

**So most of the fall in size is a move, and not a cut.** Every heading of the old pages was assigned to a new place by a script, which listed any that had none. Where the manual now has a summary, the old text stands whole in the package comment.
The worked examples that left the manual run from `testdata`, as `examples-of-*`. `TestEveryLinkInTheDocumentsLeadsSomewhere` follows every link and anchor outside the journal.

| Other options | Why not |
|---|---|
| Cut the exact rules | The ledger's model, the lab's checker and the storm are each written from them, and not from the code |
| Keep them as Markdown in a folder of their own | They would be as far from the code as before, and whoever changes a rule would not meet its text |
| Put the byte formats in package comments too | Their readers do not write Go, and need the tables |

**What it costs.** Go's comments have no tables, so wide ones became lists, which read worse. A summary in the manual can drift from its rule, and only the examples are tested.

## The operators' pages

They were 23 pages and 144 KB, mostly with counts for 60, and a founder of a venue of seven had to read 14. They are now one page for each job, and count for seven. The 41 steps that tests run are unchanged, byte for byte.

| What left them | Where it is |
|---|---|
| What the bridge's program does, when it locks, and how it sizes gas | The package comment of `bridge`. The table of gas is in `contracts/README.md` |
| Which quotes count | That of `feed` |
| What moves to a cold store, and each way in which one fails; mending the history | Those of `volume` and `history` |
| Why a decree is refused; how an observer finds parents; what the pace multiplies | Those of `charter` and `follow`, and `Rules.Blocks` |
| The faults of protocols 2 and 3 | The changelog |
| Two pages of measurements, all of earlier builds; a layout for a million clients | `runs/measurements/disk-and-restarts.md` and `large-networks.md`; `decisions/api/observers.md` |

The table of fields and metrics for protocols, and that of the cold store's metrics, were dropped: `/metrics` gives each one's meaning, and `status --json` its own names.
The code calls a file of old blocks a *volume*, and so does `halyard_volume_bytes`. The manual keeps that word for a trader's turnover.

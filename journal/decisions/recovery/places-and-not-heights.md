# Blocks are compared by their places, and not by their heights

Status: current.

## The problem

After a rollback, heights are used again. A go-ahead ([bug 3000](../../bugs/fixed/recovery/bug-3000-a-go-ahead-passes-to-an-older-block.md)) and a graft ([bug 3001](../../bugs/fixed/recovery/bug-3001-a-restore-splices-two-timelines.md)) still went by height alone.
The one test that knew of timelines, `GivesUp`, said false both for "the same chain" and for "cannot tell", so each caller added guesses of its own.

## The choice

`timeline.Compare` takes two places, and answers same, before, after, forked or unknown. The higher block's list of timelines is that of its own ancestors, so it decides, whichever block is the later by date.
A place that is known only by its header says if it may be an opening block, and the answer is then unknown where that matters. A test tries every pair of blocks in 45 trees of three timelines.

A caller that has the stores knows more. `datadir.Tips.Against` also asks the higher store for its hash at the lower one's height. That settles opening blocks, and shows a rollback under protocol 3, which has no timelines.

## A go-ahead

| Option | Verdict |
|---|---|
| The whole place in the record | 24 timelines do not fit in its page beside the votes. The hash fixes the timeline, and the engine has the block |
| A new field under the record's checksum | 76b2f28f sums only the fields that it knows, so it would call the record damaged |
| A file beside the record | Two writes that a crash could part |
| **A field with a checksum of its own** | Chosen. The old field is no longer written, so 76b2f28f sees no go-ahead, which is the safe side |

The first version also dropped a go-ahead if the engine started below its block. Two tests start a poll one block behind, and failed. The hash now decides what is kept, and the open height whether it counts.

## A restore

| The node's stores, against the backup | `restore --archive` | A start that must graft |
|---|---|---|
| On one chain | Keeps them | Keeps them |
| Proved to be given up, or unreadable | Sets them aside | Sets them aside |
| Prove that the backup was given up | Refuses | Sets them aside |
| Forked with no proof, or unknown | Refuses | Sets them aside |

To set aside in every case would be one rule, and loses nothing, since the search then asks for `--give-up`. But the runbook's step has `--yes`, and a slip would take a validator off the true timeline. A refusal changes nothing.
A start has nobody to refuse to. The manifest's copies got no place of their own: the search reads their stores, and a second record could only disagree with those. A backup's manifest does name its newest block by timeline, height and hash.

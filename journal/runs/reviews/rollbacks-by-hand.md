# Rollbacks and restores, by hand

The project's own review, by a model that had written none of it. It began on 6fb3ab2e, with four real validators on one machine, protocol 4, and a few orders a second from the command.
To *agree* below means that nodes gave the same fills, orders, statements, candles and book for both traders.

## With only the manual

Founding, a lost disk, a power cut of all and the loss of all but one backup each worked at the first try. The commands were run as root and with no units. These got in the way:

| Where | What | Now |
|---|---|---|
| Founding | Nothing said how to trade on a rehearsal, or that the published folder is `--network` | Mended |
| A lost disk | A validator with a second mark does not start on a new machine until that folder is made. Its message says so | Mended in the page |
| After a go-ahead | Orders are refused for 4 to 10 s "until the cancels that are waiting have got through", though none was sent | That is the pause after any halt. The refusal and the runbook say so |
| `rolled_back` | It names block 50 where `recover` says that 51 was kept | Left: that height may have been decided again |
| `status` after a rollback | It called given-up history damaged | Mended |
| `--forget` | It told a lone validator to wait for every operator | Mended |

## Crossed with faults

| Tried | Result |
|---|---|
| 15 power cuts of all under trading. Seven came within a second of go-aheads, and some had a further kill of one | All agreed, and the statement had as many fills as were confirmed |
| 6 power cuts of all with second marks, then a lost disk, a lost machine, and the loss of every `data/` | No operator was needed for the cuts. All agreed, and no confirmed fill was missing before the rollback |
| 24 restores, whole and `--archive`, of which 14 were killed part way. Each was followed by a start that was killed within 0.4 s | It came back and agreed at each of 10 checks |
| A rollback from an observer's backup. A validator and two observers came back with given-up blocks | They set those aside and agreed. A running `fills --follow` stopped with `rolled_back` |
| A second rollback, to before the first | It held. The validator that came back ahead got [bad advice](../../bugs/fixed/recovery/bug-2502-advice-to-a-validator-that-returns.md) |
| A power cut after a rollback, with an observer that still had given-up blocks | It stopped no go-ahead |
| A restore of a given-up backup that was higher than the chain | [Bug 2500](../../bugs/fixed/recovery/bug-2500-a-go-ahead-on-a-given-up-backup.md), and by reading [bug 2501](../../bugs/fixed/recovery/bug-2501-an-archive-of-a-later-timeline.md) |
| A rollback across a change of seats, and then the same decree again | The three that stayed and both observers agreed. [Clients were stuck](../../bugs/fixed/recovery/bug-2503-clients-keep-a-given-up-handover.md), and so was [the leaver](../../bugs/fixed/recovery/bug-2504-a-given-up-handover-comes-back.md) |

With the fixes, that last run was repeated from the start. The command said `rolled_back` once and then traded, and the leaver voted again after `--forget`. All five nodes that were asked agreed.

## Not tried

`halyard migrate`, the bridge, withdrawals, remote signers, pauses, cuts of the network, and any real load. Cold stores were only named: no run was long enough for a file to move. Snapshots of the book were only fetched by nodes that came back.

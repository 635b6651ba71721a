# What a restart needs that CometBFT does not give

Status: current.

Found by reading CometBFT v0.40.1, except where a test is named. The engine is assembled from CometBFT's public parts and
not with `node.NewNode`, which leaves out its RPC server, indexer, mempool and libp2p, and made these fixes possible
without a fork.

| Problem | Fix |
|---|---|
| The last-signature file is renamed into place with no sync of its folder, so a loss of power could forget a vote that had been sent. | Sync the folder before the signature leaves (`signer.go`). Refuse to start with blocks but no such file. |
| After block sync, or a crash between storing a block and logging it, the write-ahead log has no end-of-height mark. A crash in the next height then restarts with no lock, and says so only in a log line. | Write the mark before voting starts (`wal.go`). |
| A lost peer is redialled every 5 to 8 s, then ever more slowly, then never. | Dial every 250 ms, for ever, resolving the name each time. |
| Block sync skips itself for a validator with `power >= total/3`, in integers: true of one in four. Found when a test that expected a validator to be syncing saw it voting. | Skip it only above two thirds. |
| A panic on the consensus goroutine is logged, and the process lives on without voting. One in block sync ends the process. | `Engine.Failed` reports the first, and an app's error in either. |
| A laggard whose turn it was to propose would run the whole witness round for a height long decided. | Propose nothing once a third of the power has moved on. |
| Replaying the log asks the app again for a block that was proposed before the crash: 2 s wasted when a devnet resumed. | Propose nothing at a round already signed. |
| A validator whose clock is a minute slow finds good blocks invalid. | No tolerance check: Halyard never uses the engine's block time. |

A dead proposer is skipped by rewriting its timeouts. The plan was to let the shortened timeouts grow with the round, but then
19 dead proposers in a row pay the sum of 19 growing waits. Instead they are zero for the first n/3 + 1 rounds of a height,
and ordinary after that, when `Absent` must be wrong.

Block sync has since been replaced, and lost disks dealt with: see [lost-disks.md](lost-disks.md).

## Not done

- The syncs have been tested against `kill -9`, not against a real loss of power.

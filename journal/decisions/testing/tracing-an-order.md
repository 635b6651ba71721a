# Tracing an order and a block

Status: current.

**Problem.** A report gave mean times from a block's cut, over all validators. A block waits for a quorum, and with a third down for the slowest of the rest, so a mean does not say what it waited for.
Nor could one order be followed, or a robbed host be told from a slow disk. [The measurements](../../runs/measurements/where-the-time-goes.md) needed all three.

## Options

| Option | Verdict |
|---|---|
| More histograms | They cannot be joined by block, so they give no quorum and no slowest 1% |
| Spans that travel with the data, as in OpenTelemetry | Not built. It would change the batches, and an order's ID, a batch's stamp and a block's height already name everything |
| A log line for each step | An earlier measurement used such builds. Each validator verifies 1,500 batches a second, so it cannot stay on |
| **A ring of 32,768 events in the validator, which the lab reads each second** | Built. It is always on, holds 1.5 MiB, and an operator can read it too |

Only IOC orders are traced. Events of blocks also read the process's processor time, which gives the cores in use during each step. The lab keeps a batch's arrival only at the next proposer, and for one batch in 127 everywhere.
The traces of 60 validators over 160 s of the peak took 12 MB. The cost in processor time was not measured apart.

**Clocks.** Rented machines differed by up to 23 ms, and one drifted by 13 ms in six minutes. That is as large as several steps. The collector already asks every machine for its status each second, so it keeps the
quickest answer of every 30 s and interpolates. Working the offsets out from gossip was considered, but gives none for the clients' machines.

**Waiting for votes** is divided in three by working out when each validator would have had a quorum, given when the others really voted and the distances: until the deciding vote was sent, its flight, and what is left.

## What failed

- **The first run on 60 machines had no traces.** The admin port refuses a single write of over 32 KiB. Every small run had passed, since its pages were smaller. The page now goes in pieces, and a test asks for a long one.
- **The tables first came after the audit,** which took three minutes after a bad run. They are now written as the load ends.
- **A validator that had been down counted as the last to commit,** a minute late, and hid the real laggards. Events of a process that began after a block's commit are left out.

## What it cannot show

- An order that never filled has no way. The report counts those, and the tables look better than the run when they are many.
- A kind such as "on disk" names what the step mainly does. A thread that waits for a core within that step is counted with it, so read it beside the host's counters.
- A vote's way through a tunnel on a busy host counts as computing at the receiver.
- The cause of a laggard is the first that fits, by fixed thresholds (`lab/judge/timing/last.go`).

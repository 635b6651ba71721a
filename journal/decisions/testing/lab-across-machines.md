# The lab across machines

Status: current.

**Problem.** The peak on 60 validators needs 60 machines and several more for the load. Tuning means many runs, so a run must be one command
with little dead time, and its record must be checked as strictly as on one machine.

## Keeping machines in step

*A start time given at launch* was the first design, with a plan file and a subcommand for each role. It was not built. The preload adapts to
the network, so a fixed time 0 is either padded or missed, and the end of a run (catch up, agree on a last height, stop) needs agreement anyway.

*Notices* were built instead. Each machine posts how far it has got, and others wait on that over read-only HTTP. Nothing but times, heights and
records crosses, so no machine takes orders. The plan is a pure function of the command line, whose hash is in every URL: a machine with other
arguments is refused. `--zero-after` keeps the fixed time for faults that are done from outside.

## Gathering the record

- Clients' logs stream to the collector during the run, which merges them and runs the ideal engine as it goes. The price is their traffic during
  the measurement: 628 MB in all for the run below.
- Each host reads its own validators and names each list by its hash. The collector fetches each name once: 214 MB for seven validators that
  had served about that much each.
- Samples are fetched every second, since a host that loses power loses its own.

## Measured

One run of `peak.toml`'s load at scale 1.0, for 60 s. Seven validators on virtual machines of 4 cores in three sites (round trips of 65, 90 and 145 ms), and
two client machines of 8 and 4 cores, the first also collecting. Such machines vary in speed.

| | |
|---|---|
| Launch to time 0 | 26 s |
| End of the load to the figures | 3 s |
| To the whole record | 17 s |
| The lab's CPU on the two client machines | 2.2 and 1.3 cores |
| Its lateness | p99 7 ms, at most 33 ms |

In a second run, with a crash and a loss of power, the figures took 16 s: clients of the restarted validators waited out their limit for outcomes.

**A mistake.** Every host at first started a relay process, even with no route to relay. Idle, the seven took 35 core-seconds. Now there is none.

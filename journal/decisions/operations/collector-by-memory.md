# The collector goes by the memory that is given

Status: current.

## The problem

[The first pacing](../../runs/measurements/validator-cost.md) aimed at 4 GiB by a constant: beyond a heap of 2,304 MiB, load earned no more room for garbage. So a backlog made collecting dearer, which made the backlog grow, however much memory the machine had.
And nothing held a validator to 4 GiB. It used 6 GiB under faults.

## The options

| Option | Why it was not chosen |
|---|---|
| Larger constants | They cure the collapse, and give up small machines |
| A fixed `GOMEMLIMIT` | It does not count the gigabyte of orders outside Go's heap. And as the live heap nears it, Go collects without pause on up to half of the cores |
| **A limit that is set four times a second** | Chosen. It is the memory given, less what is resident outside the heap, but always leaves some room for garbage |

With a limit to hold small machines, garbage may now grow for 6 s and not 3. At 3 s, collecting took 10 to 13% of a validator's processor time at the peak.

## What it showed

`down-and-lagging-in-brief.toml` ran on 21 validators of 4 cores in five regions, with `memory_mib = 4096`. Every phase was sustained, and the highest mark of resident memory that the kernel recorded for any validator was 3,896 MiB.
A second run gave 3,872 MiB, and a crash day on nine small hosts 3,866.
With no limit but their 32 GiB, validators took 4.8 to 6.2 GiB in the falls, with a live heap of 2.3 GiB. The gain in processor time was not measured by itself.

## The peak in 2.5 GiB

The rig played the peak with `--memory-mib 2560`, once. The validator held at most 2,349 MiB on 0.90 cores, and never said that it was short. In a fall it held 2,363 MiB, and collecting took 0.25 cores where it takes 0.07 with no limit.
The rig has no clients and no other voters. Admission's summary of open orders had just been halved, to 8 bytes for each.

In a big crash with no limit, garbage may grow as large as the live heap, which was 2.7 GiB. Half of that would save about 1.4 GiB for a quarter of a core, by estimate.
It was left, since a crash is short of cores, and a node that is short of memory already collects sooner.

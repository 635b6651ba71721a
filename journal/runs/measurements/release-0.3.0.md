# Release 0.3.0 on separate machines

## The questions

**First question.** `crowd-and-whale.toml` collapsed in [run 14](a-third-missing-on-uneven-hosts.md#every-run). What begins that, and what keeps it up? Are signature hints, which add a quarter to gossip's bytes, to blame?
Bytes cost a host's kernel in proportion to its 59 peers, and the collapse needs uneven hosts, so one machine cannot say. Both builds run on the same 60. Those hosts also try the set-up of 150 validators under a light load.

**Second question.** With two or three validators to a host, the network of 150 twice failed to start, since those on one robbed host fell behind. Does it start, and carry the peak, with a host for each? Nothing smaller has its votes, and a fault must be found while it can still be mended.

**Third question.** What does the frozen release measure on the whole workloads of issues 55 to 59 and 62, and does it keep its promises there? Their targets name 30, 60 and 150 validators on separate machines with capped disks.
The four backstops are compared on seven validators, since what a crash costs the winners does not depend on the number of votes.

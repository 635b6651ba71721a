# Warm memory before a crash

Status: current. It brings back, with a lower bound, what [writing less](../storage/write-less.md#memory) took out. The match's own changes are in [from one cut to the next](from-cut-to-cut.md).

## The problem

On 16 machines of 8 cores, the matches of `crash-with-liars.toml` took 400 to 1,700 ms while the validators' memory grew. Blocks of the same size took 100 to 150 once it was level.
In those 18 s a validator went from 4.3 to 8.8 GB, and the kernel from 0.8 of its cores to between 3 and 5. On these virtual machines the first touch of a gigabyte took 1 to 2.5 s when tried alone, and about 5 s of the kernel's time in the crash.
A crash doubles the live heap, the collector's headroom doubled with it, and it was the match that touched the new pages. A block that also met a collection took two to four times as long.

**The limit** is the block's time with level memory, so the most to be had here is all of that difference.

## The decision

- **A loaded node warms pages in the background, and lets garbage fill them** (`collector/reserve.go`). When the live heap grows it takes the garbage's place, and the heap as a whole stays level.
- It warms until the process holds 22% of the memory that it is given, and the heap five times what is live. It leaves half of the machine's memory available, and does nothing for a live heap under 512 MiB.
- It warms nothing while over 70% of the cores are busy. The first version had no such rule, and took 6% of the processor from a validator that was replaying.
- Beyond 1.5 GiB, the headroom that is not warm is half of the live heap, and no longer all of it.
- A large pool of the book's own memory keeps its next region warm. Page faults there were about 9% of the match's processor time in `five-times-the-peak.toml`.

## What it gained

**No run on separate machines has this change alone.** These two are one run each, on different hosts. The later one has other changes too, of which the chief is that clients go back to their nearest validator.

| `crash-with-liars.toml`, 16 machines | Before | After |
|---|---|---|
| A fill in the falls, p50 and p99, ms | 1,399 and never | 872 and 3,255 |
| "The match, and the block before", ms | 323 | 159 |
| One validator's match, ms | 235 | 147 |
| Saving its outcomes, ms | 25 | 16 |

A third run, in which 4 of the 16 hosts lost 1.3 cores each to their neighbours, had 352 ms for that leg, and fills of 1,327 and never. Warm memory does nothing for such hosts.
In all three the lab's liars ran with no collector's settings at all ([bug 4361](../../bugs/fixed/testing/bug-4361-liars-ran-untuned.md)), and had nearly all of the second run's matches over 800 ms.

On the rig there was one pair of runs, on a busy machine. The old build fell to 212,000 messages a second and the new one carried the load. The smaller headroom and the book's regions were not timed apart.

## What it costs

- **Memory in calm trading.** A loaded validator that is given 32 GiB holds about 7, where it held 4.3. One that is given 16 warms up to 3.5. `memory_mib` sets the bound.
- Each large pool of the book holds 64 MB more.
- The peak in a crash was 8.2 to 8.8 GiB afterwards, so the aim of 8 is not quite met. That was before [a leak](../../bugs/fixed/matching/bug-4362-a-walk-kept-old-ledgers.md) of 0.5 GB or more was fixed.

## What is left

A collection that meets a heavy block still marks for 0.3 to 0.7 s. Dropping the kernel's cache of files, so that writes reuse warm pages, was judged on paper and not tried.

# Background work gives way

Status: current.

## The problem

Every validator writes a checkpoint at once when a peer comes back without a book, and again for each anchor. [On 60 machines](../ordering/collapse-under-faults.md) that took 3 to 15 s, and the median match went from 250 to over 500 ms.
The first cure paused the writing during a witness's match, for at most half of its time. It did nothing for the voter's check, for votes or for gossip, and nothing about compactions.

## The options

| Option | Why it was not chosen |
|---|---|
| A thread of low priority in the kernel | Not built. Go runs no more threads than there are cores, so the kernel has nothing to choose between. And a thread that it did hold back would hold up the collector |
| Flags for each urgent task, as the match had | Each new urgent task would need one, and the list was already incomplete |
| A fixed low rate | It would still hold a core during a match, and would be slow on an idle machine |
| **Ask Go's scheduler how many goroutines want a core** | Chosen. It is one rule, and knows nothing of who is waiting |

The work goes on only while it leaves a core idle, and otherwise gets a quarter of the time. A smaller share would hold on to memory, since the book reuses no record while a checkpoint is being written.

On two cores that was not enough. Some other goroutine nearly always runs there, so the work spent its rest at once, and had none when a match began. It now keeps 400 ms for the moments when others are queueing.
And the time that it used counted towards full cores, which closed [the window](../ordering/window-by-what-commits.md) at every validator that helped a peer.

## Peers wrote two checkpoints where one would do

On 21 validators, six came back after 50 s. Each read its old book, asked for a checkpoint, and began to replay. Everybody wrote one, and nobody fetched it. Twenty seconds later they asked again, and everybody began another.

- A replay gains at first, from the validator's own disk, and that ended the asking. Once it has asked, it now takes the checkpoint.
- The lag was counted from when a block had been committed *here*, which for the missed blocks was only just now. It is now the time between their cuts, if that is longer.
- The slowest donors took 14 and 20 s, and finished long after the download. A donor now stops when nobody has asked for 5 s.

The price is a later book. On two busy cores a donor takes about 10 s, and the validator that asked has its book 25 to 37 s after its start. [The gains](../ordering/window-by-what-commits.md#what-it-all-gained) were measured together with the window's.

Serving was not the cost that I had expected. In a donor's profile, sending chunks took under 1% and writing the checkpoint 5%. So the answers to pulls and gets are not paced.

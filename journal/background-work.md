# Background work gives way

## The problem

Every validator writes a checkpoint at once when a peer comes back without a book, and again for each anchor. [On 60 machines](collapse-under-faults.md) that took 3 to 15 s, and the median match went from 250 to over 500 ms.
The first cure paused the writing during a witness's match, for at most half of its time. It did nothing for the voter's check, for votes or for gossip, and nothing about compactions.

## The options

| Option | Why it was not chosen |
|---|---|
| A thread of low priority in the kernel | Not built. Go runs no more threads than there are cores, so the kernel has nothing to choose between. And a thread that it did hold back would hold up the collector |
| Flags for each urgent task, as the match had | Each new urgent task would need one, and the list was already incomplete |
| A fixed low rate | It would still hold a core during a match, and would be slow on an idle machine |
| **Ask Go's scheduler how many goroutines want a core** | Chosen. It is one rule, and knows nothing of who is waiting |

The work goes on only while it leaves a core idle, and otherwise gets a quarter of the time. A smaller share would hold on to memory, since the book reuses no record while a checkpoint is being written.

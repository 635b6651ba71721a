# The collector goes by the memory that is given

## The problem

[The first pacing](validator-cost.md) aimed at 4 GiB by a constant: beyond a heap of 2,304 MiB, load earned no more room for garbage. So a backlog made collecting dearer, which made the backlog grow, however much memory the machine had.
And nothing held a validator to 4 GiB. It used 6 GiB under faults.

## The options

| Option | Why it was not chosen |
|---|---|
| Larger constants | They cure the collapse, and give up small machines |
| A fixed `GOMEMLIMIT` | It does not count the gigabyte of orders outside Go's heap. And as the live heap nears it, Go collects without pause on up to half of the cores |
| **A limit that is set four times a second** | Chosen. It is the memory given, less what is resident outside the heap, but always leaves some room for garbage |

# Bounding what peers can cost

Status: current.

**Decision.** Everything that a peer can make a validator keep has a row in [one table](../../../docs/internals/attacks.md#lies-that-cost-memory). Five things that had no useful bound now have one.

## The problem

A lane's bound had turned into a way to stop trading, and double votes had filled every disk. Nobody had listed the bounds, so nobody knew
which were missing. I read every handler of a peer's message, and followed what it stored.

| Found | How large it could grow, with 19 liars | Now |
|---|---|---|
| Requests for the ledger | One liar had it written out every 16 blocks: 675 times an hour | Rationed. 92 in the first hour and 42 in each after, in a model of one donor (`TestLiarsGetFewLedgers`) |
| Chains that a commit abandoned | A lane's chain has room of its own, which came back whenever a cut picked another branch. Each abandoned chain stayed 20 blocks: about 1 GB a lane | Crowded lanes are emptied at each block (`TestAbandonedChainsDoNotPileUp`) |
| Blocks that no proposer had asked for | Nine of 32 MiB from each liar could wait in a proposer's queue: 5 GiB | One is taken only after a request for it (`TestAResultIsTakenOnlyFromAWitnessThatWasAsked`) |
| Early parts of blocks | They were counted by their size on the wire. An empty hash in a proof is 2 bytes there and 24 in memory: about 9 GiB | Counted by their memory (`TestAnEarlyPartCountsForTheMemoryThatItTakes`) |
| CometBFT's log lines | One for every odd message, some with the message in it: no bound | Rationed by kind, and cut short (`TestAPeerCannotFillTheLog`) |

Those sizes are arithmetic. I did not run the attacks at full size.

## The ledger's ration

It reuses the checkpoints' accounts: credit, debt, and a period that doubles with the debt.

| Option | |
|---|---|
| Charge a ledger its true size, a fortieth of a book's | No. By arithmetic, liars could go on at the full rate for over an hour, and at a third of it for ever |
| Charge a fixed price | No. A small network whose validators are often wiped would wait for ledgers that cost nothing |
| One account for books and ledgers | No. A validator that jumps needs a ledger and then a book, and would be in debt for the second |
| **Charge by size, so that at the peak a ledger costs as much as a book** | Chosen |

A halted chain has only one height to offer, so there everyone is served, and charged.

## What is left

The bounds are finite but add up to about 14 GiB. Most of that is lanes and messages of the largest size, and a limit for each kind of message
would lower it. Requests for committed blocks hold little memory, but are served as fast as a liar can read.

# Checking a market maker's actions through faults

Status: current.

Shrinks, moves, mass quotes, protection, the switch for quotes and the rules for self-trades had been held only against the matcher's model. None of them enters a block, so no voter checks them,
and their state lives only in the book. A saved or fetched book that forgot a window or a size would have passed every rig.

## Options

| Option | For | Against |
|---|---|---|
| A probe of its own | Touches no other check | It would meet only the few faults that it made itself |
| Bounds only ("no more than the limit and one taker") | Short | Passes a protection that pulls early, or a switch that ends other orders |
| **An exact replay from outcomes and fills, in every storm** | Each end of an order must have a cause, and each cause its end | The generic checks had to learn that a size can change, and that one kind of cancel comes between fills |

The lab has the same replay, written again in Go. Its desks come only with `variety.desks`, so the older workloads send what they did.

Two things cannot be told from outcomes, so the desks avoid them. A shrink or mass quote that is older than the nonce window acts with no outcome, so their orders live for less than that.
And if one block has a move, a shrink of it and the next move, nothing says which of the last two came first. Only the model covers those.

## That the checks can fail

The storm's `--controls` spoils a record in 21 more ways, and notices each. `make planted` has six more bugs, one for each action.

## What went wrong

No run showed a fault in those actions. The first storm failed three times on P8, each a quote that filled and was then pulled in the same block, as the manual's own example has it. The check had taken every cancel to come first.

Two bugs came from trying the new commands by hand:

- **Bug 630.** Adopting a stop-limit that had already fired armed it again. The resting exit left the book, and would not have filled when the price came back to it. Both clients now copy it with no trigger.
- **Bug 631.** A statement of the treasury's address said that its history did not add up, and with `--from` it would have worked back from a balance of 0. The two funds are now refused.

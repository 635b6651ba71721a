# Bug 845: the command exits with 1 after it removed an order, and with 0 for an order that was never placed

**Status: fixed.**

The test of the shipped clients found three forms of it.

| What showed | Cause | Fix |
|---|---|---|
| A move cancelled the old order, was dropped, and gave 1 | `order_closed` was taken to mean "came too late". A move that cannot tell what was left gets it too | Both clients' results have `MayHaveCancelled`, set if the old order ended as `replaced` while the ticket was open, or a block was lost. The command then gives 4 |
| An order with `--across-owner` removed its owner's quote, and gave 1 | Only the outcomes of the order's own account were read | With that flag the command reads whole blocks, and looks at the key's account and all its subaccounts |
| An order that a block cancelled on arrival gave 0 | The list of bad endings lacked `cancelled` and `expired` | Any first outcome that ends an order with nothing filled is a failure. `twap` shares that, and `apikey adopt` had the same gap |

**Other options.** To give 4 for every dropped move, or every unfilled order across the owner, would be true but would make the status useless for them.

**Cost.** An unfilled order with `--across-owner` downloads everyone's outcomes for its blocks. If that takes over 10 s, the command gives 4 and says that it could not tell.

**Tests.** `TestADroppedMoveIsDoneInPartIfItCancelledTheOldOrder` and `TestAnOrderThatIsCancelledOnArrivalFails` in `internal/cli/trader`, and `TestAnOrderThatRemovedItsOwnersQuoteDoesNotExitWithOne` in `cmd/halyard`.

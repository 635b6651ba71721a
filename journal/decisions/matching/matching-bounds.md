# No input may make a block too slow

Status: current.

**Problem.** A witness that cannot finish a block makes the proposer try a smaller cut. That does nothing for work that the cut does not
cause: expiries, triggers, liquidations and what a price move does to the book. Unbounded, any of those could stop trading for good.
The bounds are in `internal/core/match/limits.go` and `docs/trading/block-limits.md`. Those on wide cancels, switches, lost keys and closed positions came later, with bug 35.

## The five-second block

The first version dropped a quote beyond the band only when a taker met it, and bounded each taker. That looked safe, since every order
is dropped only once. But a 20% fall in all markets strands every bid within 12% of the old price, and 11,000 liquidations cleared them in one block of
**5.1 to 6.1 s** (ab2e3a1, one core, load average 85), decoding each order's proof to ask the ledger about it.

Now such orders are dropped by price alone, 32,768 a block, and their side waits until they are gone (8909599). Skipping them instead
was rejected unbuilt: they would cross the new asks, and come back to life if the price returned. The cost is a pause. After that fall
some blocks have no trade at all, and bankrupt accounts are deleveraged rather than sold. Taking the markets in turn is fair, but means that
none reopens in the first block. How long the last one takes was not measured.

## 11,000 of 20,000 accounts due at once

`go test ./internal/core/match -run none -bench Crash -cpu 4 -benchtime 1x` at 25da9a9, one run each, on a shared 32-core Xeon at a load
average of about 20. Three million orders rest, and a block holds one second of flow. Times are the worst block's; the check includes signatures.

| Fall | Messages a second | Blocks until none is due | Match | Check | Fewest trades in a block | Liquidation and deleveraging fills |
|---|---|---|---|---|---|---|
| 5% | 12,000 | 8 | 170 ms | 103 ms | 115 | 28,733 and 21,160 |
| 5% | 120,000 | 10 | **456 ms** | 173 ms | 1,616 | 40,960 and 34,337 |
| 20% | 12,000 | 2 | 256 ms | 112 ms | **0** | 0 and 26,748 |
| 20% | 120,000 | 4 | **534 ms** | 126 ms | **0** | 0 and 56,734 |

The target is 300 ms and 10 blocks, with trading going on. It is met in the first row. At the full peak the match misses it, since the
ordinary flow already takes 260 ms (`book-layout.md`). After a gap of twice the band, trading paused. `matching-speed.md` has what was done about both.

## A rate limit that cannot bring an order back

IDs are remembered against replays, so the message rate is what bounds that memory. But an order refused for its rate and then
forgotten could be sent again and fill, after its owner had proof that it was dropped. So IDs beyond the rate are kept until the block
ends, and then become one mark: every ID up to the highest counts as used. The cost falls on that account alone, whose slower orders
in flight are ignored. A token bucket was not built, because it would need the same mark and state of its own.

## Does the model test bite?

`TestAgreesWithModel` compares fills, outcomes, the ledger's root and the book with a plain list, over a million actions with undos,
stacked blocks and restores. It passed the first time, so seven bugs were planted by hand and run against a fifth of it. Six were caught
within five blocks: an undo that loses queue position, a restore in the wrong order, expiry a block early, marks left out of a checkpoint,
a failed fill-or-kill that keeps its room, and the mark above left unset. One survived: a cancel of everything that reaches two IDs too
far, which shows only if a later cancel of one market is in the same block. The model has the same author as the matcher and shares its
ledger, so it finds slips, not misreadings of the rules.

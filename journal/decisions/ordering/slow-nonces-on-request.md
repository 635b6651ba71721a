# Slow nonces, on request

Status: current. It narrows [nonces that count](nonces-that-count.md), from protocol 5.

## The problem

Protocol 4 let every wallet's order act for 330 s, so that Hyperliquid's Rust SDK would work. Bug 3040 showed the price for all other bots: an order that the manual called dead filled beside its successor.

## The choice

An API wallet asks by the word `nonce:slow` in its name, which any stock client can set. With `sub:0` before it, the name has 16 characters.

| Option | Verdict |
|---|---|
| Keep 330 s for all, and test each request against its own signer's hold | It mends the bug, but a bot that has gone quiet still has orders alive for 330 s |
| Guess from the nonces who counts | A block must not guess, and a bot could not know which window it has |
| **Ask by the name, and test against the wallet's own hold** | Taken |

A name can change while requests are on their way. So the records that stop a replay are kept for the long window whoever signed, as in protocol 4, and only the taking of a request depends on the name.
The ledger also notes when a wallet began to ask. Otherwise renaming it would bring back orders that its bot had been told were dead.

In protocol 4 the owner's approval gave the owner a hold, which by accident covered a counting bot that started at once and traded a minute later. The approval now gives that hold to the wallet itself.

## What it cost

An account's own key cannot ask. If two wallets of one account ask, the answer to one's lost order can be held until the other's hold has passed it too. The answer is late then, and never wrong.

`BenchmarkInTheCache`, which has native orders only, gave 900, 1,100 and 954 ns a message before this round's changes to the core, and 916, 1,028 and 1,129 after, run in turn on a busy machine.
Its mean time for a block was 6 to 8% higher in each pair, and it had 18 more allocations among 2,357. Other fixes are in that figure too. Blocks of requests were not timed.

# Steadying the tests of the bridge, the clients and the screen

CI failed on `TestWithdrawalsCannotSpendTheGasForALock`, which passed on an idle machine. So the tests of `make test-bridge` and `make test-node` that start processes were read for races,
and run again and again, about seven suites at once on eight cores. In some runs one process at a time was also paused at random, for up to 0.9 s.

| Suite | Runs | Failed | Runs since its last fix, which all passed |
|---|---|---|---|
| `lab/crossing` | 27 | 4 | 22 |
| `client/typescript` | 67 | 3 | 45 |
| `compat` | 53 | 1 | 19 |
| `web` | 23 | 0 | |
| The browser's bridge test | 36 | 0 | |
| `contracts` | 18 | 0 | |

## The rig refilled the keys that a test had drained

A custodian said that it was down to its reserve, and 227 ms later posted a batch. The first guess was that the reserve shrinks as empty blocks lower the base fee.
That was wrong: in 12 s the base fee fell from 135,701,043 wei to 51,415, and nothing was posted, since anvil's suggested tip stays at 1 gwei.

To forge a batch the test listed the committee, and that gave every key a million ether again. A pause of 2 s after that step brought the failure about.
So the test had also never shown that a lock can be paid from the reserve. A key is now funded once, and the test ends by checking that the keys are still poor.

The program is unchanged. Its reserve is for a lock at fifty times the fee of its last transaction, and `BridgeLowOnGas` pages at 0.1 ether. A rise beyond fifty times could still
leave a key unable to lock. A floor in ether was considered and left out, since no one amount suits every chain.

## anvil gives two states for one block

In two of five runs, honest custodians locked the contract in `TestTenThousandPaymentsArriveOnceThroughFaults`: "the ledger contradicts" a deposit.
One log also had an index out of bounds, in reads that all name one block by its hash. Four readers then asked anvil 1.7.1 for a token's supply by block hash, while each block minted some:

| Reads were held back during | The chain | Reads | That differed from an earlier one of the same hash |
|---|---|---|---|
| Nothing | mined | 7,080 | 475 |
| Mining | mined | 3,144 | 0 |
| Nothing | mined and reorganised | 6,286 | 692 |
| Reorganisations | mined and reorganised | 4,431 | 308 |
| Both | mined and reorganised | 2,041 | 0 |

A program that reads a deposit as settled in one state, and its refund as missing in another, has every reason to lock. Making it ask twice would have slowed the guard for the sake of a tool.
So `internal/devnet/anvil` puts a proxy in front, which holds calls back while the head changes. A devnet with a bridge mines through it too.
Its cost is lost in the noise of busy cores: the suite took 280 and 445 core-seconds with it, and 315 without. `TestTheLocalChainHasOneStateForEachBlock` fails without it.

## The TypeScript client's tests starved each other

Twenty-five tests began at once in one thread. On busy cores an order went stale, after 5 s, before its second offer, and a switch for quotes fired before its renewal.
They now run four at a time. On one core the first test takes 1.3 to 1.9 s, where it took 3.5 to 4.9, and the file 4 s longer.
With three devnets on one busy core both forms fail. Those runs are not in the first table.

## Stock clients

- Hummingbot's test took a pong as a sign that its subscriptions had been answered. A pong does not wait for them. It failed once, with pauses.
- The npm package `hyperliquid` kept one run alive for 254 s, of the 300 allowed, by its timer that refreshes the markets. It asks for the markets at each message until it has them,
  and each answer starts that timer, which is the likely way for it to outlive `disconnect`. The test now loads them first, and turns the timer off.

## Found by reading, and never seen to fail

- A replayed request could reach a validator that had not yet seen the first copy's block.
- The bots could leave so little of the best ask that the forgery test's order got two fills.
- A test sized an order by a pinned index without waiting for the pin.

## What remains

- The screen's test of a halt must send its order between 0.25 and 1.5 s after the halt begins. It aims at 0.7 s.
- These tests run real validators in real time. If the whole machine stands still for some seconds, validators rightly refuse orders and questions, and a test that expects a fill fails.

# The backstop

Status: current. It adds a step to [liquidation](liquidation.md), between the book and deleveraging.

**With 2% of the open interest, it halves the winners that a crash deleverages, and haircuts do not rise. It lost a fifth of its capital in that crash.** [The manual](../../../docs/trading/margin.md#the-backstop) has the rules.

## The problem

What the book did not take went straight to winners. `BenchmarkBigCrash` deleverages 138,000 of them, and over half of those only for pools that still had equity, in falls that the book could not absorb in time.

## Options

| Question | Chosen | Against |
|---|---|---|
| What is it? | Any account that a decree names, and that consents by granting a key to an address that has none | A kind of account would need its own margin, proofs and history. With no consent, a decree could force positions on anyone |
| What is a takeover? | A `deleverage` fill whose maker is the backstop | Released clients refuse a new kind of fill |
| How is it paid? | By a better price, out of the pool's fee | They refuse a negative maker's fee too |
| Does it pay deficits? | Never. In a plan it takes only fills with no haircut | Whatever pays a deficit, [a pair of accounts can collect](risk-rules.md#what-the-fund-pays) |
| How does it sell? | Like a liquidation with no fee, in the room that is left, within `slippage` of the index | Resting orders would need a quoting strategy inside the protocol |

## The big crash

`BenchmarkBackstop` has $2.56 billion of open interest. The terms are 80% of the fee, half of its equity as margin, 0.4% of slippage, and a cap of four times its capital. The counts are the same in every run.

| Capital | Winners deleveraged | Haircuts | Takeovers | Its return |
|---|---|---|---|---|
| None | 138,451 | $29,001,573 | | |
| 0.5% | 106,586 | $28,632,015 | 31,192 | +16.2% |
| 2% | **63,293** | $28,255,062 | 75,431 | **−19.5%** |
| 10% | 63,293 | $28,255,062 | 75,431 | −3.9% |

At 2% it takes all that it is offered, so more capital changes nothing. The 63,293 are the counterparties of bankrupt pools, who must give a haircut. It very likely loses because the gap comes while it still holds much of the second fall, of which the small one could take little.

**The first version missed.** It sold its largest position first, which used all the room in one market, so it carried more into the gap. It returned −39.4% at 2%, and left 67,495 of 134,319 winners, or 50.2%.
The positions now share the room by their maintenance margins. The list of due pools doubled in the same step, and the two were not measured apart. Both were tuned on this one crash.

## The known attack

One hand holds both sides in a thin market, lets one side fall due so that the backstop takes it, and then moves the index. A script trebles the index against a backstop of $1,000,000.

| The market's cap | The backstop loses | |
|---|---|---|
| $20,000 | $39,918 | The attacker gains about $36,500 |
| None | Everything | |

**So the cap bounds the attack, and does not make it a loss.** Whoever can move an index can take the cap times the move, as from any maker. A thin market's cap should be small, or 0.

## How it is checked

The ledger's model, the lab's checker and the thief each know the rules. Four planted bugs run on real validators, and twelve against the models and scripts. All are caught. One, a backstop that would not reduce without margin, got past the model and now has a script.
They all missed bug 2200, which a tester found: in the block that settled a market, the backstop could change sides and still be ranked by its old one.

## What stands in the way

- It does not shorten the gap's block, since it takes no fill that has a haircut. [That block's costs](crash-in-one-block.md#what-stands-in-the-way) remain, and in single runs on a busy machine the block was a fifth to a half longer. That was not traced.
- Nothing here shows that depositors would be paid for the risk. That needs many crashes, and calm days between.
- The table is from the benchmark, which has that crash in one process. `big-crash.toml` itself has run on 60 machines [only with 2%](../../runs/measurements/release-0.3.0.md), where 68,599 winners were deleveraged.
